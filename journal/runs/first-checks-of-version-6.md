# First checks of version 6

A check by a reader who wrote none of the code, of the fixes made since 9e3ba8e0. It read the code behind each fix, and tried the likeliest other trigger. It then recorded clients while nodes failed under load.
It found two miscounts, two other faults and some smaller things. **One miscount is still open (CONN-2803).** No run with faults lost an event or counted one twice.

The runs with faults were of b5eb2a67, once each, on three cores of a busy machine. The finds' scripts were run again at 900f2c5b. The cluster version was still 5, so no run crossed from one version to another.

## What it found

| find | at 900f2c5b |
|---|---|
| Part of a file that has been sent counts again, with exit 0. After a file of 20,000 lines, 10 of 16 slices of 200 were taken. | **Open.** 4 of 16 were taken, and 20,800 counted |
| A file of 20 and the same with one more line, sent at once, count 41. | Not run again |
| `policy set --area A --max 4` raised the user's own rule for a product in A from 2 to 4, in silence. It took that rule for one that it had made. | Fixed; the script holds |
| With the identity `[rider, at]` and seconds written by `%.3f`, an upgraded Kafka source ran on and made dead letters of 9 records in 100. Version 5 counted all. | Fixed; the source exits |
| The witness took up a certificate that lacked its name. | Fixed; the script holds |
| Actors written as `1.234568e+14` passed, so several riders counted as one. | Has a unit test; not run again from outside |
| Under an identity, `0` and `-0.0`, `7` and `+7`, or `7.5` and `07.5` are two events. | Not run again |

## The promises

The numbers are those of [the guarantees](../../docs/guarantees.md). The scenarios are from [test/promises](../../test/promises/README.md).

| promise | verdict | evidence |
|---|---|---|
| 1. No acknowledged event is lost | Held | `ordinary_trouble_witness`, `dead_region`, `go_client`, and the outside check with a kill, a cut, a zone move and a region's kill (429,680 events, no violation) |
| 2. An event counts once | Held for the API and Kafka; **broken for overlapping files** | The same, both upgrades, and the give-up below |
| 3. Windows are exact | Held; rounded actors broke it, as above | `+windows` through both upgrades |
| 4. Reads say how fresh they are | Held | The outside check's oldest watermark in calm was 1.2 s. `clock_steps` held, though its judge excuses `partial` throughout |
| 5. One owner, and order | Held | All of those runs, and 228 snapshots in takeovers (SNAP-1) |
| 6. A cut stops neither region | Held | `rolling_restart+areas`, and the outside check |
| 7. Rescaling | Lightly checked; held | Only `go_client` |
| 8. Caps bind, and prices are on record | Held; `policy set` was wrong, as above | Caps came and went in most runs. The scripts of CONN-103 and USER-106 hold |
| 9. The witness | Held | `ordinary_trouble_witness+areas` |
| 10. Fair refusals, 12. A lost domain | Not checked | |
| 11. Nothing is wrong in silence | Held | NEW6-3's script, on two cores; `secured.py` |

`both_boot_ahead` was run too. It held.

## What else held

- **Upgrades from 9e3ba8e0 under load:** a node at a time, with a cut and a crash while the releases were mixed, and a region at a time. Batches were resent to both regions afterwards.
- **Programs of 9e3ba8e0:** `send`, `get`, `status`, `policy set`, `compare`, `history`, the Kafka source and the Python client work with new nodes. The new `send` works with old nodes. Sources of two topics were upgraded with their flags, rewound, and taken back.
- **Earlier programs:** `send` of versions 1 to 4 is refused and stores nothing, and their reads work. Sources of versions 3 and 4 exit with no dead letter.
- **Plain miscounts:** a grown file, two prefixes (also started together), a mirror, a compacted topic, rounded actors and version 4's fares each count rightly or stop.
- **Give-up of a living region**, for 200 s with `--max-age 20s` and copies sent to both, with and without crashes of the survivor. Nothing counted twice. 360 and 435 events lay in a declared gap after the rebuild, and `region take-back` restored all.
- **Files as people save them:** of 129 variants of a CSV and an NDJSON file, none was misread in silence.

## Changed tests

Every test that was changed or deleted up to 900f2c5b was read again. No load was lightened. These are less strict than at 9e3ba8e0:

- CI races 15 end-to-end tests, where it raced all but those on request. It no longer fuzzes, or races the log's simulated tests. It judges most planted chaos bugs from stored records. `scripts/search` has those checks.
- Two tests now wait up to 20 s for status's drastic advice, which is held back on purpose.
- `TestARegionOfVersion4KeepsItsReadingToo` and `TestAnAnnouncementYieldsToATopicThatIsRespelt` were deleted, though some code that they covered remains.
- The marked tests of REC-7, LOG-18, STATE-38, REC-15, PRICE-18 and REC-51 now assert a limit. OP-902's left CI.
- The test of a ballast that doesn't fit had been overwritten. It is back.

## Not checked

An upgrade across cluster versions, or with a Kafka connector running through it. Failing name servers, proxies, stalled log readers and the console. The sink beyond CONN-103, a restored Kafka, and the disks' use after a give-up. Floods, real power cuts, and the full load.
