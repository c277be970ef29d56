# REC-37: A multiplier pauses for over 5 s as dozens of nodes join

Still open. It was listed in a review of the recorded limits, at 263c8dce. It is [STATE-48](STATE-48-dozens-of-nodes-at-once.md), which says how it was found, what was tried and which test is marked.
