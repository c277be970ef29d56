# LOG-1102: A handover drops a file's claims

**Fixed.** Found by the check of the operator's tools on real processes, at 503877a2.

**How it showed.** Abandoned nodes handed back a file's events. The file was sent again under a changed mapping, was not refused, and 20 rows counted 40.

**Cause.** The leader passed over the reservations in a handover. A tail keeps them.

**Fix.** It stores them, by the path that stores a sender's.

**Cost.** None.

**Test.** `TestAHandoverBringsBackReservations`. It was seen to fail without the fix.
