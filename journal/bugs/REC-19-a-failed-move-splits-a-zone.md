# REC-19: A failed `zone move` leaves a zone split, and status is healthy

- **Found by** the review of the record, and then shown on real processes.
- **Showed as** 137 cells of a zone in the west and 63 in the east, for good.
- **Cause.** Each log was ordered by itself, and nothing recorded the order.
- **Fix.** A move is recorded in the catalog, and every log carries moves and homes out in that order. [The design](../moving-zones.md) has the options. Status names a move that is unfinished after 5 s.
- **Cost.** A move needs log 0 in both regions.
- **Test.** `TestAMoveThatIsHeldUpIsNamedAndThenFinished`.
