# JUDGE-19: A read lacks a duplicate that was acknowledged in its gap

Seed 12012708 fails as a short read at 6dc3156d. Neither the product nor the judge was changed, so it still does.

The west accepted an event, and the east then acknowledged it as a duplicate, at commit time 6.807 s. An override gave that entry up, and the east took over while the west was down.
One read of the east's lacked the event. Its watermark for the west was before the event, and it listed a gap from 6.290 s to 62.950 s, which holds the east's ack, as promise 1 says.

With that one ack left out, the seed passes every check. The judge excuses no ack that the twin's watermark had passed, which is probably why it refused this gap.
