# OUT6-3: In a cut, `export --windows` took minutes to fail

**Fixed. Found by** [the second check of version 6](../runs/second-checks-of-version-6.md), with `listings` in test/promises.

Each range waited 2 s for the other region, for each product and end, four at a time. One end of two products took 142 s, so `--from 10m` would have taken 25 minutes. Now the first wait that fails is the last.

**Test.** `TestAnAreasWindowsAreThoseOfItsCells`.
