# Plain clients: the beat at the gateway, and JSON without reflection

A write of 10 events over HTTP cost 460 µs more than through the Go client, and a multiplier of a map 25 µs. A bare Go server takes 87 µs for the first.

## Writes

Plain writes come at any moment, so each log committed as often as it may, 50 times a second, and each leader was woken by every gateway in turn.
`gateway/beat.go` holds them until the Go clients' beat. It replaces the queue that let forwarded writes leave every 20 ms, at no particular moment.

| a node has | a write waits | why |
|---|---|---|
| No other write | Not at all | There is nothing to share |
| Under 16 at once | For the next half beat | About what a forwarded write waited before. A sender that awaits each ack gets 40 a second, where it got 50 |
| 16, within the last 100 ms | For the next beat, or half beat once 3,000 events are held for one node | The saving. **It costs such a sender: 20 acks a second for each thread** |

The Go client's own requests have waited already, and are held only for 1 ms, if they must be forwarded.
At first only its `express` calls were known for such, so behind a proxy that refuses upgrades it waited for two beats. Now it says so in a header, which anyone may set.

The first version sent up to three overlapping writes at once, each in a call of its own, and held four or more for a whole beat.
That made more calls than before for a few senders, and slowed four threads that await their acks by 2.5 times.
