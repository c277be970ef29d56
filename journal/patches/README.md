# Work that is not ready

Apply each with `git am -3`. Each carries its own journal entry.

| patch | base | state |
|---|---|---|
| [window-layers](window-layers.patch) | a66ec692 | A new layout of the windows. An event takes 92 to 128 ns against 155 to 167, and a load 4 to 6 CPU-seconds against 10 to 13. It misses its targets of 70 ns and a tenth, its layers are not mapped, quiet ranges are 13% slower, some reads up to twice, and it takes 8% more disk. It passed brute force, the simulator's scripts, 300 seeds, the upgrade tests and 3 minutes of chaos before its last merge. Its changes to tests have had no second reading. |
