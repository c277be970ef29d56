# OP-305: Old disks with added logs crash the sound region

- **Found by** the check of the fixes to restores, on real processes. It came with OP-203's fix.
- **Showed as** `panic: recovery: a log that started over may found a cluster again`, in each next leader of an added log.
- **Cause.** An empty log that heard its old twin before log 0's count committed `awaits_refill`. It then opened alone with a pairing built from nothing, which lacked that field, and `Seal` refused it.
- **Fix.** That step edits a copy of the pairing, like every other. The three that still build one from nothing each draw a new incarnation, which the rules allow.
- **Cost.** None.
- **Test.** `TestALogThatOldDisksHaveDisownedStillOpensAlone`.
