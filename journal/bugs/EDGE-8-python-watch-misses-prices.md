# EDGE-8: The Python `watch` misses prices in a healthy cluster

**Open.** Found at 03d6772.

**How it shows.** A zone has been quiet for 10 s. The stream is closed, and opened again after 50 to 250 ms. What is published between is missed, and the caller can't tell.

**Cause.** The node's keep-alive writes no byte, so a quiet zone and a frozen node look alike.

**Tried.** Nothing yet.

**To try.** Open the next stream before closing a quiet one, or keep it and ask `/healthz` on another connection.

**Shown by** `TestThePythonWatchMissesNoPriceInAQuietZone` in test.
