# ORD-107: A product that was refused in a cut is added after the heal

- **Found by** a run of `.ci/run`, in which `TestProductsAndSettingsChangeWithNoRestart` failed, and then by the check of operators' orders.
- **Showed as** a product in the list whose call had got 503 in a cut. Log 0 had changed its leader during the call.
- **Cause.** Each leader gave a declaration a wait of 3 s from when it first heard of it. The node gives up 4 s after the call began, so a second leader's wait outlived the call.
- **Fix.** An order says how old it is, and the wait counts from its beginning. An age needs no agreement between clocks, which a deadline would. Signals and settings wait in the same list.
- **Cost.** One field in a peer message. A declaration that meets an election has less time left, and its caller may have to repeat it.
- **Test.** `TestADeclarationGetsNoNewWaitFromANewLeader`.
