# GO-1: the collector frees what an array on the stack points to

**Fixed**, by avoiding the code that shows it. The fault is in Go 1.26.8's compiler, and has not been reported there.

**Symptom.** `region abandon` crashed with a fault in `NewAdminClient`, in one of two runs under the race detector on starved cores. In a run of CI it retried for five minutes
and no order reached a node; that output was not kept, so the same cause is likely and not proved. With `GOGC=1 GODEBUG=clobberfree=1` it crashed at once, also without the race detector.

**Cause.** The command used `cluster[region]` three times, where `cluster` is a `[2]Region` passed by value. The compiler computed that address once, and kept it in a temporary.
`go build -gcflags=-live` shows `cluster` dead after its last use by name, two calls before the last read through the temporary. As the array's address is never taken in the source,
it is no stack object, and the collector doesn't follow the pointer. The slice of URLs was freed while the user was asked for consent.

**Wrong guesses.** A time limit of 5 s on the call; a stale `waitingFor`; a wrong pointer mask on the closure.

**Fix.** `tools/arraycheck`, which `make lint` runs, lists every function that indexes a local array of pointers twice by one expression. It found nine, one of them in the comparison of the regions.
Only this one was seen to be miscompiled. Each now copies the element once, or goes through a pointer. The check doesn't cover tests or dependencies, nor two expressions that the compiler finds equal.
