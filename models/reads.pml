/*
 * The quorum read (internal/pricing/serve): a node renews a leader's old confirmation from the
 * positions of a majority, and never gives a price that a change had outdated before the read began.
 *
 * A change is an entry that moves a lease or a zone, or sets a cap. Nothing here has a clock, so any
 * machine may be paused for any time. Voters answer at different moments, a round may be overtaken
 * by later ones, and a leader may have been deposed since it confirmed.
 *
 * Each of these takes one safeguard out, and must break an assertion:
 *   MINORITY        half of the voters will do
 *   OLD_ROUND       a read uses a round that began before it did
 *   ONLY_COMMITTED  a voter shows only the changes that it knows to be committed
 *   ACK_FIRST       it acknowledges an entry before it shows it
 *   ANY_ID          a voter that has restarted, on any disk, speaks for its former self
 *   ROUTINE_ROSTER  a change of voters outdates nothing
 *   TIP_INDEX       the confirmation names the leader's last entry, and not the last that it applied
 *   NO_LAPSE        a frozen voter answers after an operator has replaced its log
 *   OWN_WORD        a bound region asks neither its twin nor the witness
 *   ROUTINE_STANCE  binding the region outdates nothing
 */

#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifdef MOVE		/* a fourth node may join, and any other then leave */
#define N 4
#else
#define N 3
#endif

#define ROUTINE 0
#define CHANGE  1
#define BIND    2	/* from then on the twin may take over */
#define ROSTER  16	/* plus the voters, as bits */

#define has(set, n) (((set) >> (n)) & 1)
#define size(set)   (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#ifdef MINORITY
#define enough(some, all) (size((some) & (all)) >= size(all) / 2)
#else
#define enough(some, all) most(some, all)
#endif
#define most(some, all) (2 * size((some) & (all)) > size(all))

typedef Node {
	byte length, term;
	byte kind[ENTRIES], made[ENTRIES];	/* each entry's kind and term */
	byte commit;	/* as far as it knows */
	byte shown;	/* how many entries its position covers */
	bit stranger, lapsed
}
Node node[N];

byte leader, term, elections, restarts;
byte committed, voters = 7;
byte changes;	/* that are in force: committed here, or made by the twin or by a log that has replaced this one */
bit bound, takenOver, replaced;

/* The reader's copy of a confirmation. */
bit cached, cachedBound;
byte cachedTerm, cachedIndex, cachedVoters, cachedChanges;

/* One read, and what has been heard for it. */
bit reading, elsewhere;
byte due, backers;

hidden byte i, j, last;

#ifdef ONLY_COMMITTED
#define shows(n) node[n].commit
#else
#define shows(n) node[n].shown
#endif
#ifdef ROUTINE_STANCE
#define outdates(k) (k != ROUTINE && k != BIND)
#elif defined(ROUTINE_ROSTER)
#define outdates(k) (k != ROUTINE && k < ROSTER)
#else
#define outdates(k) (k != ROUTINE)
#endif
#ifdef ANY_ID
#define speaks(n) (!node[n].lapsed)
#elif defined(NO_LAPSE)
#define speaks(n) (!node[n].stranger)
#else
#define speaks(n) (!node[n].stranger && !node[n].lapsed)
#endif
#ifdef OLD_ROUND
#define probed true
#else
#define probed reading
#endif
#ifdef OWN_WORD
#define notTakenOver true
#else
#define notTakenOver (elsewhere || !cachedBound)
#endif

inline findChange(n) {
	last = 0;
	for (i : 0 .. ENTRIES - 1) {
		if
		:: i < shows(n) && outdates(node[n].kind[i]) -> last = i + 1
		:: else
		fi
	}
}

inline append(what) {
	node[leader].kind[node[leader].length] = what;
	node[leader].made[node[leader].length] = term;
	node[leader].length++;
	node[leader].shown = node[leader].length
}

#define leads    (!node[leader].stranger && !replaced)
#define hasRoom  (leads && node[leader].length < ENTRIES)
#define lastTerm(n) (node[n].length == 0 -> 0 : node[n].made[node[n].length - 1])
#define behind(a, b) (lastTerm(a) < lastTerm(b) || lastTerm(a) == lastTerm(b) && node[a].length <= node[b].length)
#define backs(a, b) (!node[a].stranger && behind(a, b))
#define holds(n) (!node[n].stranger && node[n].term == term && node[n].length > committed && node[n].made[committed] == node[leader].made[committed])

