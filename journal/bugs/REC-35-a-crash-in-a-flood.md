# REC-35: Acks and prices pause if a region crashes in a flood

Still open. It was listed in a review of the recorded limits, at 263c8dce. It is [FLOOD-8](FLOOD-8-a-crash-in-a-flood.md), which says how it was found, what was tried and which test is marked.
