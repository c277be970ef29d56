# PRICE-41: a replica skipped the prices of a log that was resumed under slow clocks

**Fixed.**

**How it showed.** In a script, written to try other cases of [PRICE-40](PRICE-40-a-slow-override-hides-lost-prices.md). In a cut, a log was overridden and resumed with its clocks 70 s slow, and a cap dropped a price from 5.0 to 1.1.
One replica of the range had read the abandoned log past that time. Its history never got the drop, and status asked for no rebuild.

**Cause.** A range that is astray goes on from its own commit time, so it never reads the new history's earlier entries. The digests find skipped events, and the range asks after lost steps. Nothing found skipped steps.

| fix | why not, or why |
|---|---|
| Call every range `Missed` that is past the override's time | It asks for a rebuild though the log was dormant, and overlooks an earlier override |
| **The feed says so if the range is past the end of an override's dormancy** | Chosen. The range is then `Missed`: it refuses, and status asks for a rebuild |

**Cost.** A field in the feed's response, which only a range that is astray can have. The rebuild is asked for even if the skipped entries had no step.

**Test.** `TestAReplicaThatIsPastThePricesOfASlowResumeSaysSo` in internal/harness/sim failed before.
