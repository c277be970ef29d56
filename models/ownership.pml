/*
 * Who may publish one cell's multiplier (internal/ownership/lease and zone):
 * an epoch has one owner, and a read never returns a lower epoch than one that
 * returned before it began.
 *
 * Each region's log is a variable: restart.pml shows that it never goes back.
 * Any process may stop for any time between two steps, which covers pauses,
 * delays and cuts. A read, forwarded or not, returns the epoch that its node had
 * the right to at its last check of the fence, which falls between the read's
 * start and its return wherever it is paused. So reads are in order if rights
 * are, and the model checks each right as it arises.
 *
 * Each of these takes one safeguard out, and must break an assertion:
 *   NO_FENCE      a read doesn't check that the lease still runs
 *   FROM_GRANT    a holder counts its lease from the answer, not the question
 *   BLIND_EXPIRY  an expiry applies though a renewal was committed before it
 *   NO_DRAIN      a handover doesn't wait for the holder to stop
 *   NO_MUTE       a region that was down publishes without hearing its twin
 *   STALE_TABLE   any message of the twin's unmutes, however old
 *   NO_AFTER      a region that was down takes over without the term that the last takeover printed
 *   NO_PARITY     a takeover takes any term (with FALSE_DEATH)
 * FALSE_DEATH lets the operator be wrong. Then only "one owner" is promised.
 */

#ifndef NODES
#define NODES 2		/* one in the west, the rest in the east */
#endif
#ifndef GRANTS
#define GRANTS 2	/* publisher terms in each region */
#endif
#ifndef MOVES
#define MOVES 2		/* handovers and takeovers */
#endif
#ifndef OUTAGES
#define OUTAGES 2
#endif

#define EAST   1	/* a region is the parity of its terms */
#define WEST   0
#define NOBODY NODES
#define home(n)   (n == 0 -> WEST : EAST)
#define max(a, b) (a > b -> a : b)

/* A zone table is twice the region term, plus one while it is being released. */
#define termOf(table)     ((table) / 2)
#ifdef NO_PARITY
#define prices(r, table)  ((termOf(table) > 1 || r == EAST) && (table) % 2 == 0)
#else
#define prices(r, table)  (termOf(table) % 2 == r && (table) % 2 == 0)
#endif

typedef Region {
	byte table = 2;
	byte holder = NOBODY;
	byte publisher;	/* the last publisher term given out */
	bit stopped;	/* the holder has renewed, acknowledging the release */
	bit muted;
	bit down;
	bit waiting;	/* the leader has seen a renewal less than a lease ago */
	bit expiring;	/* it has proposed an expiry */
	byte news;	/* the twin's table, on its way here */
	bit fresh	/* which answers a question asked since the mute */
}
Region region[2];

mtype = { asked, answered };

typedef Node {
	byte table;
	byte term;	/* zero once its lease has run out, by its own clock */
	mtype renewal;
	bit recent;	/* it asked less than a lease ago */
	byte grantTable, grantTerm
}
Node node[NODES];

byte moves, outages;
byte printed;	/* by the last takeover */
byte used[2];	/* the region terms that each region has published under */
byte lastEpoch, lastOwner = NOBODY;
hidden byte i, seized;

#define me    _pid
#define mine  node[me]
#define ours  region[home(me)]

inline forgetRenewal(n) {
	node[n].renewal = 0; node[n].recent = 0; node[n].grantTable = 0; node[n].grantTerm = 0
}

/* The next process on n is another owner, and holds nothing of this one's. */
#define GONE (NOBODY + 1)
inline crash(n) {
	forgetRenewal(n);
	node[n].table = 0; node[n].term = 0;
	region[home(n)].holder = (region[home(n)].holder == n -> GONE : region[home(n)].holder);
	lastOwner = (lastOwner == n -> GONE : lastOwner)
}

inline commitRenewal() {
	if
	:: ours.holder == NOBODY && ours.publisher < GRANTS -> ours.holder = me; ours.publisher++
	:: else
	fi;
	if
	:: ours.holder == me ->
		ours.waiting = 1;
#ifndef BLIND_EXPIRY
		ours.expiring = 0;
#endif
		ours.stopped = ours.table % 2 && mine.table == ours.table;
		mine.grantTerm = (ours.muted -> 0 : ours.publisher);
		mine.grantTable = ours.table;
		mine.renewal = answered
	:: else -> forgetRenewal(me)
	fi
}

#define right(n) (node[n].term > 0 && prices(home(n), node[n].table) -> termOf(node[n].table) * (GRANTS + 1) + node[n].term : 0)

