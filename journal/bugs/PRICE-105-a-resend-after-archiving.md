# PRICE-105: A resent policy undoes later ones, and a resent cap its lifting

- **Found by** the check of prices, on real processes.
- **Showed as** a policy that was in force a second time, after three large ones had followed it.
- **Cause.** The earlier request was looked for in the register, and had moved to the archive.
- **Fix.** The leader looks in the archive too, for policies, caps and liftings. An ID is thus known for as long as its record is kept: while a price names it, and half of `--price-history` more.
- **Cost.** A pass over the archive's heads for each change.
- **Test.** `TestAResendOfWhatWasArchivedGetsTheFirstAnswer`.
