# GATE-102: A slow watcher gets surges after a cap, and two mirrors go back from each other (also GATE-103)

**Fixed** in both libraries. Found at 263c8dce, by a test of the gateway on real processes.

**How it shows.** A watcher that took 30 ms over each price was handed surges up to 12 s after a cap of 1.0. One thread got version 22 of a cell from one mirror, and then 21 from another of the same client.

**Cause.** Age and order were judged when a price arrived, and not when it was handed over.

**Fix.** A watch reads again whatever has waited a second since its read, and marks a line `partial` whose watermark has aged. A mirror tells the client's other mirrors of a price before it returns it.

**Cost.** A slow watcher makes a read each second. A look-up takes the lock of each other mirror that holds its cell.

**Tests.** `TestASlowWatcherIsHandedNoReadThatHasAged` and `TestNoMirrorGoesBackFromAnotherOfItsClient` in client; `HandOverTest` in clients/python/test_order.py.
