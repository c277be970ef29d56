/*
 * The restart rule of internal/log/quorum: no committed entry is lost or
 * changed, though replicas come back with old, truncated or empty disks.
 *
 * Entries form a tree, and a log is the path from the root to its last entry.
 * Raft IDs are not numbered: a roster says how many IDs of each node it holds,
 * and whether one of them is the ID under which that node runs now.
 * An exchange of messages is one step, which may happen at any time or never.
 *
 * Each of these takes one safeguard out, and must break an assertion:
 *   OLD_ID        a restarted replica votes under the ID that it had
 *   MAJORITY      a majority of pledges wins
 *   NO_ERA        a unanimous election takes the next term, not the next era
 *   ANY_BALLOT    a pledge names a term, but not the candidate's fresh ID
 *   STALE_POLL    a node pledges though it has changed ID since the candidate's poll
 *   KEEP_VOTING   a replica that pledges goes on under its old ID
 *   NO_TOMBSTONE  a replica that was moved away forgets how far its log went
 *   SHRINK        with ONE_DISK: a dead ID is removed before its successor votes
 *   ANY_HALF      half of the voters break a tie, though the other half may all be running
 *   NO_PRIOR      a tie is broken without regard to the roster before
 *   NO_SEAT       with ONE_DISK: the node that a tie was broken without is dropped
 * MARKS lets a process crash and keep its mark, by which it speaks for its former IDs in a tie. With it:
 *   BLIND_MARK    an old disk passes for the latest: its mark is not compared, came with the copy, or was written after the reply
 *   NAMELESS_MARK a mark speaks for the node, whichever ID wrote it
 *   PLEDGED_MARK  with MOVES: a replica speaks for an ID that it has ended by a pledge, though that election may have committed without it
 *   ANY_OATH      with MOVES: it does so beside replicas whose last pledge was in another election
 * MOVES lets one node leave its mark behind on a machine, and return there later with a copy of the disk that it had then.
 * ONE_DISK replaces the assumption below by a plain one: only one disk goes back.
 * HARD_CASE starts from: C is down, A and B commit, B returns on an old copy.
 * C_REMOVED starts from: C has just been taken off the roster.
 * C_TWICE starts from: C has restarted, and both of its IDs are on the roster.
 * D_PROPOSED has a fourth node, and starts from: A has proposed it as a voter.
 * D_ADDED starts from: that roster has been committed, and then committed again.
 * FIVE has five voters. With it, HARD_CASE is: C and E are down, A, B and D commit, and B and D
 * return on old copies. C_TWICE then leaves six IDs, of which three are a tie.
 */

#ifndef ENTRIES
#define ENTRIES 3	/* beyond the root */
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef BALLOTS
#define BALLOTS 1	/* unanimous elections begun */
#endif

#if defined(FIVE)
#define N 5
#define sum(f, x)  (f(x, 0) + f(x, 1) + f(x, 2) + f(x, 3) + f(x, 4))
#elif defined(D_PROPOSED) || defined(D_ADDED)
#define N 4
#define sum(f, x)  (f(x, 0) + f(x, 1) + f(x, 2) + f(x, 3))
#else
#define N 3
#define sum(f, x)  (f(x, 0) + f(x, 1) + f(x, 2))
#endif
#define ALL   ((1 << N) - 1)
#define FIRST (N == 5 -> 31 : 7)	/* the nodes of the first roster */
#define ERA   8		/* terms in an era; more than ENTRIES */
#define EMPTY 0		/* the entry before the root: a disk with nothing on it */
#define ROOT  1

#define bit(n)       (1 << (n))
#define has(set, n)  ((set) >> (n) & 1)
#define count(set)   sum(has, set)
#define least(a, b)  ((a) < (b) -> (a) : (b))

typedef Entry {
	byte path;	/* the entries up to and including this one, as a set */
	byte term;
	byte keepers;	/* see checkAssumption */
	byte roster;	/* the last entry on the path that sets the voters */
	byte before;	/* and the one before that */
	byte ids[N];	/* if it sets the voters: how many IDs of each node */
	byte live;	/* and the nodes whose present ID is among them */
	byte former[N];	/* and how many more of them each node speaks for */
	byte sworn[N];	/* or does under its oath */
	byte left, leftSworn	/* the same of the mark that was left behind */
}
Entry log[ENTRIES + 2];
byte newest = ROOT, committed = ROOT;

