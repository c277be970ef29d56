# SEC-8: Answers that are not taken are not charged

**Fixed.** Found at 03d6772.

**How it shows.** With eight HTTP/2 connections and a window of zero, 4,366 requests for a list of caps of 270 KB grew a node by 1.9 GiB. 8,000 streams that were not read grew it by 0.9 GiB.

**Cause.** Such a request is charged 16 KiB whatever its answer, and the whole answer is kept while it waits. A stream keeps a batch of about 300 publications.

**Fix.** `serve` charges the answer of every method that has not charged for it itself, so a new route can't forget, and a large one is encoded under a permit if it goes by REST.
An operator's orders are left out. At first they were not, and a cap could be set and then answered `overloaded`.
A stream makes each message only as it is sent, and is charged for the publications that it has taken.

**Cost.** A client that holds its whole share of a node's memory for requests now has such calls refused, and its streams ended, as `overloaded`.

Request bodies that nobody reads are [SEC-4](SEC-4-unread-bodies.md).

**Tests.** `TestAnswersThatAreNotTakenAreCharged`, `TestAnOrderThatWasCarriedOutIsNotRefusedForItsAnswer` and `TestWhatAStreamHasTakenIsChargedUntilItIsSent` in internal/gateway.
