/*
 * One cell's price on its way through both regions' logs (internal/pricing):
 * reads are in order, an (epoch, version) has one value, and every owner but
 * one that takes over goes on from the last publication.
 *
 * This takes from ownership.pml that a holder has stopped before its range or
 * its zone is given away, and that a region which was down is muted until it has
 * heard its twin. Grants, proposals, echoes, the feed and the link may each lag
 * by any amount, and a proposal may be lost or come any number of times.
 * A price stands for the publication that set it, so no two are equal.
 *
 * Each of these takes one safeguard out, and must break an assertion:
 *   ANY_TERM      the leader accepts a step of an earlier holder
 *   ANY_TABLE     or one made under an earlier zone table
 *   ANY_SEQ       or one that doesn't follow the last that it accepted
 *   UNCOMMITTED   a holder serves what it has only proposed
 *   EARLY_SERVE   a new holder doesn't read the log as far as its grant
 *   EARLY_CLAIM   nor does one whose region has gained the zone
 *   EARLY_ZONE    a handover overtakes the last price on the link
 *   REPLAY        the feed applies again a step that came as an echo
 *   BARE_CLAIM    a claim raises the board's term, and leaves its quote
 *   UNCLAIMED     a zone is served before its claim is committed
 *   LATE_QUOTES   a board takes a quote under a term below its own
 *   OWN_FLOOR     a board raises the version of unpublished cells by itself
 */

#ifndef STEPS
#define STEPS 3		/* proposals made */
#endif
#ifndef CHANGES
#define CHANGES 2	/* of a range's holder */
#endif
#ifndef MOVES
#define MOVES 2		/* handovers and takeovers */
#endif
#ifndef NODES
#define NODES 2		/* one in the west, the rest in the east */
#endif

#define EAST   1	/* a region is the parity of its zone terms */
#define WEST   0
#define home(n)   (n == 0 -> WEST : EAST)
#define holderOf(r) ((r) + region[r].holder)
#define max(a, b) (a > b -> a : b)

typedef Step {
	byte term, seq;
	byte zone;	/* the zone term, which stands for the digest too */
	bit claim;
	byte previous, price, version;
	byte stamp	/* its place in the log of the region that accepted it */
}
#define origin(s) (s.zone % 2)

typedef Region {
	byte zone = 1, zoneAt;	/* each "at" is a length of the log */
	bit holder;	/* which of its replicas */
	byte term = 1, termAt, seq;
	bit muted;
	byte merged;	/* how much of the twin's log */
	byte length;
	Step log[STEPS]
}
Region region[2];

typedef Node {
	byte term, termAt, zone, zoneAt;	/* from its last grant */
	byte read;	/* how much of its region's log */

	/* The board. */
	byte boardZone = 1, price, version;
	byte applied[2];	/* the last stamp from each region */
	byte seq	/* of its last step under this term */
}
Node node[NODES];

Step sent[2], none;	/* two proposals may be on their way */

byte steps, changes, moves;
byte inForce;	/* the last price that was committed */
byte seized;	/* the term of a takeover that nobody has claimed yet */
byte lastEpoch, lastVersion, lastPrice;
hidden byte i, t;

#define me   _pid
#define mine node[me]
#define ours region[home(me)]

inline copy(to, from) {
	to.term = from.term; to.seq = from.seq; to.zone = from.zone; to.claim = from.claim;
	to.previous = from.previous; to.price = from.price; to.version = from.version; to.stamp = from.stamp
}

#ifdef EARLY_SERVE
#define level true
#else
#define level (mine.read >= mine.termAt)
#endif
#ifdef EARLY_CLAIM
#define mayClaim true
#else
#define mayClaim (mine.read >= mine.zoneAt)
#endif
#ifdef UNCLAIMED
#define claimed mayClaim
#else
#define claimed (mine.boardZone == mine.zone)
#endif
#define holds (mine.term && mine.zone % 2 == home(me) && level)
#define epoch (mine.zone * (CHANGES + 2) + mine.term)

/* What a read would return is checked whenever it may have changed. */
inline checkRead() {
	if
	:: holds && claimed ->
		assert(epoch > lastEpoch || epoch == lastEpoch && mine.version >= lastVersion);
		assert(epoch > lastEpoch || mine.version > lastVersion || mine.price == lastPrice);
		assert(epoch == lastEpoch || mine.price == inForce || seized);
		lastEpoch = epoch; lastVersion = mine.version; lastPrice = mine.price
	:: else
	fi
}

#ifdef REPLAY
#define unseen(s) true
#else
#define unseen(s) (s.stamp > mine.applied[origin(s)])
#endif
#ifdef LATE_QUOTES
#define current(s) true
#else
#define current(s) (s.zone >= mine.boardZone)
#endif
#ifdef BARE_CLAIM
#define quotes(s) (!s.claim || s.price != s.previous)
#else
#define quotes(s) true
#endif

inline apply(s) {
	if
	:: unseen(s) ->
		mine.applied[origin(s)] = s.stamp;
		mine.seq = (origin(s) == home(me) && s.term == mine.term -> s.seq : mine.seq);
		if
		:: current(s) && quotes(s) -> mine.price = s.price; mine.version = s.version
		:: else
		fi;
		mine.boardZone = max(mine.boardZone, s.zone)
	:: else
	fi
}

