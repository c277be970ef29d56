# LOG-303: A rebuild ends without the digests

**Found** by a test of [REC-2](REC-2-another-event-is-a-duplicate.md)'s fix on real nodes, before any release. With 50M events, `region rebuild` ended while the region still fetched digests. The survivor was then lost, and another event passed for a duplicate.

**Cause.** Nothing waited for them.

**Fix.** A log that is being refilled opens only once its leader has every digest. That leader fetches them without the usual limit. A replica that gives digests up, because both regions have lost every copy, now logs that.

**Cost.** A rebuild also waits for 4 bytes of each event of `--max-age`, at 1 MiB a round trip for each log. That comes to about a quarter of an hour at the full load, if no sender vouches.

**Test.** `TestARebuildDoesNotEndWithoutTheDigests`.
