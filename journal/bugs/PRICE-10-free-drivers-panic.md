# PRICE-10: A formula with `free_drivers` could panic its holder at a new term

The same as [STATE-6](STATE-6-free-drivers-panic.md), and fixed with it.
