# CONN-2802: Rounded IDs made 20 riders one

**Fixed.** Found by a review of what miscounts under default settings.

**How it showed.** A Python producer held IDs of 2⁶⁰ in floats. REST and a topic without a mapping took them, though `send` refused the same lines.

**Cause.** protojson takes any whole number, however it is written.

**Fix.** All decoders share one rule, in `platform/numeral`. Mappings and the Python client also refuse a 32-bit float of 2²⁴ or more. The fast JSON path takes only plain digits, so it is unchanged.

**What can't be seen.** A rounded number that is printed as plain digits, as JavaScript does, looks like any other ID.

**Test.** `TestASendWithARoundedActorIsRefused`, `TestARecordThatDoesNotFitIsNamedByField`, `TestARoundedNumberIsNobodysID`, and the bad events in clients/python/test_cluster.py.
