# The first run of scripts/search

It ran for 30 minutes at 269851b8, on six cores of a machine whose load average was 25 to 60. It finished 32 jobs: 3 of fuzzing, 4 of 150 simulator seeds, 2 of `chaos`, 3 of the outside check, 2 of unit tests with fresh seeds, 6 under the race detector, 4 on starved cores, 5 live planted bugs and 3 scenarios of test/promises.

No job lost an event or gave a wrong answer. Three broke a promise of time:

| job | what it found | state |
|---|---|---|
| `test/outside/drive.py --seed 1970715943` | After a disk was put back, one multiplier was 2,537 ms behind | Not traced. Other work shared its cores, which is the guess |
| `chaos --seed 1749727090 --duration 3m --witness` | One stream's watermark was 2.03 s old in calm | Not traced, with the same guess |
| test/promises, `survivor_nearly_full` | No prices for 24.6 s while a survivor's disks were full | The known issue LOAD-4 |

The first two have no fixed case in the gate yet. They should be run again on a quiet machine.
