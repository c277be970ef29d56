# JUDGE-15: The simulated operator doesn't set the total of logs again

Seed 511001624 ended at c499f8b3 with 40 batches unanswered, in a healthy cluster. Logs had been ordered after a backup, and the restore took the order back.
The batches were of sources that are spread over those logs. [The guide](../../docs/guides/sizing.md) says to set the total again, which the simulated operator never did.

The operator now does so once the storm has settled, and only if a restored backup had fewer logs than the senders use. Every batch must still be answered and counted once.

**Cost.** None to the product: only its tests changed.

The test is `TestSendersOfLogsThatARestoreTookBackAreAnsweredOnceTheTotalIsSetAgain`.
