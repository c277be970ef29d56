# Upgrades to version 5

The data and backups of every earlier version opened whole, and no event counted twice. Two small bugs were found, and are open: [CONN-2451](../bugs/CONN-2451-a-rewound-topic-of-version-4-is-refused.md) and [CONN-2452](../bugs/CONN-2452-unchecked-copies-of-version-4-fail-send.md).

Each run began with six real nodes on three shared cores, and was made once. The new program was fd0a910b, and the data was on tmpfs, unless a row says otherwise. Only the two bugs' scripts are in the repository.

## By the changelog's steps

- **Load.** Up to 500 events a second over REST, some late and some repeated, and reads of six moving prices.
- **Kafka.** A source and a sink in each region, on one Apache Kafka broker. From version 4 on, a second topic had an identity with a time in it. In the runs of version 1, the connectors began at the upgrade.
- **Files.** The old `send` had sent one file, and was killed in the first third of up to three others, of 25,000 or 60,000 events. The new one finished them.
- **State.** From version 2 on, a cap and a policy. From version 4 on, also a signal and a product.

Both regions' totals and windows were compared with a recount three times: after the upgrade; after every batch and file was sent again, and Kafka rewound; and after a crash of every node.
No price went back or passed its cap. Both histories had each price that was read, but for version 1's, which stored none. Both sinks' topics had the history in order, and there were no dead letters.

In a run with a restore, the backup of step 1 was then restored, and everything was sent once more and recounted. Each batch from over 3 s before the backup had to be a duplicate.

| from | with | events | result |
|---|---|--:|---|
| c3c671e (v1) | A restore | 110,568 | Right |
| | The link cut throughout | 113,464 | Right |
| 03d6772 (v2) | A restore | 168,992 | Right |
| | The link cut, and SIGKILL for nodes and connectors; to dad2149b | 167,312 | Right |
| 49e901c7 (v3) | A restore | 167,808 | Right |
| | The link cut, and a witness; to dad2149b | 177,156 | Right |
| 263c8dce (v4) | Data on disk; to dad2149b | 196,740 | Right |
| | A restore | 195,028 before it | **All four Kafka sources exited after the restore** (CONN-2451). Right until then |
| | A restore, and the flag that their refusal names | 211,568 | Right |
| | A restore by 263c8dce, with its connectors and `send` | 204,520 | Right |
| | The link cut, and SIGKILL | 204,608 | Right |
| | A witness, SIGKILL, logs added before and after, and two nodes replaced | 244,220 | Right |
| 503877a2 (v5) | A restore | 257,028 | Right |

A region gave prices again 2.3 to 5.7 s after its last old node had exited.

Three earlier tries gave no verdict. Two timed out, the second on a disk that other work had saturated and the first probably so. In the third, the checker read a signal's total from the wrong field.

## Files of many shapes

The old `send` sent 100 records or the first 50, and the new one then sent all 100 to each region. The shapes included fares, skipped records, dead letters, gzip, no headings, replays, several events, and each kind of identity. Version 1 was not tried.

| from | cases | result |
|---|--:|---|
| 03d6772, 49e901c7 | 24 each | Each record counted once |
| 263c8dce | 53 | Each counted once. **In one case `send` exited with 1** (CONN-2452) |
| 49e901c7 and 263c8dce, with each program also sending to its own region half way | 24 and 53 | Each counted once |
| 503877a2 | 53 | 51 counted once. Both programs refused the two with `NULL` as an ID, as documented |

## Procedures in a row

Eight sequences ran under the REST load, six of them across an upgrade from 263c8dce, and one of those to dad2149b. They mixed added, removed and moved nodes, added logs, backups, restores, takeovers, `give-up`, `abandon`, lost regions and rolling restarts.
Among the steps were a backup just after nodes had joined, an upgrade just after a removal was ordered, all of a region's nodes replaced in a cut, and a return to version 4 with `--after`.

Every recount was right. Six sequences ran to their end, and their prices were checked too. Two stopped at a proper refusal: a removed node on its old disk, and a takeover without `--after` by a region that had not heard its twin since it was down.

## Not tried

TLS, a heavy load, separate machines, power cuts, and data older than `--max-age`.
