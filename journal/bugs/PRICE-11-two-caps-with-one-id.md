# PRICE-11: Of two caps with one ID, an acknowledged one vanishes

**Open.** Found at 03d6772.

**How it shows.** A caller picks its own IDs, and uses one for different caps in the two regions during a cut. After the heal only the earlier holds, even if it is the higher, and nothing says so.

**Cause.** `mergeCaps` in internal/settings/register keeps the earliest cap of one ID, whatever it says.

**Tried.** Nothing yet.

**To try.** Keep both when they differ, and let a lifting end all of that ID.

**Shown by** `TestBothCapsOfOneIDHoldAfterACut` in internal/settings/register.
