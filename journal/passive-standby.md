# The passive standby

## The problem

Both replicas of a range counted every event, in each region. A build with one replica took a third less CPU, but nobody had killed one of its nodes.
The gates are that windows are fresh again within 2 s of a death, and multipliers within 3 s.

## The options

| a standby that | a takeover of a third of the full load | |
|---|--:|---|
| Is **active**: it counts | nothing | |
| Is **cold**: it has the publisher's checkpoint on its disk | 15 CPU-seconds | A load takes 21 ns for each event in the windows |
| Is **passive**: it keeps that checkpoint loaded, a piece at a time | under 2 | Up to 15 s of log, and the prices |

The standby is passive once its publisher's node is busy.
