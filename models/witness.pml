/*
 * Takeover without an operator (internal/ownership/witness), for one pair of twin
 * shards and one zone: no region gives a price under a term once its twin has a later one.
 *
 * Either region may try to take over at any time. Answers may be lost, delayed or overtaken,
 * old asks may arrive at any time, leaders change, and the witness restarts with nothing.
 * A region's log is a variable, and hearing a message is one step with committing what follows
 * from it: a slow commit is the same as a slow message. An ask that is slow only makes its
 * supporter wait longer, so one that gets an answer arrives at once.
 *
 * A region that was paused can't trust its timers, so it gives a price only if it is exempt, or the twin or
 * a settled record has just shown no later term. That must hold of every takeover, whatever the timers say.
 *
 * A region that dies returns in the same life, on disks that it can prove. A new life is dormant, and deals with no supporter.
 *
 * Time passes in whole periods of support. A timer holds how many are left.
 *
 * Each of these takes one safeguard out, and must break an assertion:
 *   NO_MARGIN      support is used to its end, by a clock that is slow
 *   FROM_ANSWER    support is counted from the answer, not the ask
 *   LONG_LEASE     a range's lease may outlast the support
 *   NO_TABLE       support is used without the zone table that came with it
 *   DEPOSED        a leader gives support without committing anything
 *   NO_WAIT        a new leader doesn't wait out its predecessor's support
 *   OWN_SUPPORT    a region takes over while it still supports its twin
 *   EARLY_FENCE    the witness fences a region that it still supports
 *   NO_WITHHOLD    or supports one without having heard how a fence was used
 *   ANY_ANSWER     a leader acts on an answer that a later one has overtaken
 *   BLIND_SUPPORT  a new witness supports a region without having heard its twin
 *   BLIND_FENCE    or fences one without having heard that one
 *   UNCONFIRMED    a region counts itself exempt as soon as it asks to be
 *   OLD_STANCE     an old message ends an exemption
 *   OLD_NEWS       the witness supports a region that was dead on a record from before its return
 *   SEEMS_DEAD     or does so if the twin has fallen silent while bound, as if that had died too
 *   RESUME_EXEMPTS a region that an operator resumes needs no support
 *   TAKES_ANY      an operator's takeover needs no word that the witness is stopped
 *   LATE_COPY      a takeover is obeyed though the twin has had a later term since it was given
 */

#ifndef MOVES
#define MOVES 2		/* takeovers and handovers */
#endif
#ifndef STANCES
#define STANCES 1	/* the east's changes between timed and open-ended support */
#endif
#ifndef LEADERS
#define LEADERS 1	/* changes of leader */
#endif
#ifndef RESTARTS
#define RESTARTS 1	/* of the witness */
#endif
#ifndef DEATHS
#define DEATHS 0	/* of the west, during which an operator may have the east take over */
#endif
#ifndef ORDERS
#define ORDERS 0	/* with DEATHS: 1 has the west resumed, and takeovers ordered by mistake; 2 has late copies of a true takeover, and no fence: recovery/ has the strides that order those */
#endif
#ifndef SPARE
#define SPARE 0		/* 1 lets two of the witness's answers be on their way to the west */
#endif

#define EAST 1		/* a region is the parity of its terms */
#define WEST 0
#define FIRST (DEATHS + 1)	/* the zone's first term, which is the west's if that is to die once */
#define max(a, b) (a > b -> a : b)
#define min(a, b) (a < b -> a : b)

/* How long support seems to last to its holder, whose clock is slow. */
#ifdef NO_MARGIN
#define HELD 2
#else
#define HELD 1
#endif

/* A stance counts a region's changes: under an even one it is bound to timed support, and may be taken over. */
#define bound(stance) ((stance) % 2 == 0)

/* Which of the witness's answers a region has acted on, in a committed entry. */
#define NONE   0	/* of this witness */
#define OLDER  1	/* than its last fence */
#define LATEST 2

typedef Region {
	byte term = FIRST, stance, twinStance;
	bit dead, muted;	/* it is muted from its death until it gets support */
	bit exempt;	/* a supporter has confirmed an odd stance */
	byte lease;	/* a timer: the last range lease under a term of its own */
	byte leaseTerm;

	/* The leader's memory. */
	byte support, promised = 1;	/* timers: what it has, and what it has given */
	byte echo = LATEST;
	byte deposed	/* the term that an earlier leader knows */
}
Region region[2];

/* What the witness knows of a region. */
typedef Record {
	byte term = FIRST, stance;
	bit promised = 1, settled = 1;
	bit outdated	/* it is from before the twin's last return */
}
Record record[2];

