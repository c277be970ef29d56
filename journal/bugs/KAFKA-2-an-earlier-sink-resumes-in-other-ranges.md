# KAFKA-2: the sink of 49e901c7 would resume from other ranges' cursors

**How it showed.** By reading, before any release. That sink files the cursors in its topic by the hash of each cell. A cluster that [hashes parents](../neighbours.md) has the cell in another range.
A cursor is only commit times, so the wrong range took it, and passed over publications that the sink had never written.

**Fix.** In such a cluster a cursor names its range, and any other range refuses it. An upgraded cluster's cursors are as before, since a region on the earlier release must read them.

On real processes, the sink of 49e901c7 ran, was restarted, and exited with status 1 and the refusal, which names the remedy. This release's sink then went on in the same topic.

To take a stray cursor for none would let that sink go on, as it leaves out what it has written. But its ranges would still share their maps between goroutines, which can end the process at any time.

**What is left.** That release's Go client returns errors for some good multipliers once it has forgotten cells. No server can mend that: see the same entry.

**Test.** `TestACursorIsRefusedInAnotherRange` in internal/gateway.
