# REC-36: An ordinary client is refused beside a greedy one

Still open. It was listed in a review of the recorded limits, at 263c8dce. It is [FLOOD-10](FLOOD-10-an-ordinary-client-is-refused.md), which says how it was found, what was tried and which test is marked.