#define holds(e, f)  has(log[e].path, f)
#define index(e)     (holds(e, 1) + holds(e, 2) + holds(e, 3) + holds(e, 4) + holds(e, 5) + holds(e, 6))
#define level(e, f)  (log[e].term > log[f].term || log[e].term == log[f].term && index(e) >= index(f))
#define seats(r, n)  log[r].ids[n]
#define seated(r, n) ((log[r].ids[n] > 0) << n)
#define size(r)      sum(seats, r)
#define nodes(r)     sum(seated, r)
#define dead(r, n)   (log[r].ids[n] - has(log[r].live, n))
#define settled(e)   holds(committed, log[e].roster)

byte term[N], last[N];	/* on disk */

typedef Office {
	byte voters;	/* the roster in force; EMPTY unless it leads */
	byte acked;	/* the nodes whose present ID has its last entry */
	byte acks	/* the voters that have, dead ones included */
}
Office office[N];

typedef Ballot {
	byte number;
	bit renews;	/* its poll found them all under one oath */
	byte term;
	byte needs;	/* the nodes that must pledge; none unless it stands */
	byte absent;	/* and those that it does without, to break a tie */
	byte polled;	/* the nodes that still run under the ID they gave its poll */
	byte pledged;
	byte live	/* the nodes that still run under the ID they pledged */
}
Ballot ballot[N];

byte restarts, ballots;
byte rolledBack;	/* the nodes whose disk has ever gone back */
bit excused;		/* the assumption is broken, and the search stops here */
byte oath[N];		/* the last ballot that it pledged in and that could do without it: 8 * its number + its seats */
byte fellows[N];	/* the nodes with the same oath */
byte mover = N, leftLast, leftTerm, leftOath;	/* the node that has left a mark behind, and what that says */
hidden byte i, j, k;

#define leads(n) (office[n].voters != EMPTY)
#define idle(n)  (leads(n) && office[n].voters == log[last[n]].roster && holds(committed, last[n]) && newest <= ENTRIES)

inline stepDown(n) {
	office[n].voters = EMPTY; office[n].acked = 0; office[n].acks = 0;
	ballot[n].number = 0; ballot[n].renews = 0; ballot[n].needs = 0; ballot[n].absent = 0; ballot[n].polled = 0;
#ifndef ANY_BALLOT
	ballot[n].term = 0; ballot[n].pledged = 0; ballot[n].live = 0
#endif
}

inline freshID(n) {
	for (i : ROOT .. newest) { log[i].live = log[i].live & ~bit(n) }
	for (i : 0 .. N - 1) {
#ifndef STALE_POLL
		ballot[i].polled = ballot[i].polled & ~bit(n);
#endif
		ballot[i].live = ballot[i].live & ~bit(n);
		office[i].acked = office[i].acked & ~bit(n)
	}
}

inline keepMark(n) {
	for (i : ROOT .. newest) {
#ifdef NAMELESS_MARK
		log[i].former[n] = log[i].ids[n]
#else
		log[i].former[n] = log[i].former[n] + has(log[i].live, n)
#endif
	}
}

#define released(set, n) (2 * count(fellows[n] & (set)) > oath[n] % 8)
#define fellow(n, m) ((oath[n] != 0 && oath[m] == oath[n]) << m)

inline swear(n, to) {
	oath[n] = to;
	for (i : 0 .. N - 1) { fellows[i] = sum(fellow, i) }
	skip
}

inline loseMark(n) {
	for (i : ROOT .. newest) { log[i].former[n] = 0; log[i].sworn[n] = 0 }
	swear(n, 0)
}

/*
 * What is assumed of disks: of the witnesses that held an entry when it was
 * committed, one never goes back. An entry's witnesses are the nodes of the
 * roster that it was proposed under; for a unanimous election's entry, those
 * in both of the rosters that may have been asked.
 */
