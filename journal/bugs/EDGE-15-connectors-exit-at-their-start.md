# EDGE-15: The Kafka connectors exited if a broker or the cluster was not up as they started

**Fixed.** Found by the scenario `kafka` of [the check against the promises](../runs/promises.md).

**How it showed.** Two connectors were started while their broker was still starting. They exited, nothing started them again, and the topic lacked the rest.
With three brokers, a sink's start also met `OFFSET_NOT_AVAILABLE` just after an election, and a source that was started while its region was down exited after 10 s.

**Cause.** A running connector retries for ever, but each step of its start was tried once.

**Fix.** It repeats those steps, and logs what it waits for. It still exits on a verdict: a missing topic, an error that Kafka doesn't call retriable, a broker's certificate that it doesn't trust, or the cluster's refusal of its token.

**Cost.** A wrong address no longer ends the process. The log names the flags to check.

**Shown by** `TestTheConnectorsWaitForABrokerOrANodeThatIsNotListening`, and with real brokers by `TestThreeBrokersAndASecuredClusterThroughFaults`.
