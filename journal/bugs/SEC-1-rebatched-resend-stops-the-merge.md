# SEC-1: One rebatched resend stopped a region's logs

This is [LOG-1](LOG-1-rebatched-resend-stops-the-merge.md), found a second time. That file has the cause, the fix, its cost and the tests.
