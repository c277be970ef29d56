# A move of a zone is one order

## The problem

A zone's cells are spread over all the founding logs, and each was told of a move by itself. A log that was down missed it ([REC-19](bugs/REC-19-a-failed-move-splits-a-zone.md)). One that had yet to act on a new home undid it ([PRICE-110](bugs/PRICE-110-an-earlier-order-undoes-a-move.md)).

## The options

| way | why not, or why |
|---|---|
| Also ask the taker whether anything is leaving | It mends the new home, and not the log that is down. |
| Each log stores the order, and passes it on to the others | A move back is given in the other region. Nothing would order the two for a log that was down through both. |
| **Record the move in the catalog** | Chosen. Both regions already agree on that, it has the homes, and every log already follows it unasked. |

## How it works

A move has a version of the catalog to itself, which the API doesn't count. A log takes one move at a time, or all the homes before it, and goes on only once both it and its twin have said that those have arrived.
Taking all at once would fail for a move of all of a home's zones that is followed by a move of one of them: each would undo the other for ever.

The order to the giver's logs remains. It saves the second that a node may need to hear the catalog, and tells the caller when the move has ended. A log that has finished that move does nothing.
A takeover calls off the moves that it finds unfinished. A move to a region that has borrowed zones ends only after the hand-back, which would undo it.

## Cost

One agreement before a move, and one exchange of greetings after it. The catalog keeps the last 1,024 moves, about 30 bytes each.
