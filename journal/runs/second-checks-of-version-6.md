# Second checks of version 6

A check by a reader who wrote none of the code. It is under way.
