# OP-520: Just after an upgrade, a healthy status said that two releases refuse each other

**Fixed.** Found by a check of the operator's tools.

**Cause.** A refusal was listed for 10 s, whatever the peer had become.

**Fix.** It ends with any call or answer of that peer in this version, or once the twin's plan has it at this version.

**What is left.** Version 3 and earlier don't always give a name, so such a refusal can stay for its 10 s.

**Cost.** One atomic read for each call between nodes.

**Test.** `TestARefusalEndsWithThePeersUpgrade`.
