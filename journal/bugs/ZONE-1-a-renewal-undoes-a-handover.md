# ZONE-1: A renewal undid a handover for good

**How it showed.** A zone was given a new home, and both regions lost power at once. The settings then said west, the east priced the zone, and status was healthy. An interrupted `zone move` left the zone split. No price was wrong.

**Cause.** A new life renews every zone under the owner that its own table has, far above a handover's term. There were three ways to lose by that:

- The giver renewed a zone that was still leaving.
- The taker renewed a zone that it had not heard of, or was withholding until its last price.
- A zone that a takeover had swept along got a term of its own from the renewal, before it had followed its new home.

`Rehome` takes a term of a zone's own for an operator's move, so it never tried again.

**Fix.** The giver's table remembers each handover until the tables are level, and repeats one that a renewal has undone: see internal/ownership/lease/moves.go. A takeover or a later home calls it off. A renewal gives a swept zone no term of its own.
A repeat is an ordinary handover between level tables, which the recovery model allows at any time, so the models are unchanged.

Raising the leaving terms with the renewal was rejected. It mends only the first way, and hands a zone over while the tables are not level, which is the model's flaw `EARLY_HANDOVER`.

**Tests.** `TestARenewalUndoesNoHandover`, and `TestAHandoverOutlastsANewLife` in the simulator. [ZONE-2](ZONE-2-a-home-that-changes-back.md) is what is left.
