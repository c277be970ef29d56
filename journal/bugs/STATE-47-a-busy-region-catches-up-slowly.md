# STATE-47: A busy region that was down catches up slowly, or not at all

**Open.** The answers say that they are partial, and nothing is lost.

**How it shows.** After [12 s without power](../runs/separate-machines-third.md#a-region-loses-power), a region of 48 one-core machines was partial for 55 s, and one of 12 was still 18 s behind after 67.
At 263c8dce, a region of 12 that was saturated by the full load with full windows shed events after its power cut, and fell further behind.
[At c499f8b3](../runs/separate-machines-fourth.md#a-region-loses-power), with full windows, 48 were partial for 66 s, and 12 were still 13 s behind after 138.

**Cause.** The region must load its ranges and merge the twin's backlog with the CPU that live traffic leaves, and in those runs its busiest machine set [the pace](../drain-speed.md). [The median machine now does](../drain-by-the-median.md), which has not been tried on separate machines or with full windows. Live events are not refused to make room for that.

Version 1 took [up to 111 s to be healthy](../runs/faults.md#open-faults) after a damaged disk or a rebuild, on machines that were over 90% busy, and refused a few requests a minute after a restart. Standbys give way to live traffic in the same way. That was not measured again.

**Shown by** `BenchmarkUnderLoadARestartedRegionIsSoonWhole` in test, on one machine. Its one run showed a mild case: a watermark of 11.9 s between 15 and 25 s after the restart, and of 2.9 s in the next ten. It is too light to show a region that falls further behind.