#define opensEra(e)   (log[log[e].before].term / ERA < log[e].term / ERA)
#define earlier(e)    (opensEra(e) && log[e].before != ROOT -> nodes(log[log[e].before].before) : ALL)
#define witnesses(e)  (log[e].roster == e && e != ROOT -> nodes(log[e].before) & earlier(e) : nodes(log[e].roster))
#define holder(e, n)  (holds(last[n], e) << n)
#define holders(e)    sum(holder, e)

inline checkAssumption() {
#ifdef ONE_DISK
	excused = count(rolledBack) > 1
#else
	for (k : ROOT .. newest) {
		if
		:: holds(committed, k) ->
			log[k].keepers = (log[k].keepers -> log[k].keepers : witnesses(k) & holders(k)) & ~rolledBack;
			excused = excused || !log[k].keepers
		:: else
		fi
	}
	skip
#endif
}

/* Leader l hears that n has its last entry. Rosters take effect on commit. */
inline ack(l, n) {
	office[l].acked = office[l].acked | bit(n);
	office[l].acks = office[l].acks + has(log[office[l].voters].live, n);
	if
	:: 2 * office[l].acks > size(office[l].voters) && !holds(committed, last[l]) ->
		assert(holds(last[l], committed));
		committed = last[l];
		printf("%d commits entry %d\n", l, committed);
		office[l].voters = log[committed].roster;
		checkAssumption()
	:: else
	fi
}

inline append(n) {
	newest++;
	printf("%d appends entry %d in term %d\n", n, newest, term[n]);
	log[newest].path = log[last[n]].path | bit(newest);
	log[newest].term = term[n];
	log[newest].roster = log[last[n]].roster;
	log[newest].before = log[last[n]].before;
	last[n] = newest;
	office[n].acked = 0; office[n].acks = 0
}

inline appendRoster(n) {
	append(n);
	log[newest].before = log[newest].roster;
	log[newest].roster = newest
}

/* One voter more or less, or the same again. A node's ID is removed dead first, live last. */
inline changeRoster(l, n, by) {
	printf("%d changes the IDs of %d by %d\n", l, n, by);
	appendRoster(l);
	for (i : 0 .. N - 1) { log[newest].ids[i] = log[office[l].voters].ids[i] }
	log[newest].ids[n] = log[newest].ids[n] + by;
	log[newest].live = (log[office[l].voters].live | (by > 0) << n) & nodes(newest);
	for (i : 0 .. N - 1) {
		log[newest].former[i] = least(log[office[l].voters].former[i], dead(newest, i));
		log[newest].sworn[i] = least(log[office[l].voters].sworn[i], dead(newest, i) - log[newest].former[i])
	}
	log[newest].left = least(log[office[l].voters].left, dead(newest, mover % N));
	log[newest].leftSworn = least(log[office[l].voters].leftSworn, dead(newest, mover % N) - log[newest].left);
	ack(l, l)
}

inline replicate(l, n) {
	printf("%d copies its log to %d\n", l, n);
	/* Raft takes entries of equal term and index to be the same entry. */
	for (i : ROOT .. newest) {
		assert(!holds(last[l], i) || i == last[n] || !level(i, last[n]) || !level(last[n], i))
	}
	stepDown(n);
	term[n] = term[l]; last[n] = last[l];
	ack(l, n)
}

inline takeOffice(n) {
	printf("%d leads term %d\n", n, term[n]);
	assert(term[n] < log[committed].term || holds(last[n], committed))
}

/* An ordinary election of c under roster r, with the votes of the nodes in set. */
#define wouldVote(n, c, r) (has(log[r].live, n) && term[n] <= term[c] && level(last[c], last[n]))
#define elects(set, c, r) (newest <= ENTRIES && 2 * count(set) > size(r) \
	&& (!has(set, 0) || wouldVote(0, c, r)) && (!has(set, 1) || wouldVote(1, c, r)) \
	&& (!has(set, 2) || wouldVote(2, c, r)) && (!has(set, N - 2) || wouldVote(N - 2, c, r)) \
	&& (!has(set, N - 1) || wouldVote(N - 1, c, r)))

