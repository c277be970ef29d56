# OP-109: A late copy of a change of settings undoes a later one (also PRICE-112)

- **Found by** the checks of operators' tools and of prices, each by itself.
- **Showed as** a price history that went back from 1 h to 5 s as a paused node woke, and dropped every publication.
- **Cause.** A request that changed nothing was not remembered, and no request said which settings it had seen.
- **Fix.** The clients send `if_version` and `expires_ms`. The version is compared for each setting or zone, so that an unrelated change refuses nothing. A request with no version has its ID stored in both regions even if it changes nothing, under a version of the catalog that the API doesn't count. It may not shorten a history, since a copy that no log has seen can't be told from a new request.
- **Cost.** A change by a client takes one or two reads more. A plain call that shortens a history needs `if_version`, and one that changes nothing needs both regions. The catalog has two new fields, and up to 1,024 IDs.
- **Test.** `TestALateCopyOfAChangeOfSettingsDoesNothing`. The control of PRICE-112's script shortens the history with only a `request_id`, and needs an `if_version` now.
