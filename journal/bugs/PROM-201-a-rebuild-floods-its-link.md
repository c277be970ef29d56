# PROM-201: A rebuild floods its link with copies of each page

**Found** by a test of unchanged nodes. Over 10 Mbit/s, 24 MB of identities took 117 s and 129 MB.

**Cause.** A page of 4 MiB was sent again every 2 s, whatever was still queued. A tail's shipment was repeated at a fixed interval too.

**Fix.** Each repeat also waits for `timing.Crossing`, the time that its size takes at 128 KiB a second. A page for another leader of the twin goes at once. Fetches of digests wait likewise.

**Cost.** A full page that really is lost delays a rebuild by 34 s, not 2. Below 1 Mbit/s for each log, copies are still sent.

**Test.** `TestAPageOfIdentitiesIsNotSentAgainWhileItMayBeCrossing`.
