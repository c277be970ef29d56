# EDGE-6: The Go client retried a source that is not UTF-8 for ever

**Fixed.** Found at 03d6772.

**How it showed.** One source had raw bytes, such as a name that was cut in the middle of a letter. Beside it, 195 of 1,280 sound sends to a healthy cluster got no ack in 20 s.

**Cause.** `Batch.check` looked only at the length. The request then couldn't be marshalled, which the client took for a silent node.

**Fix.** `Batch.check` refuses it as `invalid`, as the gateway does. It costs nothing to speak of.

**Shown by** `TestASourceThatIsNotUTF8IsRefusedAtOnce` in client.
