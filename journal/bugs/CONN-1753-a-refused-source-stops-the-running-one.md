# CONN-1753: A refused source of version 4, once upgraded, stops the running one

**Open.** Found by the check of the fixes of CONN-121 and CONN-204.

**How it shows.** The nodes refuse a Kafka source of version 4 at a mirror. Upgraded, it takes version 4's reading, and the running source of this version exits at its next record, asking for a new `identity.name`. The count stays right.
Seen once: after a refused source by offset, a new topic under the registered identity is refused.

**Cause.** The announcement that is left behind, as in [CONN-1754](CONN-1754-a-refused-source-makes-send-count-twice.md), and something more.
Version 4 also stores its scheme in Kafka, which probably makes its successor take the topic as read by that version. That was not confirmed.

**Tried.** With [CONN-1754's patch](../patches/CONN-1754-refuse-the-announcement.patch) the script still shows the bug.

**Test.** [Its script](../../test/openbugs/kafka/CONN-1753-a-refused-source-stops-the-running-one).
