# CONN-2405: A sink goes on under another `--zone`

**Open.** Found by a check of the clients and connectors at fd0a910b, on a real broker. 263c8dce has it too.

**How it shows.** The guide says that a sink stops if its `--zone` is changed. It went on with no warning, and the former zone's last record stayed at 2.9 under a cap of 1.0. With the flag taken away, it stops.

**Cause.** `recall` in kafka/sink.go passes over other zones' records, so it has no cursor for the nodes to refuse. It is not fixed, and no fix has been tried.

**Why a refusal isn't simple.** With 263c8dce, sinks of several zones can share a topic. To refuse any record of another zone would stop them all at the upgrade. To refuse a topic that has only such records would stop a quiet zone's sink. The bookmark names a zone, but such sinks overwrite each other's.

**Test.** [Its script](../../test/openbugs/kafka/CONN-2405-a-sink-changes-its-zone).
