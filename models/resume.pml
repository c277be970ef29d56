/*
 * The two phases of a resume (internal/log/recovery/orders.go), and when a voter of an abandoned log may join the
 * log that replaced it (internal/log/shard/crossed.go). After a reboot an election needs every voter, and only a
 * leader ships events. So no voter may have left while the twin lacks an acknowledged event.
 *
 * The log is always the same four entries, so a disk is the number that it has. Any voter may fall behind for any time.
 *
 * Each of these takes one safeguard out, and must break the assertion:
 *   MOST_VOTERS  the log opens once the first phase is committed
 *   ONE_PHASE    the log opens if no voter has left yet
 *   ONLY_APPLIED a voter goes by the entries that it knows to be committed
 */

#define PREPARED 1
#define RESUMED  2
#define EVENT    3
#define SHIPPED  4	/* says that the twin has the event */

byte disk[N], applied[N];
bit left[N];
byte proposed, committed, leavers;
byte holders[SHIPPED + 1];

#if defined(MOST_VOTERS)
#define mayOpen true
#elif defined(ONE_PHASE)
#define mayOpen (leavers == 0)
#else
#define mayOpen (holders[PREPARED] == N)
#endif

#ifdef ONLY_APPLIED
#define knowsOfResume(n) (applied[n] >= PREPARED || disk[n] >= RESUMED)
#else
#define knowsOfResume(n) (disk[n] >= PREPARED)
#endif

#define check assert(leavers == 0 || committed < EVENT || proposed == SHIPPED)

active proctype leader() {
	do
	:: d_step { proposed == committed && proposed < SHIPPED && (proposed != PREPARED || mayOpen) -> proposed++ }
	:: d_step { committed < proposed && 2 * holders[proposed] > N -> committed++; check }
	od
}

active [N] proctype voter() {
	byte me = _pid - 1;
	do
	:: d_step { !left[me] && disk[me] < proposed -> disk[me]++; holders[disk[me]]++ }
	:: d_step { !left[me] && applied[me] < committed && applied[me] < disk[me] -> applied[me]++ }
	:: d_step { !left[me] && (!knowsOfResume(me) || disk[me] == SHIPPED) -> left[me] = 1; leavers++; check }
	od
}
