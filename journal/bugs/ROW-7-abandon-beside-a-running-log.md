# ROW-7: `region abandon` at a stale or isolated node started a second log

**How it showed.** east-1 was cut off from east-2 and east-3, which were serving. `POST /v1/region:abandon` at east-1 had it go on alone, so the region had two leaders, and reads lacked acknowledged events.

**Cause.** Only the command checked the operator's word. The call checked nothing.

**Fix.** The node that takes the call checks too (`Coordinator.ConfirmLost`). It refuses if a named node answers, if the twin hears the log advance, or if a replica that only the twin knows of leads it.
If every log has a leader it does nothing, so that no word lies ready for a later election. The command keeps its own checks, since the operator may reach nodes that this one can't.

**Cost.** The call takes a second or two longer. A twin of an earlier release doesn't answer, which counts as a cut.

**A node that reaches nobody** is not helped, and can't be. In one run the other nodes are destroyed and the link is down; in the other they run behind a partition. The node and the operator see the same silence.
The first is what the command is for, and must go on. In the second the operator's word is false, which the promises allow to lose events; the command warns that nothing has confirmed it. The same goes for nodes that were only frozen.
What they go on to acknowledge lies in [a growing gap](LOG-35-two-logs-before-they-meet.md#nodes-that-were-only-cut-off).

**Tests.** `TestNodesAreTakenForLostOnlyIfNobodyHearsTheirLogs`, `TestANodeOnAnOldDiskAsksTheReplicasThatOnlyTheTwinKnowsOf`, and the scenario `abandon_by_api_at_isolated_node`.
