# AUD-1: events acknowledged after an override in a cut were lost

This is [LOG-3](LOG-3-override-with-a-slow-clock.md), as the audit found it. `TestEventsAcknowledgedAfterAnOverrideInACutAreKept` shows it.
