# GATE-101: Two bad JSON requests make a node outgrow its memory

**Fixed.** Found at 263c8dce, by a test of the gateway on real processes.

**How it shows.** A send of 16 MiB with one long `kind` took a node from 60 to 930 MiB.

**Cause.** To name the bad field, `blame` copied, escaped and parsed the value again at each of three levels, and each of protojson's errors held it too. Three copies were charged.

**Fix.** `blame` walks parts of one copy, and refuses an overlong value before protojson sees it. That request now allocates 16 MiB to decode.
The same test showed that 1 MiB of empty list elements allocates 35 to 96 MiB, also in calls that take no permit. So a body other than a send's is charged 56 more copies of what it has beyond 64 KiB.

**Cost.** One client can have only two requests of 1 MiB at a node, other than sends. Of two bad fields, the first in the text is named, and no longer the first by name.

**Test.** `TestDecodingTheLargestRequestsTakesAboutWhatIsCharged` in internal/gateway/transport.
