# Shedding the work that causes the lag

**The problem.** On 96 machines the standard reads cut intake from 2M events a second to 36,000. A few nodes filled with reads, their ranges lagged, the worst range stopped every log,
and nothing refused a read for any of it. The node's window of requests in progress closed only at a delay of 40 ms, and counted a read of 300 cells like a write.

## The design

- **One signal:** how long a goroutine waits to run. Every hop of an ack waits that long, and it sees a quota, a neighbour and the collector alike. A range's lag only makes its target stricter.
- **Rates, not a window.** A pacer admits reads at a rate of estimated cost, which the signal steers. The same type paces writes, at twice the delay.
- **The Go client throttles itself** to 1.5 times what a node takes, and sends batches with deadlines newest first.
- **The log's throttle** goes by the lag of a quarter of the ranges for its ordinary rate, remembers the highest rate held, and divides one rate with the twin.

Gone: the window and its count of arrivals, the ban on deep debtors, the twin's handicap and fixed ration, and the throttle's special case for a short backlog.
