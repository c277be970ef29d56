# REV-110: fastparquet's `INT96` times are refused

**Fixed.** Found by a review of the code at 263c8dce, which read the files of four writers.

**How it shows.** `backtest` fails with "cannot decode INT96". PyArrow and DuckDB read the file.

**Cause.** That writer pads each page with 8 bytes, and parquet-go refuses a page that is no multiple of 12. Its v0.34.3 does too.

**Fix.** trace/padded.go turns such a column's pages itself, with the library's codecs. The library lets no standard encoding be replaced, and no page be decoded from outside.

**Cost.** 70 lines. Other writers' files don't meet them.

**Test.** `TestFastparquetsInt96TimesAreRead` in internal/connector/trace, which was the marked test. It now has nulls, compression, and several pages and groups too.
