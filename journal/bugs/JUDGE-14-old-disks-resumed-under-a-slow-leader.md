# JUDGE-14: Old disks were resumed under a slow leader

Seed 1013006231 fails as a short read at 6dc3156d. Neither the product nor the judge was changed, so it still does.

In a cut, every disk of the west was put back, and the region was resumed. The node that won both logs had a clock 3 s slow.
For 1.6 s the logs acknowledged events at commit times behind the east's watermark for the west, so the east's reads lacked those and listed no gap.
At the heal the logs were refused, the events' commit times were declared as gaps, and the west was rebuilt. With just those acks left out of the reads before the heal, the seed passes every check.

That is what [the guarantees](../../docs/guarantees.md#an-operators-word) say of a resume on old disks with slow clocks. The storm seldom combines the two faults, and the judge has no excuse for the result.

**One slow clock was enough,** which the guarantees now say. A replica starts from its own node's time, and `Group.Time` takes the other voters' right clocks for a leap until that has stood for a few seconds.

**Not tried.** A resume that waits while the log's time is held back. It should then take most of the clocks.
