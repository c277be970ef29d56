# EDGE-7: Processes forked from one Python Client got each other's answers

**Fixed.** Found at 03d6772.

**How it showed.** In four forked workers, 567 of 1,200 answers were for another cell, and a worker got acks for events that were refused.

**Cause.** Each child used the inherited sockets. A forked Producer also had its parent's source and seq.

**Fix.** Connections and locks are kept for each process (`_process.py`), and a watch that finds itself in a child opens its own stream. grpcio doesn't survive a fork, so a child of a process that has loaded it uses HTTP.
A Producer takes a fresh name in a child. What was waiting at the fork keeps the parent's identities, so it counts once whichever process flushes it. One that was given its name raises.

**Cost.** A `getpid` for each event and call, and no streams in such a child.

**Found beside it.** With streams, a thread held a node's lock while it dialled, so threads waited for a frozen node one after another, and the test of a frozen region took 48 s or more.
They now dial side by side (`test_streams_let_threads_wait_for_a_frozen_node_side_by_side`).

**Shown by** `test_forked_processes_get_their_own_answers_and_identities`, which `TestPythonClient` and `TestPythonClientOnStreams` run.
