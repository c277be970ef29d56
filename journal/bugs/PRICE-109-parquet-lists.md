# PRICE-109: A backtest passed over a place in a Parquet list

**Found** by the check of the prices.

**How it showed.** The same records gave 5.0 from JSON and 1.2 from Parquet.

**Cause.** The check for lists compared a leaf's own names.

**Fix.** Any place within a list or a map is refused.

**Cost.** None.

**Test.** `TestAnAlternativeInAParquetListIsRefused`.
