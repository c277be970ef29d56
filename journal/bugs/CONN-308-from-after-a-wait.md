# CONN-308: A restart after a wait moved --from

**Found** by the check of this version's fixes.

**How it showed.** 5 of 25 records counted.

**Cause.** The time was stored only after the wait for the other region.

**Fix.** It is stored before.

**Cost.** One more write at a first start.

**Test.** `TestIdentitiesThatStartInACutWaitAndCountOnce`.
