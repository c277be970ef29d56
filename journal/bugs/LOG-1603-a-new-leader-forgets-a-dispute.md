# LOG-1603: A new leader forgot that events dispute a leap

**Fixed. Found by** a check of [LOG-5](LOG-5-clocks-ahead-at-start.md)'s fix on real processes.

**How it showed.** Both regions ran with clocks 100 s ahead, and only the east got events, of the right time. After 150 s one restart of an east node sent the watermark 100 s into the future.

**Cause.** The time of the last dispute was in the leader's memory alone.

**Fix.** A leader that finds the watermark held back begins the hold anew. To wait for another log's word would leave its first entries unheld.

**Cost.** In an idle cluster after a true outage, a change of leader during the hold leaves windows `partial` for another 2.5 minutes. The fix of [LOG-2052](LOG-2052-added-logs-bring-back-a-lapsed-hold.md) has since removed that cost.

**Test.** One case of `TestNoNewLeaderOrLogEndsTheDoubtOfALeap` fails without the fix.
