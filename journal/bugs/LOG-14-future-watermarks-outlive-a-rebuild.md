# LOG-14: Watermarks from the future outlived the rebuild

Found by the check against the promises at 814baf6. [ROW-5](ROW-5-watermarks-of-a-lost-region.md) has what is left when both regions' clocks are wrong.

**How it showed.** A region started in a cut with its clocks ten minutes ahead, and its reads, which were partial, carried its own watermark of that time. It was rebuilt as the runbook says.
Events that it acknowledged afterwards had commit times before those watermarks, against P7. No count was wrong.

**Cause.** The cure for [LOG-5](LOG-5-clocks-ahead-at-start.md) sets commit time back, and nothing can take back a watermark.

**Fix.** `log/shard/bound.go`. A region's own watermark goes no further than 1 s past the twin's last entry, plus the time that its replicas have seen pass since. So it keeps moving in a cut, but takes no leap that the twin's log hasn't.
A rebuilt log opens no sooner than 3 s after its twin adopted it. The hold of [LOG-13](LOG-13-forgotten-override-in-a-cut.md) is not enough: it ends when the twin is heard, whatever the clocks read, and needs a restart.

**Cost.** One field in an entry and in a snapshot, from version 3, and one in the feed's `Integrity`. A rebuild of a tiny region takes up to 3 s longer.
In a cut, the region's own entry in `watermarks` trails by any step of the clocks, and by any time in which every log had no leader and its next one was down. A sender waits that much longer to prove that its events are in.
`watermark_ms` and `partial` are as before, since the twin's entry is the lower.
While it trails, as it also does after a whole region's restart in a cut, a gateway takes each replica for one that lags, and asks both. In one run the slowest read beside a frozen node then took 0.9 s, against 0.15 s before.

**Not chosen.** An ack could lift the watermark to its own commit time. That leaves the bug wherever the clocks are ahead by less than `--max-age`.

**Tests.** `TestAWatermarkOfARegionThatRanAheadCoversWhatItTakesAfterARebuild` in the simulator, and `TestARegionThatRanAheadInACutIsRebuilt` on real processes. `TestARegionsOwnWatermarkKeepsUpInACutWhoeverLeads` guards the other side.
