# ORD-304: The new commands can't order a region of version 4

- **Found by** the check of the fixes to orders, on real processes.
- **Showed as** `unknown field`, from a resume, a move and a change of settings during an upgrade.
- **Cause.** The commands send guards, and a node refuses fields that it doesn't know.
- **Fix.** A region whose status has no guard is sent none, so resume, takeover, abandon and rebuild work. Moves, declarations and `node remove` need the old command there, which the changelog says: leaving their guards out would bring the bugs back in silence.
- **Test.** None.
