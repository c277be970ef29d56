# ROW-19: a ten-minute cut shed events for want of disk

**Tried again with enough disk, at a hundredth of the load.** Nothing was shed, and nothing was changed for it.

**How it showed.** [At the full load](../runs/catch-up.md), 101 million events were shed in the drain. The disk was too small, and the rule that keeps room for the twin's backlog counted its merged part twice. That rule was mended then.

**What was tried.** Six nodes shared one core, of which the load took 0.6 to 0.7.

    DRAIN_SECONDS=240 FILL_SECONDS=60 scripts/drain 3 1 600 DIR --scale 0.01 --fill 30s

No send was refused for disk, none was shed, and the recount of 17.7 million events was right. The drain filled the core: sends were refused as `overloaded` and sent again, acks took up to 8 s, and some reads failed.
The regions were within 2 s of each other from 246 s after the heal, which was just after the load had ended, so the report has no time for the drain.

**What that leaves.** The full load was not run again. A cut that does outlast the disks is [LOAD-4](LOAD-4-full-node-never-mends.md).
