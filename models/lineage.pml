/*
 * When two lineages of a log meet (internal/log/quorum/rivals.go): no replica gives up
 * an acknowledged entry, unless the twin has it, or an operator has since chosen a log that lacks it.
 *
 * Each node has a disk in use and one on the shelf, which starts empty, and may change them over
 * at any restart. So a region may boot on empty mount points, and found a log that even finds a twin.
 * It is assumed that once an operator has given a word, only one node changes disks, and
 * that nodes are abandoned only while no log runs. restart.pml has the elections themselves.
 * The twin keeps what it has confirmed. Which side of an override it admits is left open, and so is dormancy: any leader may acknowledge.
 * With DROPPED the first lineage's roster lacks node 2, so the others can go on after it has abandoned them, as they also can on their marks.
 *
 * Lineages are numbered in the order of their terms. A log is the set of its acknowledged entries.
 *
 * Each of these takes one safeguard out, and must break the assertion:
 *   ONE_PEER     a lineage is in force on the word of any replica
 *   ANY_LATER    a later lineage need not have been chosen by an operator
 *   ANY_PAIRED   it is enough that it has a twin
 *   REFOUNDED    a founding counts as an override if empty replicas had heard of one
 *   UNCROSSED    abandoned replicas that went on give way, whatever the twin has confirmed
 *   RUNNING_ONLY they wait for the twin only while they lead
 *   ANY_EARLIER  any log gives way to an earlier one that is in force, and not only a blank one
 *   OUTLIVED     an override gives way to the log that it replaced, whatever the twin has confirmed
 *   ANY_FORK     it takes that log to have all that came before the fork
 */

#ifndef LINEAGES
#define LINEAGES 3
#endif
#ifndef ENTRIES
#define ENTRIES 1	/* beyond the first */
#endif
#ifndef SWAPS
#define SWAPS 4
#endif

#define N       3
#define NOBODY  N
#define NONE    0
#define FOUNDED 1
#define PAIRED  2
#define REBUILT 3

typedef Lineage { byte parent, overrides, fork, forkEra, leader = NOBODY }
Lineage lineage[LINEAGES + 1];

typedef Disk {
	byte kin;	/* the lineage */
	byte log;
	byte era;	/* of its last entry; counted only with DROPPED */
	byte standing;	/* by its entries; NONE if it has none */
	bit current	/* some of them were written under its lineage */
}
Disk disk[N], shelf[N];

byte lineages = 1, entries, swaps, eras;
byte forfeit;		/* the entries that an operator has given up */
byte crossed = 1;	/* the first, and those that the twin has confirmed */
bit spoken;
byte bad = NOBODY;	/* the node that has changed disks since */
byte alone = NOBODY;	/* the node that leads as the only voter */
byte i, t;

#define ours(n)      lineage[disk[n].kin]
#define leads(n)     (disk[n].kin != 0 && ours(n).leader == n)
#define shown(n)     (disk[n].current -> disk[n].standing : NONE)
#define holder(n, l) (disk[n].kin == l && disk[n].current)
#define holders(l)   (holder(0, l) + holder(1, l) + holder(2, l))
#define within(a, b) (((a) & ~(b)) == 0)
#define acknowledged ((2 << entries) - 1)
#define noneRuns     (!leads(0) && !leads(1) && !leads(2))

#ifdef ONE_PEER
#define inForce(p) true
#else
#define inForce(p) (leads(p) || holders(disk[p].kin) >= 2)
#endif

#define overrides(p, n) (ours(p).parent == disk[n].kin && ours(p).overrides > ours(n).overrides)
#if defined(ANY_LATER)
#define chosen(p, n) true
#elif defined(ANY_PAIRED)
#define chosen(p, n) (overrides(p, n) || shown(p) >= PAIRED)
#elif defined(REFOUNDED)
#define chosen(p, n) (overrides(p, n) || shown(p) == REBUILT || shown(p) == PAIRED && ours(p).overrides > 0)
#else
#define chosen(p, n) (overrides(p, n) || shown(p) == REBUILT || shown(p) == PAIRED && ours(p).overrides > 0 && ours(p).fork != 0)
#endif

#define blank(n) (disk[n].standing < PAIRED)
#ifdef ANY_EARLIER
#define mayGoBack(n) true
#else
#define mayGoBack(n) blank(n)
#endif
#ifdef ANY_FORK
#define keptBy(n, p) ours(n).fork
#else
#define keptBy(n, p) disk[p].log
#endif
#define dispensable(n, p) within(disk[n].log, crossed | keptBy(n, p))
#define overrodeLater(n, p) (ours(n).overrides > 0 && disk[p].kin < disk[n].kin)
#ifdef OUTLIVED
#define outlived(n, p) (overrodeLater(n, p) && leads(p))
#else
#define outlived(n, p) (overrodeLater(n, p) && leads(p) && dispensable(n, p))
#endif
#define astray(n, p) (disk[n].standing != NONE && (ours(p).parent != disk[n].kin || !within(disk[n].log, ours(p).fork)))