/* An answer on its way. */
typedef Answer {
	bit sent;
	byte timer, term, stance, echo;
	bit supports, fences
}
Answer fromTwin[2], fromWitness[2 + SPARE];

byte moves, stances, leaders, restarts, deaths;
byte lastTerm;
hidden byte i, j;

#define side _pid
#define here region[side]
#define twin region[1 - side]

inline drop(a) {
	a.sent = 0; a.timer = 0; a.term = 0; a.stance = 0; a.echo = 0; a.supports = 0; a.fences = 0
}

inline ignoreWitness() {
	for (i : 0 .. 1 + SPARE) {
		if
		:: i % 2 == side -> drop(fromWitness[i])
		:: else
		fi
	}
	skip
}

/* Whatever r has been answered so far counts for no more than that. */
inline outdate(r, to) {
	region[r].echo = min(region[r].echo, to);
	for (i : 0 .. 1 + SPARE) {
		fromWitness[i].echo = (i % 2 == r -> min(fromWitness[i].echo, to) : fromWitness[i].echo)
	}
	skip
}

/* A region grants the longest lease that it may, as soon as it may. */
inline grant(r) {
	if
	:: !region[r].muted && (region[r].exempt || region[r].support) && region[r].term % 2 == r ->
		assert(region[r].term >= lastTerm);
#ifdef LONG_LEASE
		region[r].lease = 2;
#else
		region[r].lease = max(region[r].lease, (region[r].exempt -> 1 : region[r].support));
#endif
		region[r].leaseTerm = region[r].term; lastTerm = region[r].term
	:: else
	fi
}

inline use(a) {
#ifndef NO_TABLE
	here.term = max(here.term, a.term);
#endif
#ifdef FROM_ANSWER
	a.timer = HELD;
#endif
	here.muted = 0; here.support = max(here.support, a.timer);
	here.exempt = here.exempt || !bound(here.stance) && a.stance == here.stance
}

#ifdef OLD_STANCE
#define later(a, b) b
#else
#define later(a, b) max(a, b)
#endif
#ifdef OWN_SUPPORT
#define lapsed true
#else
#define lapsed !here.promised
#endif
#ifdef EARLY_FENCE
#define silent true
#else
#define silent !other.promised
#endif
#ifdef BLIND_FENCE
#define known true
#else
#define known other.settled
#endif

#ifdef OLD_NEWS
#define vouches true
#elif defined(SEEMS_DEAD)
#define vouches (!here.muted || !other.outdated || !other.promised && bound(max(other.stance, here.twinStance)))
#else
#define vouches (!here.muted || !other.outdated)
#endif

#define asker record[side]
#define other record[1 - side]

inline twinHears(told) {
	twin.promised = 1; twin.twinStance = later(twin.twinStance, told)
}

inline witnessHears(told, echoed) {
	asker.promised = 1; asker.stance = later(asker.stance, told);
	asker.settled = asker.settled || echoed == LATEST
}

inline askWitness(a, fence) {
	witnessHears(here.stance, here.echo);
	asker.term = here.term; asker.outdated = 0;
	drop(a); a.sent = 1;
	if
	:: other.settled && vouches ->
		a.supports = 1; a.timer = HELD; a.stance = asker.stance;
		a.term = other.term - (other.term % 2 == side)	/* a handover must travel behind its last price */
	:: else
	fi;
	a.fences = fence && known && vouches && silent && bound(other.stance);
	if
	:: a.fences ->
#ifndef NO_WITHHOLD
		asker.settled = 0;
#endif
		outdate(side, OLDER)
	:: else
	fi;
	a.echo = LATEST
}

inline hearWitness(a) {
	if
	:: a.supports -> use(a)
	:: else
	fi;
	if
	:: a.fences && lapsed && bound(here.twinStance) && moves < MOVES && ORDERS != 2 ->
		moves++;
		here.term = here.term + 1 + (here.term % 2 == side);
		assert(!twin.lease || twin.leaseTerm > here.term)
	:: else
	fi;
	here.echo = a.echo;
	drop(a);
#ifndef ANY_ANSWER
	ignoreWitness();
#endif
	grant(side)
}

#define reply fromTwin[side]

