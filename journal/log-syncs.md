# What the logs' syncs, messages and ticks cost

**The problem.** At a light load 49e901c7 took a fifth more CPU than 03d6772, and logs and messages took about 1,500 ns of an event's 3,700. Six idle nodes took 0.33 of a core, against a target of 0.15.

**The outcome.** The messages were traced, and most of the loss was in confirming reads. Reusing segments and not measuring the disk at each flush gave about 4%, and idling became 9% cheaper. **That is short of the fifth, and the idle target is missed.**

All figures are from four cores of a shared virtual machine with a load average over 100, on ext4 without a journal. Equal runs differ by a fifth, so variants ran side by side, and counts and shares of a profile are given beside times.

## The roofline

A beat of a shard is 3 writes, 3 syncs, 2 appends, 2 acknowledgements and a shipment. Eight shards beat 20 times a second under load, and 10 times when idle.

| | a second, at scale 0.15 | CPU each | ns an event |
|---|--:|--:|--:|
| Copying and checksums, for five hops and six logs | | | 24 |
| Syncs, if each were as cheap as in a tight loop over old blocks | 480 | 120 µs | 190 |
| Syncs as they are, each on a core that has gone cold | 480 | 240 µs | 380 |
| Messages as they are, in the mesh alone | 900 | 65 µs | 195 |

So at this load the floor is set by the number of beats, and not by the bytes. It falls in proportion as the load grows.

## The messages, by kind

The mesh was patched to count what it sent. A second, in both regions:

| | 03d6772, scale 0.15 | before this work, scale 0.15 | the same, idle |
|---|--:|--:|--:|
| Raft's appends and acknowledgements | 642 | 640 | 320 |
| **Roll calls, and the questions and confirmations that cause them** | 0 | **1,212** | 0 |
| Shipments and receipts | 195 | 195 | 116 |
| Price steps | 128 | 128 | 0 |
| Leases | 79 | 80 | 80 |
| Asking shard 0 for the caps | 0 | 120 | 80 |
| Knocks, for the twin's time | 0 | 29 | 29 |
| Budgets' surveys | 0 | 20 | 20 |
| Writes to sockets | 927 | 2,055 | 564 |
| Cores | 1.00 | 1.26 | 0.38 |

That is with `--reads 0`, which leaves only the benchmark's probes. The untraced 180 ns were their confirmations, which are a matter of how reads are confirmed and not of the logs.

**Marks and lives** send no message of their own in a calm, and make no system call. Writing marks is 0.36% of the loaded profile and 1.0% of the idle one, and the recovery stage about 0.2%.
49e901c7 sends the same kinds of message, and its acknowledgements and receipts are as long. Side by side it took 1.19 cores against 1.18, and 2,357 writes to sockets a second against 2,311.
That is one pair. In two more the machine's disk was saturated, and neither cluster kept up.

**The budgets' second decoding** is 1.5% of the loaded profile: 0.6 to decode, and 0.9 for the survey's hashes. The first decoding is in a gateway, often on another node or in the other region, so there is nothing to share.
Reading the columns in place would save under half of the 0.6. It was left.

## Reusing segments

`go run journal/wal-trial/sync/main.go DIR` gives the µs of CPU for a write and its sync, in three rounds:

| | appended | padded to a page | over an old file | that, with `O_DIRECT` |
|---|---|---|---|---|
| 800 bytes, in a tight loop | 172, 247, 181 | 160, 151, 180 | 122, 136, 159 | 184, 177, 140 |
| 20 KB | 207, 255, 258 | 339, 244, 277 | 144, 121, 172 | 105, 90, 183 |
| 135 KB | 352, 457, 362 | 423, 433, 371 | 209, 236, 218 | 362, 287, 269 |
| 800 bytes, 5 ms apart; about 115 of each is the sleep | 566, 586, 349 | 641, 480, 325 | 591, 332, 335 | 655, 402, 344 |
| 20 KB | 416, 434, 447 | 390, 466, 423 | 336, 437, 359 | 464, 500, 342 |
| 135 KB | 447, 474, 459 | 454, 492, 487 | 302, 396, 477 | 419, 414, 493 |

