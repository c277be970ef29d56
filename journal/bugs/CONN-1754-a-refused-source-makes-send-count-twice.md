# CONN-1754: A refused source of version 4 makes `send` count twice

**Open.** Found by the check of the fixes of CONN-121 and CONN-204.

**How it shows.** The nodes refuse a Kafka source of version 4, which sends nothing. Then a file and a topic get the same records at once: 60 count as 88, in 2 of 2 runs, with no warning. Without the refused source they count as 60.

**Cause.** That version stores its announcement, and then lists a page. Only the list is refused. `stored.KeepsVersion4` takes the announcement for a topic that version 4 has read, so `send` takes that version's spelling, while the running source keeps the mended one.

**Tried.** [A patch](../patches/CONN-1754-refuse-the-announcement.patch) refuses the announcement too. With it the script counts 60 in 3 of 3 runs, and the gateway's tests pass.
It is not applied: [CONN-1753](CONN-1753-a-refused-source-stops-the-running-one.md) still shows, so its test is not ready, and an announcement is still left behind if an exclusion arrives between it and the list, or at the heal of a cut.
Disregarding every excluded announcement was rejected, since a source that was already running has one too.

**Test.** [Its script](../../test/openbugs/kafka/CONN-1754-a-refused-source-makes-send-count-twice).
