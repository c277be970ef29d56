# ORD-501: A rebuild ended because a log had "moved on"

- **Found by** `abandoned_nodes_return_apart` in test/promises, in about one run of two.
- **Shows as** `region rebuild` ending with "the log has moved on since the order was given".
- **Cause, by reading.** The status and the order can reach different lives of a log: a slow call is also sent to the next node, which may be an abandoned one. The command took that refusal as final.
- **Fix.** The rebuild reads status again, starting at the next node. It already decided each try anew. The log's check is unchanged.
- **Elsewhere.** A takeover, a resume and an abandon rest on the operator's word, so they still end. An ordinary election changes nothing that their guards name.
- **Cost.** None.
- **Test.** `TestARebuildDecidesAnewOnceALogHasMovedOn`.