inline elect(set, c, voting) {
	j = term[c] + 1;
	for (i : 0 .. N - 1) {
		if
		:: has(set, i) -> stepDown(i); term[i] = j
		:: else
		fi
	}
	takeOffice(c);
	office[c].voters = voting;
	append(c);
	ack(c, c)
}

#ifdef NO_ERA
#define nextTerm(t)  ((t) + 1)
#else
#define nextTerm(t)  (((t) / ERA + 1) * ERA)
#endif

inline pledge(n, c) {
	printf("%d pledges term %d to %d\n", n, ballot[c].term, c);
	keepMark(n);
#ifndef PLEDGED_MARK
	if
	:: 2 * (count(ballot[c].needs) - 1) > count(ballot[c].needs | ballot[c].absent) ->
		for (i : ROOT .. newest) { log[i].sworn[n] = log[i].former[n] + ballot[c].renews * log[i].sworn[n]; log[i].former[n] = 0 }
		swear(n, 8 * ballot[c].number + count(ballot[c].needs | ballot[c].absent))
	:: else
	fi;
#endif
#ifndef KEEP_VOTING
	freshID(n);
	term[n] = ballot[c].term;
#endif
	ballot[c].pledged = ballot[c].pledged | bit(n);
	ballot[c].live = ballot[c].live | bit(n)
}

/* c has polled the nodes asked, and stands above its own term and n's. */
inline stand(c, n, asked) {
	ballots++;
	stepDown(c);
	j = nextTerm((term[c] > term[n] -> term[c] : term[n]));
	if
	:: ballot[c].term != j -> ballot[c].term = j; ballot[c].pledged = 0; ballot[c].live = 0
	:: else
	fi;
#ifndef ANY_OATH
	ballot[c].number = ballots;
#endif
	ballot[c].needs = asked | bit(c);
	ballot[c].renews = (ballot[c].needs & ~fellows[c]) == 0;
	ballot[c].polled = asked;
	term[c] = j;
	pledge(c, c)
}

/*
 * A tie: at most half of a roster's IDs are running on the nodes in set. If those and the IDs that they
 * speak for meet every quorum, they may do without the rest, if the rest can't do the same.
 */
#define running(set, r)  count(log[r].live & (set))
#define marked(set, r, n) (n < N && has(set, n) -> log[r].former[n % N] + released(set, n % N) * log[r].sworn[n % N] : 0)
#define proved(set, r)   (running(set, r) + marked(set, r, 0) + marked(set, r, 1) + marked(set, r, 2) + marked(set, r, 3) + marked(set, r, 4))
#define tied(set, r)     (r != EMPTY && 2 * running(set, r) <= size(r))
#ifdef ANY_HALF
#define covers(set, r)   (2 * proved(set, r) >= size(r))
#else
#define covers(set, r)   (r == EMPTY || 2 * proved(set, r) >= size(r) && 2 * count(nodes(r) & ~(set)) < size(r))
#endif
#ifdef NO_PRIOR
#define vouches(set, r)  covers(set, r)
#else
#define vouches(set, r)  (covers(set, r) && (opensEra(r) || covers(set, log[r].before)))
#endif

inline breakTie(c, set, electors) {
	printf("%d breaks a tie with the set %d\n", c, set);
	k = c;
	for (i : 0 .. N - 1) { k = (has((set) & (electors), i) && term[i] > term[k] -> i : k) }
	stand(c, k, (set) & (electors));
#ifndef NO_SEAT
	ballot[c].absent = (electors) & ~(set)
#endif
}

#ifdef MAJORITY
#define won(c) (2 * count(ballot[c].pledged) > count(ballot[c].needs))
#else
#define won(c) (ballot[c].needs & ~ballot[c].pledged) == 0
#endif

inline win(c) {
	takeOffice(c);
	appendRoster(c);
	for (i : 0 .. N - 1) { log[newest].ids[i] = has(ballot[c].pledged | ballot[c].absent, i) }
	log[newest].live = ballot[c].live;
	stepDown(c);
	office[c].voters = newest;
	ack(c, c)
}

inline startAgain(n) {
	printf("%d restarts\n", n);
	restarts++;
#ifndef OLD_ID
	freshID(n);
#endif
	stepDown(n)
}

