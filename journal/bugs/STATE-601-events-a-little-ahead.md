# STATE-601: Events that were a little ahead were undercharged

**Found by** a check of the stores' shares on real processes.

**How it showed.** With `--max-ahead 10m`, repeats dated 45 s ahead held 60 to 69% of the windows, and a client that held 12% was refused.

**Cause.** PROM-203's fix scaled each charge by the event's wait over `--max-ahead`, which was 7% here. That adds up only after ten minutes, and the store was full in 20 s.

**Fix.** An early event pays in full. There are eight accounts, each of whose charges last half as long as the one's before, and it pays into the briefest that outlasts its wait.
An expiry for each charge would be exact, but the log would then hold a list of times for each client.

**Cost.** Seven more numbers in each charge in the log, a byte each if they are zero. A charge can last twice as long as its event waits, and lasts at least 1/128 of `--max-ahead`.

**Test.** "a little ahead" in `TestRepeatsAreChargedForWhatTheyTake`, where 6.1 MB were charged as 0.7.
