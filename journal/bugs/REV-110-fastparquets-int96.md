# REV-110: fastparquet's `INT96` times are refused

**Open.** Found by a review of the code at 263c8dce, which read the files of four writers.

**How it shows.** `backtest` fails with "cannot decode INT96". PyArrow and DuckDB read the file.

**Cause.** That writer pads each page with 8 bytes, and parquet-go refuses a page that is no multiple of 12. No fix was tried.

**Test.** `TestFastparquetsInt96TimesAreRead` in internal/connector/trace.
