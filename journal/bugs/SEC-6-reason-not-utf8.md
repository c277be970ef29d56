# SEC-6: A cap whose reason is not UTF-8 killed a log's leader

The same as [PRICE-1](PRICE-1-reason-not-utf8.md), and fixed with it.
