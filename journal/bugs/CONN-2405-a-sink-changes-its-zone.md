# CONN-2405: A sink goes on under another `--zone`

**Fixed.** Found by a check of the clients and connectors at fd0a910b, on a real broker.

**How it showed.** The sink went on with no warning, and the former zone's last record stayed at 2.9 under a cap of 1.0.

**Cause.** `recall` passed over other zones' records, so it had no cursor for the nodes to refuse.

**Fix.** A sink refuses a topic that has a price of another zone.

**Cost.** Sinks of several zones can no longer share a topic. A shared topic can't be told from a changed flag: the bookmark names a zone, but such sinks overwrite each other's.

**Test.** `TestTheSinkGoesByItsTopic`.
