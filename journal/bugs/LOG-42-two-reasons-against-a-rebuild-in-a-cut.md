# LOG-42: in a cut, the reason against a rebuild depended on which log answered first

**How it showed.** `TestWhatTheTwinHoldsComesBackAfterAnOverride` failed once on a busy machine. `region rebuild` rightly waited for the link, but said that a log couldn't prove its history, and not that the twin must catch up. Nothing was lost.

**Cause.** Three logs were refused, which takes one greeting. The fourth had lost nothing, and the link was cut before its admission, which takes a second voter and several round trips. A command reports the first refusal that comes.

**Fix.** A dormant log that doesn't hear its twin gives the same reason as the others, which now names the link.

**Test.** `TestEveryLogGivesOneReasonAgainstARebuildInACut` in internal/log/recovery. The end-to-end test is unchanged.