inline crash(n) { keepMark(n); startAgain(n); printf("on its mark\n") }
inline restart(n) { loseMark(n); startAgain(n) }

inline rollBack(n, to) {
#ifdef BLIND_MARK
	crash(n);
#else
	restart(n);
#endif
	printf("with a log that ends at entry %d\n", to);
	last[n] = to; term[n] = log[to].term;
	rolledBack = rolledBack | bit(n);
	checkAssumption()
}

inline moveAway(n) {
	mover = n; leftLast = last[n]; leftTerm = term[n]; leftOath = oath[n];
	for (i : ROOT .. newest) { log[i].left = log[i].former[n] + has(log[i].live, n); log[i].leftSworn = log[i].sworn[n] }
	restart(n);
	printf("on another machine\n")
}

inline moveBack(n) {
	rollBack(n, leftLast);
	term[n] = leftTerm; swear(n, leftOath);
	for (i : ROOT .. newest) { log[i].former[n] = log[i].left; log[i].sworn[n] = log[i].leftSworn; log[i].left = 0; log[i].leftSworn = 0 }
	printf("on its first machine\n");
	mover = N; leftLast = EMPTY; leftTerm = 0; leftOath = 0
}

#define mayRollBack(e)  (restarts < RESTARTS && e <= newest && e != last[me])
#define mayStand        (ballots < BALLOTS && last[me] != EMPTY)
#define lastRoster      log[last[me]].roster
#define priorRoster     log[last[me]].before

#define two             (bit(me) | bit(peer))
#define allButPeer      (ALL & ~bit(peer))
#define mayBreakSettled(set) (mayStand && settled(last[me]) && tied(set, lastRoster) && vouches(set, lastRoster))
#define mayBreakPending(set) (mayStand && (tied(set, lastRoster) || tied(set, priorRoster)) && covers(set, lastRoster) && (opensEra(lastRoster) || vouches(set, priorRoster)))

#if defined(ONE_DISK) && !defined(SHRINK)
#define spare (count(nodes(office[me].voters)) <= 3)
#else
#define spare 0
#endif

/* What node me can do with its peer; each ordered pair has a process. */
proctype pair(byte me, peer) provided (!excused) {
	do
	:: d_step { leads(me) && !has(office[me].acked, peer) && term[peer] <= term[me] -> replicate(me, peer) }
	:: d_step { idle(me) && has(office[me].acked, peer) && !has(log[office[me].voters].live, peer) ->
		changeRoster(me, peer, 1) }
	:: d_step { idle(me) && log[office[me].voters].ids[peer] > spare && size(office[me].voters) > 2 ->
		changeRoster(me, peer, -1) }
	:: d_step { settled(last[me]) && elects(two, me, lastRoster) -> elect(two, me, lastRoster) }
	:: d_step { elects(two, me, priorRoster) -> elect(two, me, priorRoster) }
	:: d_step { mayBreakSettled(two) -> breakTie(me, two, nodes(lastRoster)) }
	:: d_step { mayBreakPending(two) -> breakTie(me, two, nodes(lastRoster) | nodes(priorRoster)) }
#if N == 4
	:: d_step { settled(last[me]) && elects(allButPeer, me, lastRoster) -> elect(allButPeer, me, lastRoster) }
	:: d_step { elects(allButPeer, me, priorRoster) -> elect(allButPeer, me, priorRoster) }
	:: d_step { mayBreakSettled(allButPeer) -> breakTie(me, allButPeer, nodes(lastRoster)) }
	:: d_step { mayBreakPending(allButPeer) -> breakTie(me, allButPeer, nodes(lastRoster) | nodes(priorRoster)) }
#endif
	:: d_step { mayStand && settled(last[me]) -> stand(me, peer, nodes(lastRoster)) }
	:: d_step { mayStand -> stand(me, peer, nodes(lastRoster) | nodes(priorRoster)) }
	:: d_step { has(ballot[me].polled & ~ballot[me].pledged, peer) && ballot[me].term >= nextTerm(term[peer]) && level(last[me], last[peer]) ->
		stepDown(peer); pledge(peer, me) }
	od
}

