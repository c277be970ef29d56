# REC-60: Scripts had fewer seeds and longer waits

A search of the commits for changed numbers found it. This is a later reading, apart from the changes.

| script | verdict |
|---|---|
| strayed_test.go, moves_test.go, lost_ranges_test.go | **Put back** to 6, 3 and 2 seeds. So is the case "the taker loses power first", which went in the same commit. All pass |
| archive_test.go, 8 to 13 s | As strict. The history grew by 80 s and its grace by 40, and the 24 waits by those 120 |
| salvage_test.go, 90 to 110 s | As strict. The cut must outlast the age limit, which grew by 20 s |
| salvage_test.go, 10 to 70 tries | Set-up only. A refill now waits 30 s |
| operator_test.go, 5 to 11 s | No longer: both take 12.3 s. But the cut now comes before the region wakes, and a second takeover is gone. With the old steps the home region stops pricing, so they no longer reach two owners. `TestATakeoverIsNotRepeatedOnceTheTwinHasItsZonesBack` has a late order after the twin's |

**Cost.** None to the product: only its tests changed.
