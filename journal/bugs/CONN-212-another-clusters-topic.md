# CONN-212: A sink on another cluster's topic dropped its prices

**Found** by a later check of the connectors.

**How it showed.** The topic stayed at 5.0.

**Cause.** Records didn't name their cluster.

**Fix.** They do, and such a topic is refused. Records of version 4 name none.

**Cost.** A header on each record.

**Test.** `TestTheSinkGoesByItsTopic`.
