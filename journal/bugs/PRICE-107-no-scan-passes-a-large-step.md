# PRICE-107: No scan gets past a large step, and pages outgrow gRPC

**How it showed.** A test on real nodes capped 140,000 prices of one range, and every node then refused that page as `overloaded`. A review found the same (REV-101), and pages of over 4 MiB (REV-105).

**Cause.** A cursor was a commit time, and pages were bounded only by count.

**Fix.** A page is in order of commit time, region and cell, and a cursor names the last cell of each region's step that it has begun. Pages of scans and of areas end at 3.5 MiB, by a bound on each record's size.
Two tests of the history kept only a cursor's times between pages. They now keep all of it, as clients do.

**Cost.** Each page of a large step reads its segment again. An area's `top`, a cell's listing and the listing of policies can still be over 4 MiB.

**Tests.** `TestAPageEndsWithinAStep` in internal/pricing/history, and pages_test.go in internal/gateway.
