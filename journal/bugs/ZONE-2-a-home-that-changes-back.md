# ZONE-2: A zone may not follow a home that changes back

No price was wrong. It was found by reading, and has been shown only on the tables.

**How it shows.** A zone stays in the region that is not its home, and status is healthy.

**Cause.** A log acts on a change of home once, if it owns the zone then. Afterwards it can't tell a zone that came by an earlier home from one that an operator moved.

- If the home changes back during the first handover, the taker records that before the zone arrives.
- If the home changes back to the founding one and the owner loses its disks, the rebuilt log sees no change of home at all.

**Fix.** The catalog dates each zone's last change of home. A log hands a zone over for as long as that date is after the taker's *arrived* time, which the taker raises once it holds every such zone with none leaving.
Both logs store both times, and trade them in their greetings, so a rebuilt log learns them again. An operator's move comes after the arrival, and stays.

| instead | why not |
|---|---|
| Send every such zone home | It would undo operators' moves |
| Have the reason for a handover travel with its term | Every renewal, claim and witness would have to carry it |

**Tests.** `TestAZoneFollowsAHomeThatChangesBack` and `TestAnOperatorsMoveOutlastsTheDisksOfEitherRegion` in internal/ownership/lease.
