# REV-112: Without chrony's `rtcsync`, a cluster waits after a long outage

**Not changed, but for the guide.** Found at 263c8dce, by a review of the code.

**How it shows.** After a long outage the logs wait 2.5 minutes for clocks that are right, unless an event comes first.

**Cause.** chrony tells the kernel that the clock is synchronised only under `rtcsync`.

**Tried.** chrony does always set the kernel's `maxerror`, and a node could go by that. It was written and taken out: any program may set that field without vouching for the clock, and no run here could show that none does.
A wrong clock that is trusted stops a region for hours, which is worse than this wait. The deployment guide now names the setting. It costs nothing.
