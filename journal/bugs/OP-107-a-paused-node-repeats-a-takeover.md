# OP-107: A paused node repeats a takeover when it wakes (also PRICE-111)

- **Found by** the checks of operators' tools and of prices, each by itself.
- **Showed as** both regions pricing a zone in a cut, and an epoch that went back, with no new order.
- **Cause.** The command left a copy in a paused node's socket, and no log could tell it from a new order.
- **Fix.** Its guard names the log's life and top term, and expires. [The design](../guards.md) has the options and the cost.
- **Test.** `TestATakeoverIsNotRepeatedOnceTheTwinHasItsZonesBack`, and `LATE_COPY` in the witness's model.
