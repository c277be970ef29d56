# OUT6-1: Six unrelated files used up a sender's room for identities

**Fixed. Found by** [the second check of version 6](../runs/second-checks-of-version-6.md), with `test/promises/check.py bin/twinsurge unrelated_files`.

**How it showed.** On nodes of 4 GiB, `send` took six files of 40,000 events, one for each minute. The seventh waited, as the address held 42 MiB of one log's identities. That log would refuse the address's other new sources too, until `--max-age` had passed. 9e3ba8e0 made no marks.

**Cause.** A file of up to 50,000 events left two marks for each, which is 7.5 MB for 40,000. Nothing bounded the sum over files.

**Fix.** All files share an allowance of 128,000 listed events, or about 24 MB (`trace/allowance.go`). A file takes at most half of what is left, and otherwise marks only its seconds, as a large file does. So no overlap is missed.

| option | why not |
|---|---|
| List at most 5,000 events of a file | The second of two unrelated files of 10,000, of one city and time, would always be refused |
| Go by the budget that status reports | A token for writing can't read it |

**Cost.** Once the allowance is spent, a file of the same kind, zone and seconds as an earlier one of over 250 events needs `--allow-repeats`. Files of up to 250 events are always listed, and still add up: about 60 KB each (computed).

**Test.** `TestManyFilesLeaveFewMarksAndAreStillFound`.
