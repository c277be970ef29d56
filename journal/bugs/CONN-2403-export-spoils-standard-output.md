# CONN-2403: `export` spoilt a file on standard output

**Found** by a check of the connectors on real processes.

**How it showed.** `export /dev/stdout` into a pipe exited with 0, and the Parquet file didn't end with its magic bytes.

**Cause.** The summary went to standard output too.

**Fix.** It goes to standard error in that case. Sending it there always would break scripts that read it. It costs nothing.

**Test.** `TestAnExportsSummaryStaysOutOfItsFile`.
