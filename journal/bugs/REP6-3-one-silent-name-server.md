# REP6-3: One silent name server cut a node off

**Fixed.** With the first of two name servers silent, a third to a half of sends failed after one node restarted. A trial of everyday operations found it.

**Cause.** A dial had about a second, lookup included, and the resolver turns to its second server after five.

**Fix.** Lookups run in the background, outside a dial's limit. The embedded etcd, the Go client and the commands look names up in the same way. [One dialer](../one-dialer.md) has the options and the numbers.

**Tests.** `TestAFirstLookupOutlastsItsDial`, `TestACommandAwaitsASlowFirstLookup` and `TestEtcdsMembersFindEachOtherWithoutANameServer`.
