# EDGE-6: The Go client retries a source that is not UTF-8 for ever

**Open.** Found at 03d6772.

**How it shows.** One source has raw bytes, such as a name that was cut in the middle of a letter. Beside it, 195 of 1,280 sound sends to a healthy cluster got no ack in 20 s.

**Cause.** `Batch.check` looks only at the length. The request then can't be marshalled, which the client takes for a silent node.

**Tried.** Nothing yet.

**To try.** Refuse it in `Batch.check`, as the gateway does.

**Shown by** `TestASourceThatIsNotUTF8IsRefused` in client.