active [2] proctype leader() provided (!here.dead) {
	do
	:: d_step { !twin.dead -> twinHears(here.stance); reply.sent = 1; reply.timer = HELD; reply.term = twin.term; reply.stance = twin.twinStance }
#ifdef DEPOSED
	:: d_step { twin.deposed -> reply.sent = 1; reply.timer = HELD; reply.term = twin.deposed; reply.stance = 0 }
#endif
	:: d_step { !here.muted && (here.exempt || other.settled) ->	/* a read is confirmed, by no clock */
		assert(twin.term % 2 == side || twin.term <= max(here.term, (here.exempt -> 0 : other.term))) }
	:: d_step { reply.sent -> use(reply); drop(reply); grant(side) }
	:: d_step { askWitness(fromWitness[side], false) }
	:: d_step { askWitness(fromWitness[side], true) }
	:: d_step { fromWitness[side].sent -> hearWitness(fromWitness[side]) }
#if SPARE
	:: d_step { side == WEST -> askWitness(fromWitness[2], false) }
	:: d_step { side == WEST && fromWitness[2].sent -> hearWitness(fromWitness[2]) }
#endif
	:: d_step { here.stance && !twin.dead -> twinHears(here.stance - 1) }	/* an old ask, or a deposed leader's */
	:: d_step { here.stance -> witnessHears(here.stance - 1, NONE) }
	:: d_step { stances < STANCES && side == EAST ->
		stances++; here.stance++;
#ifdef UNCONFIRMED
		here.exempt = !bound(here.stance); grant(side)
#else
		here.exempt = 0
#endif
		}
	:: d_step { moves < MOVES && side == WEST && here.term % 2 == WEST ->	/* the zone goes home, once its holder has stopped */
		moves++; here.term++; here.lease = 0; here.leaseTerm = 0 }
	:: d_step { leaders < LEADERS ->
		leaders++; here.support = 0; here.echo = NONE;
#ifdef NO_WAIT
		here.promised = 0;
#else
		here.promised = 1;
#endif
#ifdef DEPOSED
		here.deposed = here.term;
#endif
		drop(reply); ignoreWitness() }
	od
}

active proctype witness() {
	do
	:: d_step { restarts < RESTARTS ->
		restarts++;
		for (j : 0 .. 1) {
			record[j].term = FIRST; record[j].stance = 0; record[j].promised = 0;
#ifdef BLIND_SUPPORT
			record[j].settled = 1;
#else
			record[j].settled = 0;
#endif
			outdate(j, NONE)
		}
		skip }
	od
}

#if DEATHS
#define west region[WEST]
#define east region[EAST]

byte givenAgainst;	/* the term in a takeover's guard */

#ifdef LATE_COPY
#define guardHolds true
#else
#define guardHolds (east.term <= givenAgainst)
#endif
#ifdef TAKES_ANY
#define mayTakeUnsworn true
#else
#define mayTakeUnsworn (east.term % 2 == EAST)
#endif

inline takeOver() {
	east.term = east.term + 1 + (east.term % 2 == EAST);
	east.stance = east.stance + bound(east.stance); east.exempt = 1; grant(EAST)
}

/* The operator's word is true: the west stays dead until the order has been carried out. */
active proctype operator() {
	do
	:: d_step { deaths < DEATHS && !west.dead ->
		deaths++; west.dead = 1; west.muted = 1;
		west.lease = 0; west.leaseTerm = 0; west.support = 0; west.echo = NONE;
		drop(fromTwin[WEST]); drop(fromWitness[WEST]) }
#if ORDERS == 1
	:: d_step { west.dead && east.term == west.term ->	/* a dormant log deals with nobody, as if it were dead */
		west.dead = 0; west.muted = 0; west.promised = 1;
#ifdef RESUME_EXEMPTS
		west.stance = west.stance + bound(west.stance); west.exempt = 1;
#endif
		grant(WEST) }
	:: d_step { mayTakeUnsworn && east.term % 2 == WEST -> takeOver() }
#else
	:: d_step { west.dead && moves < MOVES -> moves++; givenAgainst = east.term; takeOver() }
#endif
#if ORDERS == 2
	:: d_step { moves < MOVES && east.term % 2 == EAST && west.term == east.term ->
		moves++; east.term++; east.lease = 0; east.leaseTerm = 0 }
	:: d_step { givenAgainst && east.term % 2 == WEST && guardHolds -> takeOver() }
#endif
	:: d_step { west.dead -> west.dead = 0; west.promised = 1; record[EAST].outdated = 1 }
	od
}
#endif

#define countDown(timer) timer = (timer -> timer - 1 : 0)

active proctype time() {
	do
	:: d_step {
		for (i : 0 .. 1 + SPARE) { countDown(fromWitness[i].timer) }
		for (i : 0 .. 1) {
			countDown(region[i].lease); countDown(region[i].support); countDown(region[i].promised);
			countDown(record[i].promised); countDown(fromTwin[i].timer);
			region[i].leaseTerm = (region[i].lease -> region[i].leaseTerm : 0);
			if
			:: region[i].exempt -> grant(i)
			:: else
			fi
		}
		skip }
	od
}
