# REC-34: HTTP/1.1 readers that ignore `Retry-After` delay events

Still open. It was listed in a review of the recorded limits, at 263c8dce. It is [FLOOD-9](FLOOD-9-refusals-take-what-reads-had.md), which says how it was found, what was tried and which test is marked.
