# GATE-402: A node takes a peer's word that forwarded events name no product

**Fixed.** Found by `FuzzRelay`, after 112 s of a run that was nine times as long as CI's.

**How it shows.** A forwarded part with no numbering could bring the log an event of an undeclared product. No node sends one, so it takes a garbled message, but CI could fail by chance.

**Cause.** The relay checked events against every possible product, and checked the names only if the part had a numbering.

**Fix.** Without a numbering, no product or signal passes. It costs nothing.

**Test.** The input is among `FuzzRelay`'s seeds.
