# CONN-1455: A run that stored nothing bars other ways of sending its file

**Open.** Found by a test of [CONN-606's fix](CONN-606-a-file-gains-an-identity-in-a-cut.md) on real processes, which caused it.

**How it shows.** All rows were dead letters, as too old. The mended mapping has an identity, and is refused. Two rival runs can also both lose.

**Cause.** A claim without batches looks like that of a run which is about to send, and can't be taken back. To pass over it would let two runs at once count a file twice. The refusal says to give another `--source`.

**Considered, and not tried.** A run could claim that it stored nothing. But runs in one way share their claims, so that would also free a file which another is sending, and a run that is killed could say nothing.

**Mended in part.** A file that is wholly too old now makes no claim. Its events are still sent, so the dead letters are the cluster's own. What is left is a run that is killed, loses to a rival, or has only events that are too new.

**Test.** `TestARunThatStoredNothingBarsNoOtherWay` in internal/connector/trace.
