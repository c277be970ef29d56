# PROM-9: A holder that woke within its lease published above a cap

The same as [PRICE-2](PRICE-2-price-above-an-unheard-cap.md), and fixed with it.
