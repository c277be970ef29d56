/*
 * Handing over (internal/log/debt): an acknowledged event leaves the disks that were given up
 * only once a running log has it, and it never counts twice.
 *
 * There is one event. Each of FILES couriers has a copy, and offers it to one region's leader, unasked or on an
 * operator's order. Its sender may resend it to either region until it is too old. Offers and receipts
 * stay on the network, so they may come late, often or never. A leader may lose what it has not committed.
 *
 * Each of these takes one safeguard out, and must break an assertion:
 *   EARLY_RECEIPT  a receipt doesn't wait for the commit
 *   ANY_RECEIPT    files count as handed over though the event was left out
 *   ANY_AGE        a leader takes an old event by its table alone
 *   ANY_TIME       it goes by an outline that has lost the event's time
 *   NO_SEED        a rebuilt log starts with an empty outline
 *   BEHIND_TWIN    it takes an old event while a copy may be in the twin's backlog
 *   EARLY_FORGET   it forgets an old event before the twin has seen it
 *   UNASKED        it takes a log from before a restore with no order
 *   FEEDS_AGAIN    a range that had read the lost entry is given the event again
 */

#ifndef FILES
#define FILES 2
#endif

mtype = { TAKEN, LEFT_OUT };

typedef Log {
	bit proposed, own;	/* it has accepted the event: in flight, and committed */
	bit given;	/* that copy came from a disk */
	bit overdue;	/* and after the age limit */
	bit merged;	/* it has the twin's copy */
	bit seen;	/* it has merged all that the twin accepted before merging this log's copy */
	bit level;	/* it has merged all that the twin accepted within the age limit */
	bit known, outlined;	/* the identity is in the table, or in the outline */
	bit blind;	/* the outline has lost that time */
	byte count
}
Log logs[2];

typedef Courier { bit offered, ordered, settled; mtype receipt }
Courier couriers[FILES];

bit old;	/* the age limit has passed */
bit outdated;	/* the files are from before a restore */
bit resent, orders, rebuilt;
byte strayed = 1;	/* the count of a range of region 0 that had read the lost entry */

#define it logs[r]
#define twin logs[1 - r]

inline tally(fromDisk) {
	it.count++;
	assert(it.count == 1);
#ifdef FEEDS_AGAIN
	strayed = strayed + (r == 0);
#else
	strayed = strayed + (r == 0 && !fromDisk);
#endif
	assert(strayed == 1 || resent)
}

#ifdef EARLY_FORGET
#define mayForget true
#else
#define mayForget (!it.overdue || it.seen)
#endif

active [2] proctype leader() {
	byte r = _pid;
	do
	:: d_step { !old && !it.known -> it.proposed = 1; it.known = 1; resent = 1 }
	:: d_step { it.proposed -> it.proposed = 0; it.own = 1; tally(it.given) }
	:: d_step { it.proposed -> it.proposed = 0; it.known = 0; it.given = 0; it.overdue = 0 }

	/* The twin's copy is an echo only while the table has this log's. */
	:: d_step { twin.own && !it.merged && !it.proposed ->
		if
		:: it.known
		:: else -> tally(twin.given)
		fi;
		it.merged = 1; it.known = 1
	}
	:: d_step { old && (it.merged || twin.overdue || !twin.own && !twin.proposed) -> it.level = 1 }
	:: d_step { it.own && twin.merged && (it.merged || !twin.own) -> it.seen = 1 }

	:: d_step { it.level && it.known && (it.overdue || !it.proposed) && mayForget -> it.known = 0; it.outlined = 1 }
	:: d_step { it.level -> it.outlined = 0; it.blind = 1 }

	/* A drained log is refilled from its twin. */
	:: d_step { r == 1 && !rebuilt && !it.proposed && !twin.proposed && (twin.merged || !it.own) ->
		rebuilt = 1;
		it.own = 0; it.given = 0; it.overdue = 0; it.seen = 0; twin.merged = 0;
		it.merged = twin.own; it.count = twin.count; it.known = twin.known; it.level = old;
#ifdef NO_SEED
		it.outlined = 0; it.blind = 0
#else
		it.outlined = twin.outlined; it.blind = twin.blind
#endif
	}
	od
}

#define me couriers[_pid - 2]

#ifdef ANY_TIME
#define covered true
#else
#define covered (!it.blind)
#endif
#ifdef BEHIND_TWIN
#define caughtUp true
#else
#define caughtUp it.level
#endif
#ifdef ANY_AGE
#define judged(order) true
#else
#define judged(order) (!old || order && covered && caughtUp)
#endif
#ifdef UNASKED
#define wanted(order) true
#else
#define wanted(order) (!outdated || order)
#endif
#ifdef EARLY_RECEIPT
#define durable true
#else
#define durable (!it.proposed)
#endif
#ifdef ANY_RECEIPT
#define paid (me.receipt != 0)
#else
#define paid (me.receipt == TAKEN)
#endif

/* An offer that must wait for a commit is answered when it comes again. */
inline receive(order) {
	if
	:: wanted(order) && judged(order) ->
		if
		:: it.known || order && it.outlined
		:: else ->
			assert(!outdated || orders);
			it.proposed = 1; it.known = 1; it.given = 1; it.overdue = old
		fi;
		me.receipt = (durable -> TAKEN : me.receipt)
	:: else -> me.receipt = LEFT_OUT
	fi
}

active [FILES] proctype courier() {
	byte r = _pid % 2;
	do
	:: d_step { !me.settled -> me.offered = 1 }
	:: d_step { me.offered && !me.settled -> me.ordered = 1; orders = 1 }
	:: d_step { me.offered -> receive(false) }
	:: d_step { me.ordered -> receive(true) }
	/* Status no longer names the files, so anyone may delete them. */
	:: d_step { paid -> me.settled = 1; assert(it.count == 1) }
	od
}

active proctype restore() {
	d_step { !couriers[0].offered && !couriers[1].offered -> outdated = 1 }
}

active proctype clock() { old = 1 }
