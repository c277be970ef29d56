# OP-204: The rebuild of disks from between two restores renames a signal

- **Found by** the check of operators' tools, on real processes.
- **Showed as** `eta`'s sum under the name `rating`, in both regions.
- **Cause.** As in [OP-205](OP-205-a-rebuild-brings-back-a-policy.md). The old disks' catalog was the later, so it won. Running nodes and lease tables also keep the latest that they have heard of.
- **Fix.** The log drops its register. As it drains, the survivor dates its own catalog after the tail's, so the nodes follow with no rule of their own. Doing that for every tail was rejected: two refused logs would outdate each other for ever. A tail waits while its start is in the survivor's future.
- **Cost.** None that a user sees: the API shows the same version and time.
- **Test.** `TestARebuildOfDisksFromBetweenTwoRestoresRenamesNothing` and `TestOutdatingATailLosesNoDeclarationThatTheTwinHasAgreedTo`.
