# GATE-107: A call that is passed to the other region loses its malformed parameters

**Fixed.** Found at 263c8dce, by a test of the gateway on real processes.

**How it shows.** `/regions/west/v1/cells/C?product=xl;min_watermark_ms=N` was refused in west, and answered for the default product through east.

**Cause.** `httputil.ReverseProxy` removes the parameters that it can't parse.

**Fix.** The proxy copies the raw query. It costs nothing.

**Test.** `TestAPlainCallNamesItsClusterAndRegionAlsoThroughTheTwin` in test.
