# OP-1001: A change of settings under a reused `request_id` gets 200, and is not made

**Fixed.** Found by [a check of the promises](../runs/promises-twelfth.md), on real processes. 263c8dce has it too.

**How it shows.** After a change of `history` under ID 7, one of `price-history` under the same ID left that as it was.

**Cause.** The catalog remembered the ID without its content. Policies, caps and moves compare theirs.

**Fix.** A digest of the content follows each ID in the same list, so the format is as it was. Another content gets 409, unless the settings are already as it asks.

**Cost.** Up to 8 KB more in the catalog. A repeat of a request from before the upgrade gets 409, and not 200, if its setting has changed since. It does nothing either way.

**Test.** The last two steps of `TestALateCopyOfAChangeOfSettingsDoesNothing`, which was seen to fail without the fix.
