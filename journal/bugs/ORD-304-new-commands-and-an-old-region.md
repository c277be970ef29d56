# ORD-304: The new commands can't order a region of version 4

- **Found by** the check of the fixes to orders, on real processes.
- **Showed as** `unknown field`, from a resume, a move and a change of settings during an upgrade.
- **Cause.** The commands send guards, and a node refuses fields that it doesn't know.
- **Fix.** A region whose status has no guard, or that refuses a dated read of its settings, is sent none. It has version 4's bugs under any command.
- **Cost.** Orders to a region of version 4 have no guards.
- **Test.** `TestTheCommandsOrderARegionThatHasYetToBeUpgraded`.
