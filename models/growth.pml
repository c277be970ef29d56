/*
 * Adding a log (internal/log/recovery/growth.go): no range's watermark passes an event of a log that the range doesn't read.
 *
 * Each region has its log 0 and one added log, and every log has a clock of its own. A message stays on the network
 * until the next on its route replaces it, so it may come late, often or never. A range may stand at any entry
 * of log 0, so the assertion is about the highest watermarks that any entry without the count has given.
 * The east's log 0 may once go back to an earlier copy, and is then dormant until its twin admits it.
 *
 * Each of these takes one safeguard out, and must break the assertion:
 *   UNCOUNTED     the added log accepts events once it is open
 *   OWN_COUNT     it doesn't wait for the twin's log 0 to have the count
 *   ANY_TIME      it doesn't wait for its time to pass that of log 0
 *   UNRECORDED    a leader of log 0, perhaps a deposed one, passes the twin's count on without committing it
 *   NO_HANDBACK   a new life is admitted without taking the twin's count
 */

#ifndef TIMES
#define TIMES 3
#endif

typedef Log { byte closed, twinClosed; bit counts, twinCounts }
typedef Greeting { byte closed; bit counts }
typedef Region {
	Log log;
	Greeting greeting;	/* on the network, to the twin */
	bit dormant;
	byte deposedAt;		/* the last commit time of a former leader */
	byte countedBy;		/* as the added log has heard; zero if it hasn't */
	byte passed;		/* the highest watermark for this region, of a range in either that doesn't read the added log */
	byte accepted		/* the commit time of the added log's first event */
}
Region region[2];
Log backup;
bit lost;

#define here region[r]
#define twin region[1 - r]
#define higher(a, b) (a > b -> a : b)

/* The commit time stays, since a new life opens past every watermark of the last: see recovery/. */
inline copy(to, from) {
	to.twinClosed = from.twinClosed;
	to.counts = from.counts;
	to.twinCounts = from.twinCounts
}

inline commit() {
	here.log.closed++;
	if
	:: !here.log.counts ->
		here.passed = higher(here.passed, here.log.closed);
		twin.passed = higher(twin.passed, here.log.twinClosed)
	:: else
	fi
}

inline hear(heard) {
	here.log.twinCounts = here.log.twinCounts | heard;
	here.log.counts = here.log.counts | heard
}

#define runs (!here.dormant && here.log.closed < TIMES)
#if defined(UNCOUNTED)
#define counted true
#elif defined(OWN_COUNT)
#define counted here.log.counts
#else
#define counted (here.log.counts && here.log.twinCounts)
#endif

active [2] proctype logs() {
	bit r = _pid;
	byte time = 1;	/* of the added log */
	do
	:: d_step { runs -> commit() }
	:: d_step { runs -> here.log.counts = 1; commit() }
	:: d_step { runs -> hear(twin.greeting.counts); here.log.twinClosed = higher(here.log.twinClosed, twin.greeting.closed); commit() }
	:: d_step { !here.dormant -> here.greeting.closed = here.log.closed; here.greeting.counts = here.log.counts }

	:: d_step { here.countedBy == 0 && counted -> here.countedBy = here.log.closed }
#ifdef UNRECORDED
	:: d_step { here.deposedAt == 0 -> here.deposedAt = here.log.closed }
	:: d_step { here.countedBy == 0 && here.log.counts && twin.greeting.counts -> here.countedBy = here.deposedAt }
#endif
	:: d_step { here.accepted == 0 && time <= TIMES -> time++ }
#ifdef ANY_TIME
	:: d_step { here.accepted == 0 && here.countedBy != 0 -> here.accepted = time }
#else
	:: d_step { here.accepted == 0 && here.countedBy != 0 && time > here.countedBy -> here.accepted = time }
#endif
	:: assert(here.accepted == 0 || here.passed < here.accepted)

	:: d_step { r == 0 && !lost -> copy(backup, here.log) }
	:: d_step { r == 0 && !lost -> lost = 1; here.dormant = 1; copy(here.log, backup) }
	:: d_step { here.dormant ->
#ifndef NO_HANDBACK
		hear(twin.log.counts);
#endif
		here.dormant = 0
	}
	od
}
