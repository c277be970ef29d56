# AUD-2: A region that started with its clocks ahead gave wrong prices, and was called healthy

This is [LOG-5](LOG-5-clocks-ahead-at-start.md), found a second time. That file has the cause, the fix, its cost and the tests.
