# Room for signals, live products and parent cells

Three features are planned that touch stored or sent bytes: up to 32 declared signals (`count`, `sum`, `distinct` and `last`, over a signed 32-bit value),
products that are added to a live cluster, and ranges that are chosen by a parent cell. None is built. This page fixes their bytes now, so that no existing byte
changes its meaning later, and nothing has to be converted twice.

Signals were later built without pieces of their own: see [signals](signals.md).

## The block

| tag bits | today | with signals |
|---|---|---|
| 0-1 | The kind | Zero in a signal's event |
| 2 | There is a fare | The value is not zero |
| 3-4 | The origin | The same |
| 5-10 | Must be zero | The signal's number, 1 to 32. Zero is an event of a kind |

A value goes in the fare column, in zigzag form (0, −1, 1, … as 0, 1, 2, …), so that small values of either sign stay narrow. A signal's number is given when it is declared, and never reused.

A column is as wide as its values need, so a block with no signal has exactly today's bytes, and every released client's block keeps its meaning.
Today's nodes refuse a tag of 32 or more as malformed, which is right until a signal can be declared.

*Not chosen:* a sixth column, which costs every block three bytes or needs a flag; and a signal in the cell's spare digits, like a product.
That needs no new code to store, but resolution 15 has no spare digits, and the signal would fall in another range than the price that reads it.

## The feed's record

It stays `event.Event`, of 32 bytes. `Kind` has room for 4 + 31, and `FareCents` holds the zigzag value. Between nodes the feed sends blocks, as above.
Only events with no fare are combined into repeats, and that rule is right for values too, once the likeness has six bits for the kind.
A signal's event enters the digest with a weight for its number, and its value as a fare does.

*Not chosen:* the trial's record of 16 bytes. It has 11 bits for the second and none for milliseconds, but a backlog can be hours old, and `last` and free drivers go by milliseconds.

## The checkpoint

A range's signals go in **pieces of their own**, beside the windows' and the prices', which the manifest already lists side by side. A piece's note begins with its version and has its kind.
Kinds 0 to 2 are the windows', and **kind 3 is kept for signals**; a node that doesn't know a kind refuses the checkpoint, and never skips the piece.
So where nothing is declared no byte is written and no branch is taken.

Such a piece has the same envelope as the others: cells in order, and a skip table. It has one section for each signal that its cells saw:

| part | for | holds |
|---|---|---|
| number, length | all | So that a reader of one signal steps over the others |
| totals | the digest | The count and the sum, by origin |
| seconds | `count`, `sum` | For each second, the count, and the sum in zigzag form |
| intervals | `distinct` | An actor, and its first and last second, as for drivers |
| latest | `last` | For each second, the greatest (millisecond, value). The newest second in a window answers |

Each part is a sum, a union or a maximum, and names cells by their ids and not by a node's slots. So pieces can be added in any order, and made by any node.
That is what a standby that only keeps pieces needs, and so does a cut that is drained by shipping them.

## Products

A product is already a cell of its own, by a number in the spare digits, so no stored byte depends on how many there are. Only the numbering must change:
it is by alphabetical order today, and must become **the order of declaration**. The stored list is sorted at founding and then only appended to, which keeps every existing number.
Clients already take the numbers from the order of `products` in `GET /v1/routes`.

## The range of a cell

The cluster gets one more stored setting, the **range resolution** `p`.

| `p` | the range is the hash of |
|---|---|
| Not stored, as in every cluster so far | The whole value, product included, as today |
| 1 to the cluster's resolution | `cell.Parent(p)`, which has no product |

The hash, and its scaling to the number of ranges, stay as they are. Either case is `mix(cell&keep | set)` for two masks that are fixed for the cluster's life, so vector code needs no second path.
Blocks, logs and pieces hold whole cells and don't change. Shards are chosen by identity, so senders aren't affected. A released Go client that picks a node by the old hash
is forwarded, as any caller is, and loses a hop.

This is now [built](neighbours.md), which showed that such a client can lose more.
