/*
 * The relays of the caps (internal/pricing/serve/relay.go): a read that is answered by way of other
 * nodes, each of which numbers its own rounds, has every cap that was acknowledged before it began.
 *
 * Node 0 is the holder, the nodes above it are relays, and the last is the caps' log. A message stays
 * on the network until the next on its route replaces it, so it may come late, often or never.
 *
 * Each of these takes one safeguard out, and must break the assertion:
 *   FROM_MEMORY  a relay answers with what it last heard
 *   JOINS_ROUND  a question waits only for the round that is under way
 *   LATEST_SEQ   an answer bears the latest seq that its asker has used
 *   ANY_SESSION  a restarted relay takes its former self's answers
 */

#ifndef ROUNDS
#define ROUNDS 2
#endif
#define LOG 3
#define RESTARTER 1

typedef Message { byte seq; bit session, caps }
typedef Node {
	byte seq;	/* of its last round */
	bit session;
	Message question, answer;	/* on the network, from it and to it */
	/* The question that waits here, unless waiter.seq is zero. */
	Message waiter;
	byte asker, after
}
Node node[LOG];

bit capped, due;

inline reply(to, number, life, value) {
	node[to].answer.seq = number;
	node[to].answer.session = life;
	node[to].answer.caps = value
}

inline forget(n) {
	node[n].waiter.seq = 0;
	node[n].waiter.session = 0;
	node[n].asker = 0;
	node[n].after = 0
}

inline receive(n, from) {
	node[n].waiter.seq = node[from].question.seq;
	node[n].waiter.session = node[from].question.session;
	node[n].asker = from;
#ifdef JOINS_ROUND
	node[n].after = (node[n].seq > 0 -> node[n].seq - 1 : 0)
#else
	node[n].after = node[n].seq
#endif
}

#ifdef ANY_SESSION
#define mine(n) true
#else
#define mine(n) (node[n].answer.session == node[n].session)
#endif
#define answered(n) (node[n].waiter.seq != 0 && mine(n) && node[n].after < node[n].answer.seq && node[n].answer.seq <= node[n].seq)
#ifdef LATEST_SEQ
#define label(n) node[node[n].asker].question.seq
#else
#define label(n) node[n].waiter.seq
#endif

active [LOG] proctype confirmer() {
	byte n = _pid;
	do
	:: d_step { node[n].waiter.seq != 0 && node[n].seq < ROUNDS ->
		node[n].seq++;
		node[n].question.seq = node[n].seq;
		node[n].question.session = node[n].session
	}
	:: d_step { node[n].question.seq != 0 -> reply(n, node[n].question.seq, node[n].question.session, capped) }

	:: d_step { n == 0 -> node[0].waiter.seq = 1; node[0].after = node[0].seq; due = capped }
	:: d_step { n == 0 && answered(0) -> assert(node[0].answer.caps >= due) }

	:: d_step { n >= 1 && node[n - 1].question.seq != 0 -> receive(n, n - 1) }
	:: d_step { n >= 2 && node[n - 2].question.seq != 0 -> receive(n, n - 2) }
	:: d_step { n >= 1 && answered(n) ->
		reply(node[n].asker, label(n), node[n].waiter.session, node[n].answer.caps);
		forget(n)
	}
#ifdef FROM_MEMORY
	:: d_step { n >= 1 && node[n].waiter.seq != 0 && node[n].answer.seq != 0 ->
		reply(node[n].asker, label(n), node[n].waiter.session, node[n].answer.caps)
	}
#endif
	:: d_step { n == RESTARTER && !node[n].session -> node[n].session = 1; node[n].seq = 0; forget(n) }
	od
}

active proctype operator() { capped = 1 }
