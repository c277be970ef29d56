# CONN-508: send stored a half-written last line

**Found** by a review of `send`.

**How it showed.** Without `--source`, a row that was cut in its last field was stored.

**Cause.** The file was taken for whole.

**Fix.** It is refused if it ends without a newline while it is open for writing, which a Linux lease shows, or is seen to grow. A writer that has closed it, or one on another machine or of another user's file, doesn't show: the bytes are those of a sound file.

Standard input followed in CONN-608.

**Cost.** None.

**Test.** `TestSendStoresNoLineThatIsStillBeingWritten`.
