# LOG-27: After a restart in a cut, scans and the Kafka sink wait

**Fixed** for a region whose processes crash and return within 30 s: [its marks](../marks.md) prove its disks, and scans go on.
After any other restart the region is dormant, and publishes nothing for a scan to miss, until it hears the twin or an operator. The rest of this page is about a plain `region resume`.

It came with the fix of [LOG-23](LOG-23-old-disks-vouch-for-the-history.md), and is the sibling of [LOG-22](LOG-22-own-watermark-after-a-restart-in-a-cut.md).

**How it shows.** A whole region restarts while its twin is dead or cut off. It prices again, on the witness's word or an operator's, also after a takeover. But it refuses every scan that goes past the twin's last confirmation, against P9, and its sink writes nothing.
If the twin stays away for `--price-history`, publications expire that the sink has not written (P65). At 03d6772 both went on.

Reads of the history answer, marked partial, and so do streams and multipliers. A restart with the link up waits for a moment, and a restore until `region rebuild` has begun the refill.

**Done so far.** The wait had no end, so a survivor's sink stayed silent for as long as its twin was dead. It now ends when each log's life has lasted for `--price-history`. What old disks might lack is from before the restart, and has expired by then.
That goes by uptime, so no clock can shorten it. The watermarks stay held, so `export` vouches for nothing more. See `Outlive` in `internal/log/recovery`.
The sink then writes what is still kept. What has expired by then is missed, as after a stop that long.

**Why the rest has no fix that keeps LOG-23's.** Take LOG-22's two pasts, and let the other life have published a price which reached the twin. The region can't tell which it has.
In the first, P9 wants the scan answered. In the second, a cursor that is given a new publication has passed that price, and the sink can't write it later without the cell's `(epoch, version)` falling (P34, P65).

A takeover doesn't tell them apart: it says that the twin is dead, and nothing of the region's own disks.

**The operator's word.** `region resume --latest-disks` vouches for those, and ends the wait, here as in LOG-22. Status names it.
The life stays unadmitted. So terms are passed over as before, and if the word was false the twin finds the same hole, from the same commit time, and status asks for the same rebuild.
What a false word costs is the watermarks and cursors that were given meanwhile. The next restart of the whole log forgets it, as those disks may be a copy.
A log refuses it if the twin has refused the log, or after an override by a minority.

**Tested by** `TestARegionThatCrashesInACutVouchesForItsEventsAndItsHistory` in internal/log/shard. The limit is tested by `TestScansWaitForASilentTwinOnlyAsLongAsPricesAreKept` in internal/harness/sim, and by `scans_after_survivor_restarts` of test/promises.
The word is tested in internal/log/shard/integrity_test.go, by `TestScansAndWatermarksGoOnOnceDisksAreCalledTheLatest` in the simulator, and by `survivor_on_latest_disks` of test/promises.
