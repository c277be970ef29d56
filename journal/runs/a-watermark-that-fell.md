# A watermark that fell by 10.9 s

[The third checks of version 5](third-checks-of-version-5.md) saw it once: a partial watermark fell by 10.9 s, as clocks that were 60 s slow were put right after the twin's resume. No record was kept, so the story was staged in the simulator from that sentence.

## What was run

The link is cut. After 11 s the west restarts with its clocks 60 s slow, by a crash or a power cut. The east then loses power and is resumed. The west's clocks are put right, before the heal or after it. Every node's watermarks for one cell were read each 100 ms. Each of those four stories ran with two seeds.

## What it showed

In all eight runs the west's own entry in `watermarks` fell by 10.9 to 11.6 s, at the first reads after its clocks were put right. That is the time for which it had run in the cut. It fell to about where the east had last confirmed it.
In the two runs with a crash and an earlier heal, `watermark_ms` fell by as much. In the others the east's entry was already that old.

This is rule 10 of recovery: until a new life is admitted, its watermarks stay at what the twin had confirmed. The west refuses reads while its clocks are behind its log, so the fall shows only when they are put right, well after the restart that caused it.
[The guide](../../docs/concepts/watermarks.md#reading-your-own-writes) says that a region's own watermark goes back while a log is dormant. A lower watermark claims less, so no answer is wrong, and nothing was changed.

The match is of the symptom and its trigger. Without the original record it can't be proved to be the same event. Stories in which the resumed region's own clocks were slow did not get past the resume, and show nothing.
