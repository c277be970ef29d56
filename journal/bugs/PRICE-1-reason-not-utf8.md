# PRICE-1: A cap's `reason` that is not UTF-8 killed a log's leader

**How it showed.** `POST /v1/caps?reason=Gl%E4tte`, from a Latin-1 shell, made the leader of log shard 0 panic. At any other node it was answered 503, and closed the connection that carries Raft's messages at each repeat.

**Cause.** A body's parser refuses a string that is not UTF-8, but query and path values were not checked, and protobuf can't marshal such a string. At the leader's own node an order travels by pointer, so the first to marshal it was the log.

**Fix**, in three places, of which the first is enough for every request that is known:

- The gateway refuses any query or path value that is not UTF-8. That also covers `region:abandon?nodes=`, `nodes/…:remove` and a scan's `cursor`.
- `register.Check`, which the leader runs too, refuses a request that can't be marshalled.
- The mesh drops such a message alone, logs it, and keeps the connection.

The other strings in a log's entries and in steps were read through. A node's name is checked at its start, a client's name is made valid where it is cut short, and a clash quotes its source with `%q`.
So were the calls of `panic`: the rest guard invariants, or memory that the budgets keep free.

**Cost.** A change of caps or policy is marshalled once more.

**Tests.** `TestBadRequestsAreNamedAndStoreNothing`, `TestARequestThatCannotBeMarshalledIsRefused` and `TestAMessageThatCannotBeMarshalledIsLostAlone`.