proctype voter(byte n) {
	do
	:: d_step { leads && n != leader && (node[n].term != term || node[n].length != node[leader].length || node[n].commit != committed) ->
		for (i : 0 .. ENTRIES - 1) {
			node[n].kind[i] = node[leader].kind[i];
			node[n].made[i] = node[leader].made[i]
		}
		node[n].term = term;
		node[n].length = node[leader].length;
		node[n].commit = committed;
#ifndef ACK_FIRST
		node[n].shown = node[n].length
#endif
	}
	:: d_step { node[n].shown != node[n].length -> node[n].shown = node[n].length }

	/* It restarts under a new ID, on a disk that has lost every entry. */
	:: d_step { restarts < RESTARTS && !node[n].stranger ->
		restarts++;
		node[n].stranger = 1;
		for (i : 0 .. ENTRIES - 1) { node[n].kind[i] = 0; node[n].made[i] = 0 }
		node[n].length = 0;
		node[n].commit = 0;
		node[n].shown = 0
	}

	/* It wins with one other vote. An election is one step, and only rosters of three hold one. */
	:: atomic { elections < ELECTIONS && !replaced && n != leader && voters == 7 && n < 3 && !node[n].stranger ->
		if
		:: backs((n + 1) % 3, n) -> node[(n + 1) % 3].term = term + 1
		:: backs((n + 2) % 3, n) -> node[(n + 2) % 3].term = term + 1
		:: else -> goto lost
		fi;
		elections++;
		term++;
		leader = n;
		node[n].term = term;
lost:		skip
	}

	/* It answers a probe. */
	:: d_step { cached && probed && !has(backers, n) ->
		findChange(n);
		if
		:: speaks(n) && node[n].term == cachedTerm && last <= cachedIndex -> backers = backers | 1 << n
		:: else
		fi
	}
	od
}

active proctype log() {
	atomic { for (i : 0 .. N - 1) { run voter(i) } }
	do
	:: d_step { hasRoom -> append(ROUTINE) }
	:: d_step { hasRoom -> append(CHANGE) }
#ifdef WITNESS
	:: d_step { hasRoom && !bound -> append(BIND) }
	:: d_step { bound && !takenOver -> takenOver = 1; changes++ }
#endif
#ifdef MOVE
	:: d_step { hasRoom && node[leader].length == committed && voters == 7 -> append(ROSTER + 15) }
	:: d_step { hasRoom && node[leader].length == committed && voters == 15 -> append(ROSTER + 15 - (1 << (leader + 1) % 3)) }
	:: d_step { hasRoom && node[leader].length == committed && voters == 15 -> append(ROSTER + 15 - (1 << (leader + 2) % 3)) }
#endif

	/* An entry is committed once a majority holds it in the leader's term. */
	:: d_step { leads && committed < node[leader].length &&
#ifdef MOVE
		most(holds(0) | holds(1) << 1 | holds(2) << 2 | holds(3) << 3, voters) ->
#else
		most(holds(0) | holds(1) << 1 | holds(2) << 2, voters) ->
#endif
		j = node[leader].kind[committed];
		if
		:: j == CHANGE -> changes++
		:: j == BIND -> bound = 1
		:: j >= ROSTER -> voters = j - ROSTER
		:: else
		fi;
		committed++;
		node[leader].commit = committed
	}

	/* An operator has node 0 go on alone, once the others have been out of touch for so long that their own clocks show it. */
	:: d_step { !replaced ->
		for (i : 1 .. N - 1) { node[i].lapsed = 1 }
		replaced = 1;
		changes++;
		node[0].stranger = 1;
	}
	od
}

active proctype reader() {
	do
	/* The leader confirms by a ReadIndex, and tells of any takeover. */
	:: d_step { !cached && leads ->
		cached = 1;
		cachedTerm = term;
#ifdef TIP_INDEX
		cachedIndex = node[leader].length;
#else
		cachedIndex = committed;
#endif
		cachedVoters = voters;
		cachedChanges = changes;
		cachedBound = bound && !takenOver
	}
	:: d_step { cached && !reading -> reading = 1; due = changes }
	:: d_step { reading && !elsewhere && !takenOver -> elsewhere = 1 }
	:: d_step { reading && enough(backers, cachedVoters) && notTakenOver -> assert(cachedChanges >= due) }
	od
}
