# The connectors' scripts at 1002dda9

Each script that showed a bug of the connectors in 263c8dce was run with its control, three at a time on three cores. CONN-115, a race, was run five times, and held each time, as did its control.
USER-117's control is outdated, and [a test replaces it](../bugs/USER-117-token-prefix.md).

The scripts of CONN-501 to 507, OP-501 to 503, GATE-501 and GATE-502 held once each, shortly before that commit. Their controls were not run again.

`TestKafkaConnectorsCountOnceThroughRandomStopsAndLosses` passed with 14 seeds. Before that it had found that a source which is stopped just after its topic is made again tried to commit for 20 s, and then failed. It now stops at once.

| bug | script | control |
|---|---|---|
| CONN-101 | holds | holds |
| CONN-102 | holds | holds |
| CONN-103 | holds | holds |
| CONN-104 | holds | holds |
| CONN-105 | holds | holds |
| CONN-106 | holds | holds |
| CONN-107 | holds | holds |
| CONN-108 | holds | holds |
| CONN-109 | holds | holds |
| CONN-110 | holds | holds |
| CONN-111 | holds | holds |
| CONN-112 | holds | holds |
| CONN-113 | holds | holds |
| CONN-114 | holds | holds |
| CONN-115 | holds | holds |
| CONN-116 | holds | holds |
| CONN-117 | holds | holds |
| CONN-118 | holds | holds |
| CONN-119 | holds | holds |
| CONN-120 | holds | holds |
| CONN-121 | holds | holds |
| CONN-122 | holds | holds |
| CONN-123 | holds | holds |
| EDGE-5 | holds | holds |
| LEAD-102 | holds | holds |
| PRICE-109 | holds | holds |
| REC-18 | holds | holds |
| REC-18b | holds | holds |
| REC-3 | holds | holds |
| REC-4 | holds | holds |
| REC-5 | holds | holds |
| USER-101 | holds | holds |
| USER-102 | holds | holds |
| USER-104 | holds | holds |
| USER-105 | holds | holds |
| USER-106 | holds | holds |
| USER-107 | holds | holds |
| USER-109 | holds | holds |
| USER-112 | holds | holds |
| USER-114 | holds | holds |
| USER-115 | holds | holds |
| USER-116 | holds | holds |
| USER-117 | holds | its set-up fails |
| USER-118 | holds | holds |
| USER-119 | holds | holds |
