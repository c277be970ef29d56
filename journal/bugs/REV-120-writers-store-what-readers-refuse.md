# REV-120: Writers store what their readers refuse

**How it showed.** A review of the code listed 13 such pairs, of which four could be reached.

**Cause.** Each limit was the reader's alone.

**Fix.** 
| what is stored | now |
|---|---|
| A receipt | It has no limit, and the publisher parses its step: [PRICE-101](PRICE-101-many-signals-stop-a-range.md) |
| A step, for scans | A page can end within it: [PRICE-107](PRICE-107-no-scan-passes-a-large-step.md) |
| A step, for streams | A node takes an answer of 1 GiB from another, up from 32 MiB. No test has so large a step |
| The twin's caps and policies | [LEAD-101](LEAD-101-an-old-cap-stops-every-price.md) |
| A target | CEL's math library has its version pinned |
| A returned page | Its writer reads it back |

The other seven can't be reached today, and are as they were: the catalog, spans, blocks, pieces, a log's snapshot, large entries and cached plans.

**Cost.** See those files.

**Tests.** See those files.
