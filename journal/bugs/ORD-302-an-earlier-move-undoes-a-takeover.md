# ORD-302: A failed move is carried out after a later takeover

- **Found by** the check of the fixes to orders, on real processes.
- **Showed as** a returning region that got the survivor's zones unasked.
- **Cause.** A takeover called off only the moves that its own region had recorded, and the dead twin had recorded one more.
- **Fix.** It calls off every move from before its commit time. Status still can't name a move that only the twin has recorded.
- **Cost.** None was recorded.
- **Test.** `TestATakeoverCallsOffAMoveThatItHasNotHeardOf`.
