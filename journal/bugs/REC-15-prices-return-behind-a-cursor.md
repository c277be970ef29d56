# REC-15: Prices that return behind a cursor never reach its reader

**How it shows.** A review of the record of limits found it. A region is resumed on old disks, and its lost prices later join the history at their own commit times. A scan that has passed those lists the gap, and never gives them.

**Cause.** A cursor is a commit time of each region, and says nothing of the order in which a replica got its records.

**Fix.** What a replica lacks of one holder's steps is always their end, and each life of a log has its own range terms. So a cursor keeps how far it has read each holder, and is given the rest of those before it goes on (`history/progress.go`).
That means the same in both regions, and nothing new is stored. A reader that had the prices from the other region doesn't get them again.

| not chosen | why |
|---|---|
| Carry the latest returned commit time | Only one region holds the records as returned pages |
| Store when a record joined the history | That differs by replica |
| Refuse the cursor | Every reader would start again after each rebuild |

**Cost.** About 20 bytes of a cursor for each holder within `--price-history`.

**What is left.** A cursor keeps 32 places of each region. Beyond that, the two holders whose terms are closest share one, since terms leap between lives; before, the oldest was dropped. So it takes 32 lives to lose one. An earlier release's cursor has none. Behind those, a reader has only the gap. The Kafka sink is given the late prices, but writes none below a cell's last, since versions only rise in its topic. No sink can do both: the later price is written before the lost one is known to exist.

**Test.** `TestAReaderGetsThePricesThatReturnBehindItsCursor` in internal/pricing/history. As a marked test it gave the lost step and a later one the same term, which no log does. It now uses two, and also asks that each publication comes once.

`TestAReaderGetsThePricesThatReturnBehindManyHolders` was marked until places were shared.

**The sink's part is a limit.** The argument was checked again, against each way round it:

| way | why not |
|---|---|
| Write the lost price late, under its key | Compaction, and any consumer that keeps a table, would take it for the present price |
| Write it, and then the later price again | Such a consumer charges the old price between the two, and for good if the sink dies there |
| Write it under another key | The topic would have keys that are no cells, which breaks its consumers |
| Hold the later price until the gap closes | The lost disks may never return |

The topic's last price is right, the sink reports the gap, and `export` has the rest. `TestASinkWritesNoLostPriceAfterALaterOne` holds the sink to that.