#ifdef DROPPED
#define ERAS         3
#define member(n, l) (n != 2 || l != 1)
#else
#define ERAS         0
#define member(n, l) true
#endif
#if !defined(DROPPED) || defined(UNCROSSED)
#define wentOn(n, p) false
#elif defined(RUNNING_ONLY)
#define wentOn(n, p) leads(n)
#else
#define wentOn(n, p) (leads(n) || ours(p).parent != disk[n].kin || disk[n].era > ours(p).forkEra)
#endif
#define wentOnBeside(n, p) (disk[p].kin > disk[n].kin && ours(p).overrides > 0 && chosen(p, n) && !blank(n) && wentOn(n, p))

inline stop(n) {
	if
	:: leads(n) -> ours(n).leader = NOBODY; alone = (alone == n -> NOBODY : alone)
	:: else
	fi
}

inline giveWay(n, p) {
	printf("%d gives way to %d\n", n, p);
	assert(within(disk[n].log, forfeit | disk[p].log | ours(p).fork | crossed));
	disk[n].kin = disk[p].kin; disk[n].log = 0; disk[n].standing = NONE; disk[n].current = 0
}

inline lead(n) {
	ours(n).leader = n;
	eras = (eras < ERAS -> eras + 1 : eras);
	disk[n].era = eras;
	disk[n].current = 1;
	disk[n].standing = (disk[n].standing == NONE -> FOUNDED : disk[n].standing)
}

inline branch(n, overridden) {
	lineages++;
	printf("%d starts lineage %d\n", n, lineages);
	lineage[lineages].parent = disk[n].kin;
	lineage[lineages].overrides = ours(n).overrides + overridden;
	lineage[lineages].fork = disk[n].log;
	lineage[lineages].forkEra = disk[n].era;
	disk[n].kin = lineages;
	lead(n)
}

inline choose(n) {
	printf("an operator chooses the log of %d\n", n);
	spoken = 1;
	forfeit = forfeit | acknowledged & ~disk[n].log
}

#define mayAcknowledge(n) (leads(n) && disk[n].standing >= PAIRED && entries < ENTRIES)

inline acknowledge(n) {
	entries++;
	printf("%d acknowledges entry %d\n", n, entries);
	disk[n].log = disk[n].log | 1 << entries
}

inline copy(n, l) { disk[n].log = disk[l].log; disk[n].era = disk[l].era; disk[n].standing = disk[l].standing; disk[n].current = 1 }

#define exchange(field) t = disk[me].field; disk[me].field = shelf[me].field; shelf[me].field = t; t = 0
#define backs(n, c)     (disk[n].kin == disk[c].kin && within(disk[n].log, disk[c].log) && disk[n].standing <= disk[c].standing && !leads(n))
#define unanimous(c)    (backs(0, c) && backs(1, c) && (backs(2, c) || !member(2, disk[c].kin)) && member(c, disk[c].kin) && (ERAS == 0 || eras < ERAS))

proctype pair(byte me, peer) {
	do
	:: d_step { leads(peer) && disk[me].kin == disk[peer].kin && member(me, disk[me].kin) -> copy(me, peer) }
	:: d_step { mayAcknowledge(peer) && disk[me].kin == disk[peer].kin && member(me, disk[me].kin) -> acknowledge(peer); copy(me, peer) }
	:: d_step { !leads(me) && disk[peer].kin > disk[me].kin && !astray(me, peer) -> disk[me].kin = disk[peer].kin; disk[me].current = 0 }
	:: d_step { !leads(me) && disk[peer].kin > disk[me].kin && astray(me, peer) && inForce(peer) && (blank(me) || chosen(peer, me)) && !wentOnBeside(me, peer) -> giveWay(me, peer) }
	:: d_step { wentOnBeside(me, peer) && inForce(peer) && dispensable(me, peer) -> stop(me); giveWay(me, peer) }
	:: d_step { outlived(me, peer) -> stop(me); giveWay(me, peer) }
	:: d_step { !leads(me) && disk[peer].kin < disk[me].kin && shown(peer) >= PAIRED && mayGoBack(me) && inForce(peer) -> giveWay(me, peer) }
	od
}

proctype node(byte me) {
	do
	:: d_step { leads(me) -> stop(me) }
	:: d_step { swaps < SWAPS && (!spoken || bad == NOBODY || bad == me) ->
		printf("%d changes disks\n", me);
		stop(me);
		swaps++; bad = (spoken -> me : NOBODY);
		exchange(kin); exchange(log); exchange(era); exchange(standing); exchange(current) }
	:: d_step { unanimous(me) && disk[me].standing != NONE -> lead(me) }
	:: d_step { unanimous(me) && disk[me].standing == NONE && lineages < LINEAGES -> branch(me, 0) }
	:: d_step { noneRuns && lineages < LINEAGES -> choose(me); branch(me, 1); alone = me }
	:: d_step { leads(me) && disk[me].standing == FOUNDED -> disk[me].standing = PAIRED }
	:: d_step { leads(me) && disk[me].standing == FOUNDED -> choose(me); disk[me].standing = REBUILT }
	:: d_step { mayAcknowledge(me) && alone == me -> acknowledge(me) }
	:: d_step { leads(me) -> crossed = crossed | disk[me].log }
	od
}

init {
	atomic {
		d_step {
			for (i : 0 .. N - 1) { disk[i].kin = 1; disk[i].log = 1; disk[i].standing = PAIRED; disk[i].current = 1 }
		}
		run node(0); run pair(0, 1); run pair(0, 2);
		run node(1); run pair(1, 0); run pair(1, 2);
		run node(2); run pair(2, 0); run pair(2, 1)
	}
}
