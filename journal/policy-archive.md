# Keeping the policies and caps that prices name

**The problem.** A price names its policy and cap, but the register kept only 1 MiB or 60,000 rules of earlier policies ([PRICE-6](bugs/PRICE-6-policy-fills-memory.md)), and 512 KiB of ended caps.
Eight puts of a policy with 7,651 rules dropped the version that the present price named. A price that doesn't move is never published again, so it can name a policy of any age.

## Options

Only the last was built. The sizes of the others are worked out, not measured.

| option | why not |
|---|---|
| Keep a replaced policy for `--price-history` | Misses a resting price, the publication in force at the history's start, and the twin's prices in a cut |
| Publish every resting price again under each policy | Each put would make a publication for every surging cell, with no change of value |
| Keep named records in the register itself | Every node has a copy, and gets it whole at its start. The largest policy every minute is 63 MB compressed. Forgetting would need a record that both regions agree on, and a new rule of merging would change old logs' digests |
| Count `--price-history` from the last time that a present price named it | The base of the history keeps a price at par for a second span, and a report every 5 s misses a price that came and went. That time would also have to be written to the log |
| **An archive beside the register, swept by a census of the ranges** | Chosen |

## The design

The register's rules are unchanged, so an earlier release's log replays to the same digest. The entry in which a record leaves the register adds it, compressed, to an archive in shard 0's ledger.

Every range has both regions' prices, so each region can decide alone what to drop, and the archive needs no merging. That works only if each region sees every record, even one that was displaced during a cut.
The fix of [LOG-39](bugs/LOG-39-many-caps-fill-a-narrow-link.md) gives that: shipments carry their entries' records. A rebuild copies the archive in pages with the seed, before the log opens.
A log that was restored, and given prices back, may still lack a record. The census finds that, and the twin is asked for it, which takes 5 to 10 s for each 256 KiB.

Once the register has overflowed, the leader asks every node each 5 s what its boards and histories name. Segments are immutable, so each is read once. A record goes when the twin has seen it replaced,
and no census has named it while every range's watermarks have moved on by a grace. The census is only in the leader's memory, so a change of leader restarts the grace. Above 48 MiB the grace is 10 s, so changes of leader can't fill the archive.

## Numbers

The first limit was 48 MiB, from a guess that the worst policy compresses to 280 KB. One of 1,019,364 bytes, with random cells from all over the world and random smoothing, took 465,167, and filled that after 109 minutes.
The history can name a policy for 135 minutes, so the limit is 64 MiB.

## What is left

- Bounded memory, never refusing a cap or a small policy, and never forgetting can't all hold. At first the last gave way, at 160 MiB, with only an error in the log. That lost in silence what can't be replaced, so next the second did:
  every policy was refused from 72 MiB, and caps soon after 80. That took away a cap in a long fault, when it is most needed. Now the first gives way. Only an operator's caps and small policies add to a full archive, and 640 of the largest caps take 160 MiB.
  A file of its own would not bound the memory by itself, as a log's snapshot holds the archive, and is read whole. It was not built.
- Nothing is dropped while the twin is away, so in a long cut large policies are refused in the end. The worst policy every minute gets there within minutes, as it runs close to the limit.
- A price travels in its range's shard, and its policy in shard 0. In a drain the price may come first, and the lookup is `unavailable` until the policy has; a cap is not found until then.
- What an earlier release has already dropped is gone.

**Tests.** `TestThePolicyAndCapThatAPriceNamesAreFoundAfterManyLargeOnes` in test, `TestExactlyThePoliciesThatPricesNameAreKeptForGood` in internal/harness/sim, and `archive_test.go` in internal/policy/register and internal/log/shard.