#ifdef FIVE
/* What node me can do with just the nodes in set, itself among them. */
proctype faction(byte me, set) provided (!excused) {
	do
	:: d_step { settled(last[me]) && elects(set, me, lastRoster) -> elect(set, me, lastRoster) }
	:: d_step { elects(set, me, priorRoster) -> elect(set, me, priorRoster) }
	:: d_step { mayBreakSettled(set) -> breakTie(me, set, nodes(lastRoster)) }
	:: d_step { mayBreakPending(set) -> breakTie(me, set, nodes(lastRoster) | nodes(priorRoster)) }
	od
}
#endif

proctype node(byte me) provided (!excused) {
	do
	:: d_step { idle(me) -> append(me); ack(me, me) }
#ifdef MARKS
	:: d_step { idle(me) -> changeRoster(me, me, 0) }
	:: d_step { restarts < RESTARTS -> crash(me) }
#else
	:: d_step { idle(me) && size(office[me].voters) % 2 == 0 -> changeRoster(me, me, 0) }	/* an odd roster can't tie */
#endif
#ifdef MOVES
	:: d_step { restarts < RESTARTS && mover == N -> moveAway(me) }
	:: d_step { restarts < RESTARTS && mover == me -> moveBack(me) }
#endif
	:: d_step { settled(last[me]) && elects(ALL, me, lastRoster) -> elect(ALL, me, lastRoster) }
	:: d_step { elects(ALL, me, priorRoster) -> elect(ALL, me, priorRoster) }
	:: d_step { ballot[me].needs != 0 && won(me) && newest <= ENTRIES -> win(me) }
	:: d_step { ballot[me].needs != 0 && won(me) && newest > ENTRIES -> takeOffice(me) }
	:: d_step { restarts < RESTARTS -> restart(me) }
#ifdef NO_TOMBSTONE
	:: d_step { !has(nodes(log[committed].roster), me) -> stepDown(me); freshID(me); last[me] = EMPTY; term[me] = 0 }
#endif
	od
}

/* Any disk may come back as any log that ever existed, or as none. */
proctype oldCopy(byte me, to) provided (!excused) {
	do
	:: d_step { mayRollBack(to) -> rollBack(me, to) }
	od
}

init {
	byte a, b;
	atomic {
		d_step {
			log[ROOT].path = bit(ROOT); log[ROOT].term = 1; log[ROOT].roster = ROOT; log[ROOT].live = FIRST; log[ROOT].keepers = FIRST;
			for (i : 0 .. count(FIRST) - 1) { log[ROOT].ids[i] = 1; term[i] = 1; last[i] = ROOT }
			office[0].voters = ROOT; office[0].acked = FIRST; office[0].acks = count(FIRST);
#ifdef HARD_CASE
			restart(2);
			append(0); ack(0, 0); replicate(0, 1);
#ifdef FIVE
			restart(4); replicate(0, 3); rollBack(3, ROOT);
#endif
			restart(0);
			rollBack(1, ROOT);
			assert(committed == newest && !excused);
			restarts = 0
#endif
#ifdef C_REMOVED
			changeRoster(0, 2, -1); replicate(0, 2)
#endif
#ifdef C_TWICE
			restart(2); replicate(0, 2); changeRoster(0, 2, 1); replicate(0, 1);
#ifdef FIVE
			replicate(0, 3);
#endif
			restarts = 0
#endif
#if N == 4
			replicate(0, 3); changeRoster(0, 3, 1);
#endif
#ifdef D_ADDED
			replicate(0, 1); changeRoster(0, 0, 0); replicate(0, 1); replicate(0, 3)
#endif
		}
		for (a : 0 .. N - 1) {
			run node(a);
			for (b : 1 .. N - 1) { run pair(a, (a + b) % N) }
#ifdef FIVE
			for (b : 1 .. ALL - 1) {
				if
				:: has(b, a) && count(b) >= 3 -> run faction(a, b)
				:: else
				fi
			}
#endif
			for (b : EMPTY .. ENTRIES + 1) { run oldCopy(a, b) }
		}
	}
}
