# Products

Each product needs its own windows, price and history in every cell. If the product is part of the cell's 64-bit key, the log, the windows, the board, the history and the budgets need not know of it,
and a reused identity with another product has another digest for free. Only the API's edge, the rules and the streams look at it.

| where it rides | room | a packed block's cell column, with two products |
|---|---|---|
| A field of its own | Any | No wider, but every key, piece and row gains a field, also where there are no products |
| The index's top four bits | 15, at any resolution | 44 bits an event, where cells all over the world take up to 34, and one city about 18 |
| The unused digits, from the lowest bit up | None at resolution 15 | 18 bits wider |
| **The unused digits, from the highest bit down** | 63; 7 at resolution 14; none at 15 | 2 bits wider |

The widths are worked out, and only the last was built. A cell of resolution 15 is a square metre, so nobody should miss products there.
The key is hashed whole, so a hot cell's products go to different ranges. A key with a product is no valid H3 index, so none can come in as hex by mistake.

**Numbers come from the sorted list**, which is a fixed setting. Adding a product to a running cluster would need the list in the log, as the policy is. Declaring a spare one costs nothing.

**A rule or a cap for the default product alone says `default`.** Telling an empty name from a missing one would have let a client that writes out zero values cap one product where it meant all.

**A read of many cells takes a product for each.** Otherwise the Go client, which gathers single reads, would make one request for each product.

**The cost**, with half of all people on two products, at scale 0.1 and side by side on a busy machine, in one run: 175k events per CPU-second against 184k, and 11.4 bytes an event on the link against 11.0.
With three minutes in the windows the nodes took 4.5 GB against 3.4, since there are up to three times the cells. With none declared, an event is checked as before; a read's JSON is 13 bytes longer.
