# The witness

**The problem.** When a region died, half of the map had no price until a person typed `region takeover`. The survivor can't tell
a dead twin from a cut, and a region that is merely cut off goes on publishing, so it may not guess.

## Options

| | why not |
|---|---|
| A third voter in every log | Every commit would cross a long link. |
| A lease from the witness alone | A dead witness would stop both regions' prices. |
| Timed support from the twin **or** the witness | Chosen. It is asked for in messages that already flow, and only a takeover needs a vote. |

Support alone has a hole: lose the witness, and the next cut stops both regions. So a region that lacks one supporter asks the other for an exemption.

## What made it small

- **No witness is an exemption that never ends.** A log's stance is in the log, and starts as exempt. Every leader obeys it, whether or not its node has
  `--witness`. So the flag is no cluster setting, and comes and goes by a rolling restart. A cluster that never had one sends no byte more.
- **One exemption, not one for each supporter.** A takeover needs both, so either's promise is enough.
- **No record of attempts.** The first sketch logged an intent before each fence, so that a new leader could report its outcome. But a leader already echoes what it
  has heard only after a commit. The witness numbers its answers, and withholds support until the survivor echoes one at or past the last fence.
  A new witness's "has heard the twin" is the same test, with no fence yet.
- **The witness calls nobody.** It is one unary call, so it needs no members, no settings and no mesh.

## What modelling found

- Ordering answers by their asks is wrong: a slow ask can be answered after a later one, and a fence then arrives behind the answer that was meant to settle it.
  A leader believes an answer only if it asked after the last one came. That also orders the answers of two lives of the witness.
- The rule that a new witness fences only a region that it has heard was a separate flag at first. Taking it out broke nothing: a fence goes only with support, which needs the same thing.
- With asks as messages of their own, the smallest search had 11M states and the others didn't finish. A slow ask only makes its supporter wait longer, so the model delivers it at once, and
  old asks apart. That search now has under 2M.

## Numbers

A period is 1.5 leases, 3 s: long enough that in calm no lease is shortened, and that it covers leases granted just before an exemption ends.
A region asks for its exemption after half a period. Sooner would make every election in the twin a moment at which a death needs an operator. Later would widen the time in which two faults count as one.

On one machine, 80 ms apart and under `chaos`'s load, the twin priced every cell 3.4 to 3.8 s after a region was killed, frozen or isolated (17 takeovers).
6,500 simulated seeds with a witness, 2,349 of them with a fence, had no wrong answer, and nor had 20 minutes of `chaos --witness`. [On 360 machines](runs/scaling.md#at-2m-events-a-second) a region that lost power was priced within 5 s.

The first `chaos` run blamed a frozen region that woke and streamed its last publication, which had never crossed. The checker dated a change of epoch by when it first saw the publication before it,
and a stream may trail by any amount. It now dates it from the last read that the old owner answered.

A rebuild stopped the *survivor's* prices, if it was ordered before the survivor had its exemption: the new pair of logs has no supporter until the twin opens.
No safety check could see that. The order to rebuild now exempts the survivor, and a scenario holds it to that.

## Left as it is

- An operator's takeover that the witness never hears of can be undone in the returning region's eyes, if the survivor fell silent while bound. The witness can't tell that from two regions that died together,
  in which case it must let one resume. Closing that would mean that no region ever resumes alone on its word. The guide says to restart it, and so does `region takeover` when the survivor can't reach it. [The other cases are closed](bugs/AUD-3-takeover-unheard-by-witness.md).
- Zones go to their homes, not to where they were. Restoring the table would have a second takeover, within the hold-down of the first, give one region everything for good.
- A scenario wanted every cell priced at every instant of a cut, and failed at 11 s in one seed. The same gap of 100 ms was there with no witness and no fault: a lease moving to its planned holder after the start. The scenarios now begin after that.
- The exemption usually comes before a fence could, and so hides some races from the simulator. Those have tests of their own in `internal/ownership/witness`.
