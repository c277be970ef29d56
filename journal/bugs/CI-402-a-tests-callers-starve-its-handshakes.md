# CI-402: A test's callers starved the handshakes that they waited for

**Found by** a run of .ci/run, under -race. `TestASilentNodeHoldsFewCallsAndHearsThatTheyAreGivenUp` waited 20 s in vain for 256 connections. Its callers then reported after its end, which is a panic.

**Cause.** A pool makes one TLS handshake at a time, and the test's 768 callers each polled it every millisecond meanwhile. On one core under -race the connections rose steadily, with no failed dial, to 70 in 20 s. The product's `Prefer` doesn't poll: it goes over HTTP. A change to the probes in internal/route was suspected first, but the package doesn't import that.

**Fix.** The test starts its first 252 callers one at a time, and the other 516 compete for the last connections. It waits for its callers when it fails, too. The product is unchanged.

**Cost.** None to the product.

**Test.** On one core under -race the old test fails, and the new one passes in 8.6 s. It fails if the pool opens one connection too many (5 runs of 5), or if the server doesn't notice that a caller has gone.