**The tight loop flattered it**, as it had in [earlier trials](wake-ups.md). There a file's time seldom changes between two writes. At a log's pace it always does, and on this file system `fdatasync` then writes the inode anyway:
`sync_inode_metadata` is 1.4% of a node's profile both before and after. A file system with a journal should skip that, and gain more. That has not been measured.

`O_DIRECT` was no better, and replicas that catch up would lose the page cache. Writing zeros ahead, or over the old file, needs no change of format, but doubles what the disk must take in a drain.

So a file is renamed and overwritten, and these keep its old bytes from mattering:

- **Checksums start from a salt**, which differs for each segment. The segment's number alone would do against accidents, but senders choose an entry's bytes, and could spell a record for a later segment. So the salt has part of the log's secret.
- **The head has the segment's number**, or a crash just after the rename would leave a whole old segment under a new name.
- **The search after damage derives the salt** if the head is unreadable or old. A salt that was only in the head would be lost with it.
- **No file with a second name is reused**: a history that was set aside, or someone's `cp -al`.
- **An emptied log reuses nothing.** There a long file that can't be read counts as lost entries.

An append that is torn leaves a short file. An overwrite may leave a hole, and a sound state record after it. The replica then takes that record's commit hint as its floor, and waits for those entries, which a majority has. That costs no more than a warning.

Both models of a power cut had assumed that files only grow. The simulator's now puts back any stretch of an unsynced overwrite, and that of `chaos` any end of one. In 300 seeds 157,000 files were reused and 73 overwrites torn.
`chaos` never fills a segment of 8 MiB, so it was also run on a build with 32 KiB and a `TrimSlack` of 2 s.

**The new test of damage found an older fault.** If the damage began just after a change of term, the search gave the commit index that it found the term before. That floor compared as lower than the log's last entry, and was dropped.

## Each change by itself

Scale 0.15 after 45 s of settling, old and new side by side:

| | before | after |
|---|---|---|
| Events per CPU-second, thousands; the first pair on a saturated disk | 158, 197, 205 | 160, 206, 212 |
| Share of the profile, in the other two pairs: measuring the disk | 0.78, 0.83% | 0.23, 0.25% |
| The rest of a flush | 7.7, 8.8% | 8.0, 8.0% |
| Deleting segments | 0.52, 0.50% | 0 |
| System calls a second | 23,900, 20,900 | 19,900, 19,500 |

Idle, five clusters side by side, each with its etcd. Each of the last two rows is on top of the third.

| | thousandths of a core | system calls a second | kept? |
|---|---|---|---|
| Before | 373, 402, 349 | 11,600 | |
| Writes padded to a page | 370, 396, 330 | 11,300 | Yes; it also spares a read when a reused page is not cached |
| and the cores not measured, memory measured once a second, timers on the beat | 346, 368, 309 | 9,500 | Yes. The two measurements had each been 2.6% of the profile |
| The mesh's writer yields once, to gather other shards' messages | 337, 353, 321 | 9,400 | No: 12% fewer writes and no clear gain, and under load a heartbeat would go to the back of the queue |
| Time closed every 200 ms | 313, 315, 262 | 8,400 | No: 13%, but by arithmetic a follower would see the twin's watermark up to 750 ms late |

## What was not built

**One sync for a node's shards.** Syncs are 5.4% of the loaded profile and 9% of the idle one. A shared journal could save three quarters of that only if the four shards wrote at the same moment, and it would write each byte twice, which is 3 to 4%.

**One message for them.** Four shards have three leaders in a region of three, so two nodes seldom have two appends for each other. The yield above found that much. With all leaders on one node it would be more, and that node would do all the ingesting.

**One tick.** The timers already fire together, and share their wake-up.

The idle profile is flat: syncs 12%, the mesh 15%, Go's scheduler and monitor 19%, etcd 9%, the feed 7%, and nothing else above 3%. `--shards 1`, which bounds every kind of sharing, had taken 0.19.
So 0.15 needs an idle log to stop beating: to commit a lease on time, within which its leader closes time with no entry. A new leader would have to wait that out, and marks, lives and the twin's merging all assume an entry for each watermark. That needs a model first.
