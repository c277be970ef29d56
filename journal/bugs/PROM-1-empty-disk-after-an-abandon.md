# PROM-1: an empty disk after an abandon lost resent events

This is [LOG-4](LOG-4-older-history-returns.md), as the check against the promises found it. `TestAResendReachesTheTwinAfterAnOlderHistoryReturns` shows it.
