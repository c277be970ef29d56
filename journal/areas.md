# Reading an area, and mirroring one

## The problem

Finding a city's 536 surging cells meant listing 7,651: 8 calls and 2.2 MB. A stream had no snapshot and no watermark, and cost the nodes
17 to 21 µs for each publication and subscriber. Three things were wanted: a read whose cost follows the surging cells, a stream that begins with
them, and a copy in the client that knows when it is stale.

## The read

The hard part is the cells that are left out. Leaving one out says that it is at 1.0, and that must not go back from an earlier read either.

| option | verdict |
|---|---|
| List candidates from any replica, then read them as cells | No. A replica that trails leaves out a cell that a read has already given at 1.5 |
| Ask by zone and range | No. The world is 41,162 zones in each of 128 ranges |
| **Each region's holder surveys a range**, and says by its zone table what it speaks for | Built |

A survey is confirmed as a price is, even if it lists nothing. The confirmation comes first and the survey after, so nothing ages meanwhile. Each listed cell goes through the code of a single
read, and one that this refuses is then read by itself. The simulator compares every single read with a survey at the same instant: 70,000 in 100 seeds.

- **Zones are sampled.** All zones that no table names have one of two terms, by their home. So "does any survey speak for every zone" looks at the named ones and two more.
- **The index** is a sorted list of a board's surges. It is made at the first read, takes in steps at the next, and is dropped when nobody reads. H3 numbers a cell's descendants
  consecutively, so an area is a list of spans, and the two lists are walked by binary search.
- **Pages go by cell**, and each is then sorted by price. Paging by price would skip or repeat the cells that move between two pages.
- **Each range is asked for its share of a page** and four standard deviations. One that was cut short within the page is asked again for four times as much. That also holds if a city is in one range.
- **A circle** is drawn from the base cells down. Testing each rim cell's corners took 1.33 ms for 5 km; one bound for each resolution takes 0.74, and adds under 100 m.
  Drawing with cells of a 24th of the radius, as caps do, would reach up to a quarter beyond the rim, so reads use a 50th.

## The stream

| option | verdict |
|---|---|
| Poll the holders for changes | No. It loses the publications around a handover, and the twin's steps cross the link once more for each node |
| The log, after a strict read of the area | No. A step that is committed before the stream begins and dated after the read is in neither. Waiting out the longest lead costs 750 ms, and a cut leaves no snapshot at all |
| **The log, after a copy of local replicas' boards** | Built. A board is an exact place in the log, so the steps before it are dropped by commit time |

The snapshot first waits up to a second for the replica's watermark to reach the request's time, so it has whatever a read had returned.

A takeover can end a surge without a publication. A plain stream keeps a set of the surges to tell of that, with maps that cost more than the whole budget of a mirror. A stream with a
snapshot ends instead, and its client takes a new one. The mirror then reads the cells that it holds as surging and that the snapshot lacks, so that it invents no version.

**The watermark.** The log can't tell a quiet range from one whose holder is dead. A heartbeat in the log would cost every idle cluster, so a node with followers asks the holders, and uses a
report once it has delivered the step that the report names. A step's own watermark won't do by itself, since it says nothing of a zone that is leaving. So a step now says whether it is whole.

**The rows** are varints that don't depend on one another. A step is encoded once, and an area's part of it is slices of that. Protobuf columns for each zone would need no format of ours, but with 450 zones
and 119 rows in a step, nearly every row would have a header of its own.

## What each change gained

Six nodes ran on two cores of a busy 32-core virtual machine, and the client on a third. The full load does not fit there, so its 121,000 publications a second were made without its events:
30,000 cells in 450 zones climbed a tenth at each tick, under a target of 1000. A stream's cost is the nodes' CPU over 6 s with it, less the mean of 3 s before and after. The nodes took 0.6 to 0.8 of a core without.

| a stream of the whole map | cores, in each round |
|---|---|
| A plain watch, as JSON | 0.55 |
| Packed once, with a Go mirror reading | 0.08, 0.12, 0.10, 0.14, 0.09, 0.06 |
| and a step sent whole, with rows of 16 bytes in its index | 0.06, 0.08, 0.07, 0.09, 0.08, 0.07, 0.07; with a bare reader 0.10, 0.09, 0.06, 0.08, 0.09, 0.00 |
| and no reports while every range steps, with a bare reader | 0.05, 0.03, 0.04, 0.08, 0.05 |

That last is the target of 0.05, and not clearly under it. The stream is 3 MB a second. By the profile, parsing the steps takes 0.008 and packing them 0.009. Twenty mirrors of a city, at three nodes, took 0.15 before the last change.

Asking for reports at each date, and telling at once, took a mirror's median age from 0.89 s to 0.74 for the world, and from 0.80 to 0.75 for a city, in one run each. The oldest stayed at about 1.1 s.

Reads were timed on the same cluster with its prices at rest; [Performance](../docs/performance.md#areas-and-mirrors) has the second run. A city takes one call and 196 KB. Python read it in 28 ms, and `twinsurge surges` in 116 with its start.
A read costs about 2.5 ms whatever it lists, as it asks about all 128 ranges, and 8 µs for each cell. The first run met a saturated disk: logs lost their leaders, and reads took up to 3.7 s, some with refused zones.
With every price moving at each tick, the city took 7 to 13 ms, and a page of the world 0.2 s over HTTP and 1.1 s over gRPC. That spread was not explained.

## What failed

- The first run of `chaos` with these checks found a stream's watermark 2.13 s old during `add_node`. Reports were asked for every 200 ms and told every 200 ms, at no fixed place in the tick.
  They are now asked for at each date, and told at once.
- The second found areas partial in calm, by 2.4 to 2.8 s. After a lease had moved, a quiet range's first step was upcoming, and the survey took the check before it, which was the predecessor's last step.
  A single read waits in that case. A survey now does too, and goes by an upcoming step only if that changes the area.
- A run before those, with none of these checks, on a machine with a load average of 350, had 44,000 stale and paused reads. It says nothing of areas.
- Charging every stream for its area changed how many plain watches fit in a client's memory, which a test noticed. Small areas now ride in a request's fixed charge.

## What is left

- In a quiet cluster, each node with followers calls every holder four times a second. That is nodes times nodes if all have mirrors. The holders could tell their logs' leaders with their renewals.
- A node whose followers want a few zones still parses every step, to sift it. Hashing a parent cell to a range would let it skip most.
- The fixed cost of a read is the worst gap. It falls with the ranges that an area touches.
- The gateway's survey repeats about thirty lines of the search for a cell's owner.
