# REV-125: A failed assertion in one log stops the whole node

**Open.** Found by a review of the code, which found no input that reaches one.

**Cause.** No actor recovers from a panic.

**Looked at, and not built.** To recover at the actor's edge, and fail only that replica. A log's history is shared with other goroutines, so a panic half way through a change could leave readers a broken copy, or a lock that is never freed.
A crash is the fault that every test covers. A fix must first close the history to readers, and drop the replica's timers and unfinished writes.

**Shown by** `TestOtherLogsOutliveAFailedAssertion`.
