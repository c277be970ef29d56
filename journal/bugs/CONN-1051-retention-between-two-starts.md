# CONN-1051: A sink skipped its backlog if retention ran between two starts

**Fixed.** Found by a check of the connectors' fixes on real processes.

**How it showed.** It was stopped as it caught up, and records from before the backlog were removed. 558 of 768 publications were never written.

**Cause.** The bound of CONN-607 held only while nothing more was removed. The next was the newest publication written, by the range that had caught up first.

**Fix.** The bookmark also keeps the topic's ends at a moment that every range has since reached. Records before those have that moment's bound.
A review found a second loss there: a sink that stopped while it held back a cell's last price went on beyond it. Records now carry the cursor from before what is held.

**Cost.** Two optional fields in the bookmark. If retention removes records of the unfinished catch-up itself, the earlier bound applies, with its warning.

**Test.** `TestRetentionOfWhatCameBeforeABacklogCostsNoneOfThat` and `TestASinkThatStopsGoesOnFromWhatItHeldBack`. Each fails without its fix.
