# Hundredths, floors and labels

A trial as a pricing team found that a model's 1.37 was charged as 1.3, that no floor could reach a silent cell, and that `policy_version` could not label a fare: 3 of 27 surging cells still named the old policy six seconds after a switch, as their prices had not moved.

## Storing hundredths

Version 5 allows prices up to 1,000.0, which is 100,000 hundredths and doesn't fit in 16 bits. Its logs can't be rewritten, since replicas must hold the same entries.

| option | why not, or why |
|---|---|
| A tick for the whole cluster, fixed at its founding | No existing cluster could have it |
| A flag on each step, segment, receipt, notice and ring | Five flags. The history's writer stages rows before it knows whether any is fine |
| **A code for each value**: tenths if whole, else hundredths plus 16,384 | Chosen. Old data reads unchanged, and a cluster without ticks writes the same bytes. A fine price takes three bytes in place of one |

Only the last was built. A quote's numbers stay at 56 bytes, with its three earlier moves packed into one word. A ring's entry, which only smoothing has, grows from 24 to 40 bytes.

A stride is still rounded up to a tenth unless the tick is finer. Rounding to a hundredth would have changed every climb from 1.2, 1.3 to 1.13, 1.26.

## Old mirrors

A mirror of version 5 rounds the prices that its client reads beside it, so checking the stream's rows is too late. Each node checks its old streams against the caps and the policy every 25 ms. A holder needs at least 115 ms from hearing of a change to a price in force.
Over REST a stream's end has no reason, and the Python mirror answered until it had asked again. So the last update has an age of decades, which makes the mirror refuse at once.

This is a margin, not a proof. A mirror whose node hears late, as at the start of a cut, can give a rounded price until it goes stale or reopens its stream. Closing that would take either a 2 s delay of every such cap, or ending old mirrors for good in every cut.

## Floors

Working a floor out at each read needs no publication, but then areas, streams and the history would each need the same code, and a cap's steps would have nothing to go on from. So the holder visits the floor's cells whenever its terms change, and they publish like any other. That is why a policy's floors have a limit.

## Labels

- **A publication at each change of label** would cost one for every cell on Earth under a rule with no areas.
- **The label by the register's commit times** is wrong in a cut: each region prices by its own policy, and the later one wins only afterwards.
- **Chosen:** a step says which policy its region follows, for which zone terms. A read and `at_ms` both work the label out from that and the time. A cluster without labels writes no such step.

Rules go by the date of the publication that is being drafted, not by the log's time as a cap's end does. So a boundary on a quarter of a second gets its drop exactly then, and `backtest` agrees. For other boundaries an early drop was considered, and dropped: it would be a fall that the old arm doesn't explain. Reads wait for the next tick instead.

A read's `as_of_ms` can be its publication's date, which may be ahead of the log that the owner has read. A step could still change the policy before that time. So at its own date a publication has its own label.

## What went wrong

- `backtest` first woke at every slot while the policy had any floor. A test with a gap of five years and slots of 7 s took 357 s. It now sleeps until a floor can match: 0.3 s.
- The judges first let a price above an arm's `max` pass whenever two policies were possible. The planted bug took 58 seeds to catch, and takes 33 now that one of those policies must allow the price.

## Cost with no new field

Measured on three cores of a very busy machine, old and new in turn, so only a large change would show.

| | before | after |
|---|---|---|
| `bench --scale 0.01`, events per CPU second | 23,487; 23,432; 25,561 | 22,808; 25,538; 23,770 |
| Its bytes per event on the link | 25.75; 25.68; 25.73 | 25.79; 25.67; 25.67 |
| `backtest` of 1.5 million events under two policies, CPU seconds | 6.20; 6.29; 5.94 | 5.94; 6.46; 6.63 |

All 1,383,312 publications of that backtest were the same, with their inputs. One policy was the default, and the other had a target, smoothing and a deadband.

## A label at the heal

`chaos --seed 1 --duration 3m --passive --default-ranges` reported one `policy_broken` at 1cfab633, after passing at two earlier commits. Times are the last digits of Unix milliseconds.

- In a long cut the west took a policy with a switchback (version …7843, committed at 80421). The east took one with a `max` of 1.25 and no label (version …9148, at 81074), which wins.
- Through the cut, a cell of the west read 1.1 with the label "gentle", published at 83750, and a watermark of 41290. That is right.
- At the heal one read had `as_of_ms` 91578, the same publication and label, `partial`, and **a watermark of 83750**, which is past the winner's commit time. "Gentle" is the losing policy's arm for that time. The price obeyed both policies.

That watermark is the publication's own date, and only one line gives a read that: a price that is a whole stride toward its goal counts as right for its date (`publisher/reads.go`).
It did so under the new policy, before the step that records the change of policy was committed. The line now applies only once the holder has followed the latest policy.
**The fault was not repeated, and the fix has no test yet.** The publisher's tests, 20 simulator seeds with experiments, and both planted bugs in labels behave as before.
