# CONN-211: One oversized request cost other threads their events

**Found** by a later check of the connectors.

**How it showed.** With Python's `streams=True`, about 25 of 1,370 sound events were refused for good as `too_large`.

**Cause.** The reason that ended the stream went to every request on it.

**Fix.** Those requests are made again over HTTP, and each gets its own verdict. See [REV-108](REV-108-refusals-that-are-retried.md) for the rest of that change, and its cost.

**Test.** `test_a_request_that_ends_a_stream_costs_no_other_its_events`.
