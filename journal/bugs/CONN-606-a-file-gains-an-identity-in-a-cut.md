# CONN-606: A file gains an identity in a cut

**Found by** a check of the connectors' fixes on real processes.

**How it shows.** In a cut a file goes to one region. Its mapping gains an `identity`, or has one and gains `events` (`EVENTS=1`), and it goes to the other: 20 rows count as 40, with no warning.

**Cause.** `checkUnsent` and `claim` in internal/connector/trace ignore that the region is cut off. It is the cause of CONN-207.

**Fix.** One rule, in trace/agreement.go, replaces that of CONN-207. All that decides a file's identities is its *way*. The plain way gives each row the next seq, as every release does, and needs one region.
Any other is begun only once both regions have its claims and neither has a rival's. A last claim, `agreed`, lets later runs go on with one region, and pass over the claims of a run that lost a race.
In a cut `send` carries the claims to each region itself, so it again takes a file with several events there, as 263c8dce did.

| rejected | because |
|---|---|
| Names that don't depend on the mapping | Copies in other files must share an identity's names, which a mapping without it can't know. So two ways exist, and a region that hears nothing can take only one |
| Refusing in every cut | The sender often reaches both regions, as in an upgrade |
| A home region for each file, by its hash | Half of all plain files would be refused |
| A note on the sender's disk | The second run may be on another machine |

**Cost.** A new file in another way than the plain one begins about a second later. While a region is down or out of reach it needs `--without-other-region`. A file takes 2 more reserved pages, or 27 under an identity. A mapping with fares or a scale reads its file once more.

**Tests.** `TestAFileIsSentInOneWayThoughTheRegionsAreCutOff`, `TestOnlyAPlainFileIsBegunWhileARegionIsOutOfReach` and `TestRivalRunsOfSendAtOnceCountAFileOnceAtMost`. Each failed without the fix: the last showed that a plain run and one with an identity, at once, counted a file twice with no cut.
