# OUT6-2: A feed that had ended held up `status --wait` for two hours

**Fixed. Found by** [the second check of version 6](../runs/second-checks-of-version-6.md), with `upgrade_from_5` and `rolling_restart+windows` in test/promises.

**How it showed.** A sender of trips ran for a minute, and ended as it was meant to. Status called both regions degraded, and `status --wait` gave up. The guides to upgrades, backups and maintenance all wait for that command, and nothing could dismiss the finding.
A burst of 15 s in a cluster's first minute had the same effect, though the guide said that a kind is watched only after a minute.

**Fix.** The verdict stays `degraded`, but status sets `only_feeds_stopped` if nothing else is wrong, and `status --wait` then returns. A script that polls `verdict` should read that field too. The burst still raises the finding, and the guide now says so.

**Test.** `TestAStoppedFeedIsNamed`.
