# ORD-1953: A region that hears nothing can still get no takeover

**Open.** Found by a check of the fix for ORD-105, on real processes. 503877a2 has it too.

**How it shows.** Neither region gave a price after 25 s: in 2 runs of 2 with the twin and the witness lost 1.1 to 1.2 s apart, and in 2 of 3 with both lost together under `--lease 500ms`.

**Cause.** The log asks to be exempt just as it goes deaf. Both supporters record that, their answers are lost, and only a bound log can be taken over.

**Tried.** With [this patch](../patches/ORD-1953-a-deaf-log-binds-itself-again.patch), a log whose asks go unanswered binds itself again. Its test in the simulator fails in 5 cases of 10 without it, and in none with it.
On real processes the script still showed the bug in 4 runs of 4. A trace showed the twin hearing of the new stance, and the witness giving no fence.
By reading, each ask of the witness is an HTTP call, which uses up its connection if it gets no answer, and a deaf node can't open another.

**Not tried.**

- The twin could pass the stance on to the witness. That needs a new field and a new rule in models/witness.pml, since the twin's record of a log that has gone back might then have an exempt region fenced.
- A log could ask only on hearing one supporter after it lacks the other. That narrows the moment without closing it, and delays every exemption.

**Test.** Its script in test/openbugs/record.