#define judge(s) region[origin(s)]
#ifdef ANY_TERM
#define rightTerm(s) true
#else
#define rightTerm(s) (s.term == judge(s).term)
#endif
#ifdef ANY_TABLE
#define rightTable(s) true
#else
#define rightTable(s) (s.zone == judge(s).zone)
#endif
#ifdef ANY_SEQ
#define rightSeq(s) true
#else
#define rightSeq(s) (s.seq == judge(s).seq + 1)
#endif

/* A proposal that its leader would refuse can never be accepted later, so it is dropped at once. */
inline sweep() {
	for (i : 0 .. 1) {
		if
		:: rightTerm(sent[i]) && rightTable(sent[i]) && rightSeq(sent[i])
		:: else -> copy(sent[i], none)
		fi
	}
	skip
}

/*
 * A step publishes, or claims the zone, or does both. One that does neither
 * forgets some other cell, which raises the version of those never published.
 */
inline propose(publish) {
	steps++;
	if
	:: sent[0].term -> copy(sent[1], sent[0])
	:: else
	fi;
	sent[0].term = mine.term; sent[0].seq = mine.seq + 1; sent[0].zone = mine.zone;
	sent[0].claim = mine.boardZone < mine.zone;
	sent[0].previous = mine.price;
	sent[0].price = (publish -> steps : mine.price);
	sent[0].version = mine.version + (publish || !sent[0].claim);
	sweep();
#ifdef UNCOMMITTED
	mine.price = sent[0].price; mine.version = sent[0].version; checkRead()
#endif
}

#define mayStep (steps < STEPS && holds && (mine.boardZone == mine.zone || mine.boardZone < mine.zone && mayClaim))

/* Nobody sees a standby's board, so to save states it reads the log only once it is chosen. */
#define chosen (me == holderOf(home(me)))

active [NODES] proctype replica() {
	do
	:: d_step { chosen && !ours.muted && (mine.term != ours.term || mine.zone != ours.zone) ->
		mine.term = ours.term; mine.termAt = ours.termAt; mine.zone = ours.zone; mine.zoneAt = ours.zoneAt;
		checkRead() }
	:: d_step { chosen && mine.read < ours.length -> apply(ours.log[mine.read]); mine.read++; checkRead() }
	:: d_step { mine.term && mine.read < ours.length ->	/* an echo, ahead of the feed */
		for (i : mine.read .. ours.length - 1) {
			if
			:: origin(ours.log[i]) == home(me) && ours.log[i].term == mine.term && ours.log[i].seq > mine.seq ->
				apply(ours.log[i])
			:: else
			fi
		}
		checkRead() }
	:: d_step { mayStep -> propose(true) }
	:: d_step { mayStep && (mine.boardZone < mine.zone || !mine.price) -> propose(false) }
#ifdef OWN_FLOOR
	:: d_step { !mine.price && !mine.version -> mine.version = 1; checkRead() }
#endif
	od
}

#define side (_pid % 2)
#define here region[side]
#define twin region[1 - side]

inline leaveZone(n) {
	node[n].zone = 0; node[n].zoneAt = 0
}

/* The same node again is one that has loaded the range anew, or was renumbered. */
inline grant(to) {
	t = holderOf(side);
	node[t].term = 0; node[t].termAt = 0; node[t].seq = 0; leaveZone(t);
	changes++;
	here.holder = to; here.term++; here.termAt = here.length; here.seq = 0;
	sweep()
}

inline raise(to) {
	if
	:: to > here.zone -> here.zone = to; here.zoneAt = here.length; sweep()
	:: else
	fi
}

#define acceptable(s) (s.term && origin(s) == side && !here.muted && here.length < STEPS)

inline accept(s) {
	if
	:: seized && s.zone >= seized -> seized = 0
	:: else -> assert(s.previous == inForce)
	fi;
	inForce = s.price;
	here.seq = s.seq;
	copy(here.log[here.length], s);
	here.length++;
	here.log[here.length - 1].stamp = here.length;
	sweep()
}

/* Until the twin's log is merged as far as its table, a term of ours counts as the one before. */
inline greet() {
#ifdef EARLY_ZONE
	raise(twin.zone);
#else
	t = twin.zone - (twin.zone % 2 == side && here.merged < twin.zoneAt);
	raise(t);
#endif
	here.muted = 0
}

#define next twin.log[here.merged]

active [2] proctype leader() {
	do
	:: d_step { changes < CHANGES -> grant(here.holder) }
	:: d_step { changes < CHANGES && side == EAST && NODES == 3 -> grant(1 - here.holder) }
	:: d_step { acceptable(sent[0]) -> accept(sent[0]) }
	:: d_step { acceptable(sent[1]) -> accept(sent[1]) }
	:: d_step { greet() }
	:: d_step { here.merged < twin.length ->
		if
		:: origin(next) != side && here.length < STEPS -> copy(here.log[here.length], next); here.length++
		:: else
		fi;
		here.merged++;
		greet() }
	:: d_step { moves < MOVES && !here.muted && here.zone % 2 == side ->	/* a handover */
		moves++; leaveZone(holderOf(side)); raise(here.zone + 1) }
	:: d_step { moves < MOVES ->	/* the twin dies, and is taken over */
		moves++; twin.muted = 1; here.muted = 0; leaveZone(holderOf(1 - side));
		seized = max(here.zone, twin.zone) + 1;
		seized = seized + (seized % 2 != side);
		raise(seized) }
	od
}
