# REP6-2: Swapped addresses never healed

**Fixed.** Nodes came back at each other's addresses, and DNS followed 8 s later. The region was not healthy a minute after that. A trial of everyday operations found it.

**Cause.** Only the mesh named the node that it wanted. Any other connection that was made while a name was stale was reused for as long as it was busy.

**Fix.** Calls name their node, any other refuses them, and the connection is closed. [One dialer](../one-dialer.md) has the options and the numbers.

**Tests.** `TestAConnectionToAnotherNodeIsNotKept`.
