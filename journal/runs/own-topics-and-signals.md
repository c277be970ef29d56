# Topics, signals, live changes and backtests, from the guides
