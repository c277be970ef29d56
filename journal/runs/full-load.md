# The full load, on separate machines

2M events a second over 3M cells, with full windows and 100,000 cells read a second. Each region is four virtual machines of 4 cores and 16 GiB, 80 ms from the other;
two more machines send. [performance.md](one-machine.md) has the one-machine figures, and [results/full-load](results/full-load) each run's report.
The later runs of [version 4](#version-4-on-one-machine) are at the end.

**Every recount was right, and the load needs 6.7 of the 32 cores. The failures held their gates. The steady run missed its gates for reads and acks**, in 7 of its 181 intervals.
The machines share their hosts, and in each of those 7 the host had taken a third or more of a sender's time.

| condition, and commit | gate | measured | |
|---|---|---|---|
| Steady, 30 minutes, b62ff96 | fresh p99 < 500 ms; price < 2 s; no watermark 2 s old | 464 ms; 1.39 s; 0.36 s | held |
| | single read p99 < 20 ms | 191 ms; 42 and 20 to 23 in six other intervals, and 12.2 in the median one | **missed** |
| | ack and 300-cell read p99 < 100 ms | 166 and 262 ms, in the same 10 s as the 191 | **missed** |
| | memory and disk level off | −1.6% and +3.1%, from the third quarter to the fourth | held |
| A node killed, 51e2a40 | fresh p99 < 2 s; multiplier back in 3 s | 0.61 s; 1.92 s | held |
| A node frozen, 51e2a40 | the same | 0.90 s; 2.01 s | held |
| A region restarts, 51e2a40 | nothing lost; full windows in 60 s | nothing lost; 29 s | held |
| `long-cut`, 1.2 billion events, 51e2a40 | drained in 5 minutes; the goal is 1 | 272 s | held; **goal missed** |
| | acks, reads and freshness keep the steady gate | ack 80, single read 15.3, 300 cells 40, fresh 362 ms | held |
| `concert`, 8e850c3 | pause < 1 s (the promise: 5 s) | 0.21 s | held |
| | other cells keep the steady gate | ack 74, single read 16, 300 cells 34, fresh 480 ms | held |
| `paused-owner`, at 6.7 times what was taken, 43e9c38 | epochs in order; memory bounded; steady again in 30 s | no violation; +13% at its peak; 10 s | held |
| | a checkpoint every 15 s | the oldest was 14.1 s | held |
| Memory for each event and copy | 12 bytes | 5.7 | held |
| Between regions, for each event | 16 bytes | 10.2 | held |

Times are the p99 of the worst 10 s, and each row is the latest run of its kind. **None is of the last commit**, 16a0b70; the commits between changed how leases pass and ranges load, and [the fault checks](faults.md#runs) cover those.
The machines' traffic goes through a tunnel that takes about a quarter of a core on each, which is not counted as the servers'.
Each region's senders and readers share one client, and so share requests. The machines were the quietest 20 of 30, by 45 s of idle probing. That didn't last.

## Steady

![Thirty minutes at the full load](results/full-load/steady.svg)

The nodes used 6.67 cores: 300,000 events per CPU-second, reads included. 5.4 billion events were recounted. The run before, on all but one of the same machines, used 5.52, and earlier ones 5.19 and 6.28; the differences were not traced.

**The tail follows the senders' machines.** Beside the load, each sender timed a bare UDP echo from its region's servers, and every machine logged the time that its host took (`echo_p99_ms` and `most_stolen_percent`, added to the report).
In all 7 intervals that missed, a sender had lost 32 to 45%, and the echo took 15 to 31 ms. The run before missed in 9 intervals before it lost a machine, each time with a sender at 29% or more.
[A standby answers](../deputy.md) for a server that stalls briefly, but nothing can help a read that is begun late. On [one quiet machine](one-machine.md#the-fewest-cores) the gate held,
as it did through the 15 minutes of the long cut and of a concert here. **It has never held for 30 minutes on separate machines**, nor been tried on any that have their cores to themselves.

Disk grows until the checkpoints hold 30 minutes, to 41 GiB over all eight nodes, and ends at 34. Memory ends at 45 GiB.

## The long cut

![A ten-minute cut and its drain](results/full-load/long-cut.svg)

The backlog merges at 3.3 times real time and doubles the CPU. It used to go at 3.9 and end in 208 s, but [reads then stood in line on the slower machines](../read-tail.md), for up to 300 ms.
The cut was a loss of every packet, and began with full windows. Disk peaks at 114 GiB, because neither log can be trimmed until all of the other is merged.

## The other failures

- **`concert`** went from three nodes a region to four, and then lost the concert's own node. [Moves give way to live work](../giving-way.md), so they are slow:
  the adds had not ended after 220 s, when the removal began, and that took 161 s.
- **The kill and the freeze** ran on seven machines, as the east had lost one for good, so the kill left it two.
- **A machine that is lost for good** is replaced after a minute, and that copying doesn't give way. For half a minute of it, acks had a p99 of up to 1.1 s, and freshness 1.4 s.
- **While a region is down**, its senders go to the other. That took their events, in bursts, with acks of up to 4.3 s.
- The restart in the table was a kill of every node with the page cache dropped, but no unsynced writes, so it shows only the time. [Other runs](faults.md#runs) dropped them.

## Every run, in order

| run | commit | result |
|---|---|---|
| steady 1 | 8972978 | ack 117, read 60, 300 cells 105, fresh 490 ms; 318,000 events per CPU-second |
| kill 1 | 8972978 | fresh 2.39 s |
| long cut 1 | 8972978 | drained in 200 s (its report says 107, from a bug in the measure); reads failed |
| power 1, 2, 3 | 8972978, 8f48d18, 9233f05 | every node ready after over 70 s; every range served after 121 s and 96 s. Run 3 was not recounted. Run 2 also cut one node's power. |
| freeze 1 | 9233f05 | fresh 1.84 s |
| power 4, concert 1, freeze 2, paused-owner 1, long cut 2 | cca8780 | 53 s; a pause of 1.01 s; fresh 1.28 s; overloaded 2.97 times; drained in 210 s, with ack 211, read 250 and fresh 883 ms |
| kill 2 | cca8780 | 1.03 s at the kill, but spoilt by a fill that overran (6.3 s before it) |
| steady 2 | 1c59938 | ack 137, read 115, 300 cells 119, fresh 464 ms; 335,000 events per CPU-second |
| kill 3, concert 2 | e709a38 | fresh 1.86 s; a pause of 1.12 s |
| concert 3 | dd1f39b | a pause of 1.72 s |
| concert 4, 5 | 575bd42, and a draft of 49420cb | pauses of 1.02 and 0.36 s, with 2 minutes in the windows; acks of 111 and 126 ms |
| concert 6, kill 4, freeze 3, paused-owner 2 | 50b4754 | a pause of 0.31 s and single reads of 37 ms; fresh 0.59 and 1.05 s; steady again in all but single reads |
| steady 3, long cut 3 | 722cbb2 | ack 113, read 53, fresh 490 ms; drained in 213 s, with ack 165, read 264 and fresh 826 ms |
| concert 7, 8 | 59cfc71 | spoilt by a fill that overran by 35 s; then a removal in the east and an add in the west, with a pause of 0.30 s and single reads of 35 ms |
| power 5 | 59cfc71 | every range served after 54 s |
| steady 4, kill 5, freeze 4, paused-owner 3, long cut 4, concert 9 | 28084a4 | ack 55, read 21.9, 300 cells 72 ms; fresh 0.91 and 0.64 s; a checkpoint 15.3 s old; drained in 208 s, with read 49 and 300 cells 141 ms; a pause of 0.31 s and read 24.7 ms. A concert before the last was given up, as its nodes had not been added. |
| concert 10 | 852d76a | a pause of 0.31 s; only single reads missed, with 30 ms |
| long cut 5 | f0327b8 | drained in 274 s, with read 37 and ack 100.3 ms. The planner moved ranges during the drain, which it no longer does in a small region. |
| steady 5, kill 6, freeze 5, paused-owner 4, long cut 6, concert 11 | 43e9c38 | ack 90, read 35 and fresh 454 ms; fresh 0.78 and 0.62 s; as above; drained in 271 s, with read 22.9 ms; a pause of 0.31 s, with read 35 and ack 110 ms |
| several, of which no report was kept | 3c5ceec to 2488cae | Their machines were lost with the records. One concert's final reads [never ended](../bugs.md#gateway-and-client). |
| long cut 7 | 51e2a40 | as above. A concert after it was given up at 2 minutes: one server had lost half its time, and the west's single reads took 26 to 243 ms. |
| steady 6, power 6, kill 7, freeze 6 | 51e2a40 | A machine was taken away after 21 minutes. Until then read 162, ack 130 and 300 cells 168 ms; then as above. |
| concert 12 | 9992185 | The steady gate held for 15 minutes, but a multiplier [paused for 2.2 s](../laggards.md), and the removal [never ended](../giving-way.md#a-load-that-outlasts-the-log). |
| steady 7; concert 13 | b62ff96; 8e850c3 | as above |

Two earlier starts were given up: [the client opened a connection for each slow read](../bugs.md). Most fault runs followed each other on one cluster, so their windows were filled partly by
the runs before.

## To repeat it

    # on each of the eight servers
    twinsurge node --name $NAME --region $REGION --data-dir $DIR --insecure --advertise $HOST --expect 4 \
      --listen :7600 --peer-listen :7601 --etcd-listen :7602 --join $OWN_PEERS --twin $OTHER_PEERS
    # on a sender in the east (part 0) and one in the west (part 1); the fill takes about five minutes
    twinsurge bench --east $EAST --west $WEST --scale 1 --duration 1810s --seed 101 --start-at $T --part $I/2 --out part$I.gz
    twinsurge bench merge part*.gz --json > report.json
    scripts/plot report.json server_cores ack_p99_ms:100 read_p99_ms:20 fresh_p99_ms:500 rss_bytes disk_bytes > steady.svg

For a failure, add its `--scenario` and cause the fault yourself; see [bench.md](../../docs/reference/bench.md).

## Version 4, on one machine

The questions were what version 4 gains at the full load, and whether a passive standby holds the gate for a dead node there. The machine was a virtual EPYC of 32 cores that ran nothing else.
Each release ran its own benchmark and client. These are all the runs, in their order. **Every recount was right, and nothing was shed. No run had full windows**, whose fill alone takes over 8 minutes.

### Steady, with reads

    scripts/on-cores 8 /tmp/run --scale 1 --fill 1m --settle 20s --duration 30s

| commit | cores | thousand events per CPU-second | ack p99, ms | single read | 300 cells | fresh | price | memory, GiB | disk, GB | state, bytes an event | fill, million a second | missed gates |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 49e901c7 | 6.60 | 303 | 45.9 | **25.7** | 27.9 | 285 | 547 | 11.16 | 10.25 | 5.68 | 3.8 | single read |
| ea4957cd | 3.75 | 533 | 61.5 | 10.1 | 9.2 | 272 | 611 | 8.85 | 14.28 | 5.84 | 6.0 | none |
| 49e901c7 | 6.36 | 315 | 44.5 | **26.7** | 28.7 | 269 | 608 | 10.67 | 9.69 | 5.89 | 4.2 | single read |
| ea4957cd | 3.96 | 505 | 64.3 | 10.3 | 11.2 | 272 | 611 | 8.24 | 13.81 | 5.64 | 5.6 | none |
| 49e901c7 | 6.49 | 308 | 45.1 | **25.7** | 31.7 | 275 | 608 | 11.04 | 10.09 | 5.60 | 3.9 | single read |
| ea4957cd | 3.74 | 535 | 62.7 | 10.9 | 15.2 | 262 | 678 | 8.60 | 13.89 | 5.62 | 5.6 | none |

By the medians a CPU-second takes 1.73 times as many events, which still **misses** the target of 600,000. Acks are 18 ms slower, as expected without [the half beat](../wake-ups.md#the-half-beat). Disk is 4 GB larger, which was not traced.
The older release fills more slowly, so its windows held some 20 to 30 s more, which flatters the gain in memory. During version 4's first run of this and the next table, the CPUs waited 47 s in all for the host; in the others, 1 to 4 s.

### A node killed

    scripts/on-cores 12 /tmp/run --scale 1 --scenario kill-node --fill 10s --settle 30s --fault-at 15s --fault-for 10s --duration 40s

The kill comes 63 to 73 s into the run, after the 15 to 45 s in which standbys turn passive. That they had was not checked in status. The node is dead for 10 s in place of the default 30, to fit the time.

| commit | fresh p99, ms (2,000) | multiplier missing, ms (3,000) | ack p99 | single read | 300 cells | price | ready after, s | cores | memory, GiB | disk, GB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 49e901c7 | 426 | 2,176 | 384 | 781 | 19 | 1,920 | 6.9 | 7.73 | 9.57 | 8.68 |
| ea4957cd | 1,242 | 2,022 | 402 | 2,202 | 1,165 | 2,304 | 2.3 | 4.88 | 7.62 | 9.81 |
| 49e901c7 | 531 | 1,830 | 309 | 1,043 | 22 | 2,445 | 7.1 | 7.53 | 9.44 | 8.51 |
| ea4957cd | 1,216 | 1,971 | 73 | **failed** | 1,197 | 1,606 | 1.8 | 4.24 | 7.32 | 9.40 |
| 49e901c7 | 637 | 2,138 | 174 | 864 | 23 | 720 | 10.9 | 8.16 | 9.87 | 9.25 |
| ea4957cd | 1,920 | 2,432 | 512 | **failed** | 1,728 | 1,741 | 2.5 | 4.83 | 7.55 | 9.69 |

The gate held in all six, once by only 80 ms. **Reads, which this gate doesn't judge, got worse.** "Failed" means that over 1% of the single reads in the 10 s of the kill got no answer; the report doesn't say with what error, and it was not traced.
In the next 10 s, in which the node returned, version 4's single reads had a p99 of 26, 13 and 71 ms. A run with `--node-flag=--passive-standby-from=-1` would show how much is the passive standby's doing.

### A region killed, without reads

    scripts/on-cores 16 /tmp/run --scale 1 --reads 0 --scenario kill-region --fill 3m --settle 15s --fault-at 30s --fault-for 10s --duration 60s

Only 93602360 was run. The windows held five and a half to six minutes at the kill. Every gate held, but the target of 15 s is for full windows.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| Cores, in each 10 s before the kill | 3.91, 3.75, 3.43 | 3.29, 3.23, 3.05 | 3.25, 2.96, 3.07 |
| Thousand events per CPU-second in those (900: **missed**) | 512, 533, 583 | 608, 620, 656 | 615, 676, 652 |
| Memory before the kill; at its peak, GiB | 12.04; 12.20 | 11.84; 11.97 | 12.42; 12.65 |
| Disk at its peak; at the end, GB | 22.2; 19.9 | 21.4; 18.4 | 21.7; 19.0 |
| State at the end, bytes an event | 3.88 | 4.05 | 3.88 |
| `restart_s` | 8.8 | 6.8 | 7.5 |
| A multiplier missing, the 10 s of death included, s | 18.0 | 16.7 | 16.9 |
| Cores in the 10 s after the start; in the next | 14.2; 6.1 | 13.8; 5.2 | 13.4; 5.1 |
| Ack p99, ms | 92 | 83 | **432** |
| Fresh p99; oldest watermark, 10 to 20 s after the start, s | 4.0; 10.0 | 3.7; 10.0 | 3.5; 10.5 |
| Fill, million a second | 5.0 | 5.8 | 5.7 |

**Serving is not being level**: answers were still partial after `restart_s`, and the measurement ended 20 s after the start. Each run had sends refused as `overloaded`, first during its fill.
