# REP6-8: Malformed addresses were accepted

**Fixed.** A node started with `--advertise HOST:PORT`, a URL or a list, and gave the cluster an address that could never be dialled. A trial of everyday operations found it.

**Cause.** Only `--witness` and `--peer-listen` were checked.

**Fix.** Every flag that takes an address is checked at the start, and the error names the flag. [One dialer](../one-dialer.md) has the options and the numbers.

**Tests.** `TestMalformedAddressesAreRefusedByTheirFlag`.
