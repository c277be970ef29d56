# OVER-2: The upgrade from version 1 drops every price to 1.0

**Open.** Found at 03d6772.

**How it shows.** A cell at 5.0 before the upgrade, whose target never fell, read 1.2 after it.

**Cause.** Version 1 stored no prices, so there is none to go on from.

**Tried.** Nothing yet.

**To try.** Start a cell that has no stored price at its target, once, after such an upgrade.

**Shown by** `TestASurgeOutlastsTheUpgradeFromVersionOne` in test.
