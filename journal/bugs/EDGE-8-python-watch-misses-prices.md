# EDGE-8: The Python `watch` missed prices in a healthy cluster

**Fixed.** Found at 03d6772.

**How it showed.** About one in 70 of the publications that followed 10 s of quiet never reached a watcher.

**Cause.** Over REST a quiet stream carried no byte, and looked like a frozen node. The client closed it after 10 s, and opened another 50 to 250 ms later.

**Fix.** The client sends `Twinsurge-Keep-Alive: true`, and the node then writes an empty line in each quiet second. Other clients get what they got before.
At first it wrote them whatever its state, which kept a watcher for good at a node that was cut off from its region. It now writes them only while it hears from every log (`TestThePythonWatchLeavesANodeThatIsCutOffFromItsRegion`).

**Cost.** A byte a second for each quiet watch. Nodes of an earlier release ignore the header, so the fix needs them upgraded. While a log stands still, a quiet watch is reopened as it was before.

**Shown by** `TestThePythonWatchMissesNoPriceInAQuietZone`. While it was marked it allowed 0.3 s of silence, which is less than a sound node keeps. It now allows 4 s, makes the gap a second, and spreads its watchers over both.
