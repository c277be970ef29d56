# ROW-17: a steady load was overloaded for 20 minutes

**Tried again at a small scale, and not reproduced.** Nothing was changed for it.

**How it showed.** A load of 0.3 on three cores [shed 91 million events](../runs/second-round.md), while other work had the machine's other cores. An overload that sustains itself was suspected.

**What was tried.** Six nodes shared one core, of which 20,000 events a second took 0.5 to 0.65. The machine's other cores were all busy.

    scripts/on-cores 1 DIR --scale 0.01 --fill 20s --settle 5s --duration 600s --steps 1,1,1,1,1,1,1,1,1,1,20,1,1,1,1,1,1,1,1,1

From the 40th second, four busy loops ran on that core for 60 s. Intake fell to between 2,600 and 9,500 events a second, logs changed leaders, and watermarks grew 14 s old.
When the loops ended it rose to 54,000 while the senders caught up, and about 30 s later acks took under 80 ms again. Nothing was shed, and the recount of 24 million events was right.

**What that leaves.** Eight earlier trials showed no such overload either, but for one whose host had become half as fast, which remains the likeliest cause. None ran above nine tenths of capacity, where any backlog takes long to go.
