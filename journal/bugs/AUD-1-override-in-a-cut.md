# AUD-1: events acknowledged after an override in a cut were lost

This is [LOG-3](LOG-3-override-with-a-slow-clock.md), found a second time. `TestEventsAcknowledgedAfterAnOverrideInACutAreKept` shows it.
