# ZONE-2: A zone may not follow a home that changes back

**Open.** No price is wrong, and `zone move` mends it. It was found by reading, and has been shown only on the tables.

**How it shows.** A zone stays in the region that is not its home, and status is healthy.

**Cause.** A log acts on a change of home once, if it owns the zone then. Afterwards it can't tell a zone that came by an earlier home from one that an operator moved.

- If the home changes back during the first handover, the taker records that before the zone arrives.
- If the home changes back to the founding one and the owner loses its disks, the rebuilt log sees no change of home at all.

**What was considered.** Sending every such zone home would undo operators' moves. A fix needs the reason for a handover to travel with its term, which is a change to the greetings.

**Test.** `TestAZoneFollowsAHomeThatChangesBack`.
