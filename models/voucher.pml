/*
 * A standby that repeats one cell's multiplier (internal/ownership/lease/voucher.go,
 * and the deputy of internal/state/replica): no read returns a lower
 * (epoch, version) than one that returned before it began.
 *
 * A voucher is a length of time, so unlike ownership.pml this model has a clock.
 * That one shows that a lease is safe however slow its grant, so here a renewal is
 * one step. A slow request only shortens a voucher, so requests take no time.
 * Bulletins may be lost or delayed, and anybody may stop for any time. As there,
 * reads are in order if the rights to them are, and each is checked as it arises.
 *
 * Each of these takes one safeguard out, and must break an assertion:
 *   PAST_STEP      a voucher outlasts the next step
 *   PAST_LEASE     or the publisher's lease
 *   EARLY_RELEASE  the range is released under a voucher
 *   ANY_GRANT      a grant raises an epoch under a voucher
 *   FROM_BULLETIN  a deputy counts a voucher from its arrival, not from the request
 *   SKIP_GAP       it goes on past a lost bulletin
 *   ANY_ZONES      its zone table need not be the publisher's
 *   NO_OWN_LEASE   its own lease need not be running
 */

#ifndef TICKS
#define TICKS 4
#endif
#ifndef RISES
#define RISES 1		/* overrides, takeovers and handovers */
#endif
#define LEASE 3
#define STEP  2

#define PUBLISHER 0
#define DEPUTY    1
#define min(a, b) (a < b -> a : b)

/* A zone table is twice the region term, plus one while the zone is leaving. */
#define staying(table)              ((table) % 2 == 0)
#define stamp(table, term, version) ((table) * 64 + (term) * 16 + (version))
#define SUCCESSOR 32767		/* another holder's, or the twin's */

byte now, rises;
short latest;		/* the highest stamp that a read may have returned */

/* The shard. */
byte table, term = 1;
byte seen[2], expires[2];	/* by session */

/* The two nodes' standings. */
byte known[2], until[2];

/* The publisher. */
byte held, version, nextStep, vouched, sent;
bit released;

/* What is on its way. */
typedef Bulletin {
	bit present, quoted;
	byte seq, version;
	byte term, table, asked, lasts
}
Bulletin bulletin;

/* The deputy. */
byte next, copy, voucherTerm, voucherTable, voucherUntil;

#define publishes (held && now < until[PUBLISHER] && staying(known[PUBLISHER]))

#ifdef ANY_ZONES
#define sameZones true
#else
#define sameZones (known[DEPUTY] == voucherTable)
#endif
#ifdef NO_OWN_LEASE
#define inSession true
#else
#define inSession (now < until[DEPUTY])
#endif
#define repeats (voucherTerm && now < voucherUntil && sameZones && inSession && staying(known[DEPUTY]))

#define published stamp(known[PUBLISHER], held, version)
#define repeated  stamp(known[DEPUTY], voucherTerm, copy)

inline checkRights() {
	latest = (publishes && published > latest -> published : latest);
	latest = (repeats && repeated > latest -> repeated : latest);
	assert(!publishes || published == latest);
	assert(!repeats || repeated == latest)
}

active proctype time() {
	do
	:: d_step { now < TICKS -> now++ }
	od
}

#define heard(n) (now >= expires[n] || seen[n] == table)

active proctype shard() {
	do
	:: d_step { rises < RISES -> rises++; term++ }
	:: d_step { rises < RISES -> rises++; table = table / 2 * 2 + 2 }
	:: d_step { rises < RISES && staying(table) -> rises++; table++ }
	:: d_step { !staying(table) && heard(PUBLISHER) && heard(DEPUTY) -> latest = SUCCESSOR; rises = RISES; checkRights() }
	:: d_step { released || held && now >= expires[PUBLISHER] -> latest = SUCCESSOR; released = 1; checkRights() }
	od
}

inline renew(n) { seen[n] = known[n]; expires[n] = now + LEASE }
inline takeGrant(n) { known[n] = table; until[n] = now + LEASE }

#ifdef ANY_GRANT
#define mustIgnore false
#else
#define mustIgnore (now < vouched && (term != held || table / 2 != known[PUBLISHER] / 2))
#endif
#ifdef EARLY_RELEASE
#define mayRelease true
#else
#define mayRelease (now >= vouched)
#endif

/* The first bulletin has every quote, and later ones only what the step changed. */
inline step(change) {
	version = version + change; nextStep = now + STEP;
	bulletin.present = 1; bulletin.seq = sent; bulletin.quoted = change || sent == 0; bulletin.version = version;
	sent++;
	if
	:: held && now < until[PUBLISHER] ->
#if defined(PAST_STEP)
		vouched = min(nextStep + 1, until[PUBLISHER]);
#elif defined(PAST_LEASE)
		vouched = nextStep;
#else
		vouched = min(nextStep, until[PUBLISHER]);
#endif
		bulletin.term = held; bulletin.table = known[PUBLISHER];
		bulletin.asked = now; bulletin.lasts = vouched - now
	:: else -> bulletin.term = 0; bulletin.table = 0; bulletin.asked = 0; bulletin.lasts = 0
	fi;
	checkRights()
}

active proctype publisher() {
	do
	:: d_step { !released ->
		renew(PUBLISHER);
		if
		:: mustIgnore
		:: else -> takeGrant(PUBLISHER); held = term
		fi;
		checkRights() }
	:: d_step { held && mayRelease -> held = 0; released = 1 }
	:: d_step { now >= nextStep -> step(0) }
	:: d_step { now >= nextStep -> step(1) }
	od
}

#ifdef SKIP_GAP
#define follows (bulletin.seq == next || next > 0 && bulletin.seq > next)
#else
#define follows (bulletin.seq == next)
#endif

active proctype deputy() {
	do
	:: d_step { renew(DEPUTY); takeGrant(DEPUTY); checkRights() }
	:: d_step { bulletin.present && follows ->
		next = bulletin.seq + 1;
		copy = (bulletin.quoted -> bulletin.version : copy);
		voucherTerm = bulletin.term; voucherTable = bulletin.table;
#ifdef FROM_BULLETIN
		voucherUntil = now + bulletin.lasts;
#else
		voucherUntil = bulletin.asked + bulletin.lasts;
#endif
		checkRights() }
	od
}
