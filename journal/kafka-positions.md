# What a Kafka source's position says

**The problem.** An offset said how far a group had committed, and was taken for more: that nothing beyond it was sent, and that its absence meant a first start. Seven bugs came of that (CONN-104 to 106, 115, 116, 119 and 123).

| stored | where | lasts |
|---|---|---|
| The prefix, the scheme, and whether the group stopped there | Each offset's metadata | As the offset does |
| The first reader's `--from`; where an earlier scheme ends | The group `twinsurge-CLUSTER-identities` | While a connector renews it, and then as offsets do. It goes with the topic |
| That the topic, and this life of it, has been read | A claim in the cluster | Until no source has run for `--max-age` |

| question | chosen | rejected |
|---|---|---|
| Where does a second group begin? | At its `--from`, but no further on than the furthest other group | At the other group's offset always: the second region's reading is what saves a dead region's unshipped events. At the topic's start: a week of dead letters |
| Is a stop clean? | Only past the end that the partition had when it was taken, unless the last owner stopped cleanly too | Any finished stop: a connector that is killed, restarted and stopped at once is behind what the first had sent |
| How is the old scheme's end kept? | As a filter on records, by offset and epoch | Setting offsets, as the guide had operators do: a rewind or a new group undoes it |
| And in a mirror? | By timestamp, for good | Seeking to `--from`: a mirror that is behind gets older records after the seek |
| Which topic is the original? | The first to change, which may have no `--from` | Honouring any `--from`: one left from the first start would skip records that nobody reads |
| A token that admits only `identity.name`, as version 4's guide allows | The source is refused, and names the prefix to add. The one claim that `send` needs is under the identity's own name | That breaks the guide, and the changelog has the step. A warning leaves the double count. Letting any writer reserve there was built and taken back: a confined writer could forge claims that make sources exit, against P58 |
| A registry for each prefix, or one? | One, since a prefix is no part of an identity from fields | |
| A topic that version 4 has read | Admitted as it is, if its group has got past the partition's start | Checking it: two sound topics would refuse each other at the upgrade |

## What is left

- Nothing checks that a mirror's old connector stopped behind the original's. The guide's first step sees to that.
- Two topics that version 4 has read stay admitted if one becomes the other's mirror after the upgrade.
- Two identities from fields that start at the same moment may still both exit.
- A connector of version 3 that has left no trace (REC-9). Reserving its short names would also refuse version 4's connectors of another Kafka cluster, which send under those names unreserved.