inline checkRights() {
	if
	:: right(me) ->
		assert(right(me) != lastEpoch || me == lastOwner);
#ifdef FALSE_DEATH
		/* Epochs may go back, but no region term is used by both regions. */
		used[home(me)] = used[home(me)] | 1 << termOf(mine.table);
		assert(!(used[EAST] & used[WEST]));
#else
		assert(right(me) >= lastEpoch);
		for (i : 0 .. NODES - 1) { assert(i == me || !right(i)) }
#endif
		if
		:: right(me) >= lastEpoch -> lastEpoch = right(me); lastOwner = me
		:: else
		fi
	:: else
	fi
}

inline vacate(r) {
	region[r].holder = NOBODY; region[r].stopped = 0; region[r].waiting = 0; region[r].expiring = 0
}

inline ask() {
	forgetRenewal(me); mine.renewal = asked; mine.recent = 1
}

inline takeGrant() {
#ifdef FROM_GRANT
	mine.recent = 1;
#endif
	mine.term = (mine.recent -> mine.grantTerm : 0);
	mine.table = (mine.term -> mine.grantTable : 0);
	checkRights();
	forgetRenewal(me)
}

/* The regions run the same code, so to save states only the east is slow and crashes. */
active proctype westNode() {
	do
	:: d_step { !ours.down -> ask(); commitRenewal(); takeGrant() }
	od
}

active [NODES - 1] proctype eastNode() {
	do
	:: d_step { !ours.down -> ask() }
	:: d_step { mine.renewal == asked -> commitRenewal() }
	:: d_step { mine.renewal == answered -> takeGrant() }
	:: d_step { ours.holder == me -> mine.term = 0; mine.table = 0; forgetRenewal(me); vacate(EAST) }
	:: d_step { crash(me) }
	od
}

/* A whole lease passes, on every clock. */
active proctype time() {
	do
	:: d_step {
		for (i : 0 .. NODES - 1) {
#ifndef NO_FENCE
			node[i].term = 0; node[i].table = 0;
#endif
			node[i].recent = 0
		}
		region[EAST].waiting = 0; region[WEST].waiting = 0 }
	od
}

#define side (_pid % 2)
#define here region[side]
#define twin region[1 - side]

inline raise(r, to) {
	if
	:: to > region[r].table -> region[r].table = to; region[r].stopped = 0
	:: else
	fi
}

#ifdef NO_DRAIN
#define drained true
#else
#define drained (here.holder == NOBODY || here.stopped)
#endif

#ifdef FALSE_DEATH
#define saidDead true
#else
#define saidDead twin.down
#endif

inline takeOver() {
	moves++;
	seized = termOf(here.table);
#ifndef NO_AFTER
	seized = (here.muted -> max(seized, printed) : seized);
#endif
	seized++;	/* the code's stride also clears the witness's takeovers, and other zones' terms */
#ifndef NO_PARITY
	seized = seized + (seized % 2 != side);
#endif
	raise(side, 2 * seized);
	printed = seized;
	here.muted = 0
}

active [2] proctype leader() {
	do
	:: d_step { !here.down && here.holder != NOBODY && !here.waiting ->
		if
		:: side == EAST -> here.expiring = 1
		:: else -> vacate(side)
		fi }
	:: d_step { !here.down && here.expiring -> vacate(side) }
#ifndef NO_PARITY
	:: d_step { !here.down && moves < MOVES && prices(side, here.table) -> moves++; raise(side, here.table + 1) }
#endif
	:: d_step { !here.down && here.table % 2 && drained -> raise(side, here.table + 1) }
	:: d_step { !here.down && moves < MOVES && saidDead -> takeOver() }
	:: d_step { !here.down -> twin.news = 2 * termOf(here.table); twin.fresh = twin.muted }
	:: d_step { !here.down && here.news ->
		raise(side, here.news);
#ifndef STALE_TABLE
		here.muted = here.muted && !here.fresh;
#else
		here.muted = 0;
#endif
		here.news = 0; here.fresh = 0 }
	:: d_step { !here.down && outages < OUTAGES ->
		outages++; here.down = 1; here.expiring = 0; here.muted = 0; here.fresh = 0;
		for (i : 0 .. NODES - 1) {
			if
			:: home(i) == side -> crash(i)
			:: else
			fi
		}
		skip }
	:: d_step { here.down ->
		here.down = 0; here.waiting = 1;
#ifndef NO_MUTE
		here.muted = 1
#endif
		}
	od
}
