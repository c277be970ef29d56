# Finding and mending damage in a log

[LOG-105](bugs/LOG-105-damage-unseen-until-it-is-needed.md) showed that three copies were three only until somebody read them.

## Finding it

Each replica reads one file at a time and then rests, for 4 MiB a second. A log at the full load grows faster than that, but is trimmed within a minute; what stays for long, a quiet log or a cut's backlog, is what gets read.
A pass now [leaves out a busy log's new segments](wasted-work.md#the-scrub).
The kernel is first told to drop the file's pages. Otherwise a quiet log, which is always cached, would pass until the reboot that needs it. The file is opened by name, so one that was deleted or replaced is found too.

## Mending it

| option | for | against |
|---|---|---|
| Stop the replica, and let `Open` and the leader refill it | No new message | A flip in the first of 2 GB refills all of it. With one node down, a flip stops the log, and no leader is left to mend anything. Two that find damage at once begin a new life, which in a cut is dormant |
| Write over the damaged record | Small | A write to part of an unreadable page fails, and a torn one damages its neighbours |
| **Replace the segment by a copy with the holes filled** | The replica goes on voting. One peer is enough | State records differ between replicas, so a damaged one becomes a filler. A later state always follows, or the disk is merely older |

A snapshot can't come from a peer, since replicas trim at different entries. At first the replica simply stopped, which [could stop them all](bugs/LOG-301-scrub-stops-replicas-together.md). It now writes the snapshot again from memory, and stops only as a last resort, beside sound peers.

## Entries beyond damage

Damage to stopped replicas can't be scrubbed. A log with holes, as in protocol-aware recovery, would have needed a Raft that knows of them. Instead `Open` still keeps a prefix, and the entries beyond are *remnants*.
Only one replica has to become whole, and the one with the longest prefix needs nothing but remnants: no snapshot, and nobody's live entries. An election's survey already says where the candidate's log ends, so the answers carry them.
A candidate takes one only after the entry that it followed. Its log is then a prefix of some leader's, which is all that the [restart rule](restart-rule.md) asks of a disk, so the models are unchanged.

The files used to be deleted at a leader's first entry. That lost events if the leader then met damage of its own. Each now goes once the log has passed its last remnant.

## What is left

- If the first entry of a term is damaged on one replica, and the entry before it on the only other, nothing proves that the two are neighbours. The log waits, and the files are kept.
- Damage in a stopped replica's last write still can't be told from a torn one.
- Two snapshots that are damaged in different places are not pooled.
