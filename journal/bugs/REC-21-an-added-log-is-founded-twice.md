# REC-21: An added log that was founded twice never opens

Not known to be fixed. Found by simulator seed 521000017 at 263c8dce.

**How it showed.** The east booted without its volumes just after it had founded log 2, and founded it again. The disks returned one by one. Two unpaired histories then waited for each other, and status named them. Nothing was lost.

**Since.** The seed passed at 43efeeb6 with no fix aimed at it. [LOG-55](LOG-55-an-added-logs-founder-stays-astray.md) and [LOG-58](LOG-58-a-later-unopened-stray-waits.md) have an unopened stray give way, but only to an admitted log.

**No test shows it.** Twelve scripted runs at 36997e39 had the east boot without its volumes for 1 or 4 s, at the first two steps of adding a log. The logs opened in each.
