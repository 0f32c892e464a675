/* Interleaved orders, which the program doesn't have: experiments/variants/interleaved-orders.patch.
 *
 * A block of round r builds on round r-STRIDE, so each remainder makes a DAG of its own, and slot.pml and anchors.pml hold
 * for it unchanged. What is new is shared between them: a signer has one last round, it may jump over rounds, and epochs
 * follow the rounds of all lanes in turn.
 *
 * Signers see any part of the blocks that exist. LIARS of them sign in any round, and stop when they like. A round is
 * decided at the earliest once a quorum has signed two steps further on in its lane. */

#include "common.pml"

#ifndef STRIDE
#define STRIDE 2
#endif
#ifndef R
#define R 7 /* rounds, from 1 */
#endif
#define HONEST (N - LIARS)

#ifdef BUG_INDEX_TOO_LOW
#define DECIDING (2 * STRIDE + 1)
#else
#define DECIDING (2 * STRIDE)
#endif

bool read_is_fresh = true; /* whoever asks a quorum for their Decidable hears of every decided epoch */
bool no_lane_starves = true; /* once the liars fall silent, the honest signers go on by themselves */

byte authors[R + 1]; /* by round: how many have signed, as far as the honest signers can know */
byte lied[R + 1];
byte last[HONEST];
byte decided;
byte s, r, count;

#define HAS_QUORUM(round) ((round) < 1 || authors[(round)] >= QUORUM)
#define MAY_SIGN(who) (last[who] < R && HAS_QUORUM(last[who] + 1 - STRIDE))

#ifdef BUG_JUMP_TO_ANY_QUORUM
#define MAY_JUMP(who) (last[who] + 2 <= R && (HAS_QUORUM(last[who] + 1) || HAS_QUORUM(last[who] + 2)))
#else
#define MAY_JUMP(who) (last[who] + 1 <= R && HAS_QUORUM(last[who] + 1))
#endif

inline check_reads() {
	count = 0;
	for (s : 0 .. HONEST - 1) {
		count = count + (last[s] >= decided + DECIDING)
	}
	/* A quorum that answers leaves out N - QUORUM honest signers at most. */
	CHECK(read_is_fresh, count > N - QUORUM);
	GOAL(decided > STRIDE, "goal: a lane decides its second round")
}

inline check_progress() {
	count = 0;
	for (s : 0 .. HONEST - 1) {
		count = count + (MAY_SIGN(s) || MAY_JUMP(s) || last[s] == R)
	}
	CHECK(no_lane_starves, count > 0)
}

active proctype group() {
	do
	:: atomic {
		pick(s, 0, HONEST - 1);
		if
		:: MAY_SIGN(s) -> last[s]++; authors[last[s]]++
		:: MAY_JUMP(s) -> last[s]++; GOAL(true, "goal: a signer jumps over a round")
		:: else
		fi;
		check_progress();
		s = 0; count = 0
	}
	:: atomic {
		pick(r, 1, R);
		if
		:: lied[r] < LIARS && HAS_QUORUM(r - STRIDE) -> lied[r]++; authors[r]++
		:: else
		fi;
		r = 0
	}
	:: atomic {
		decided + 1 + 2 * STRIDE <= R && HAS_QUORUM(decided + 1 + 2 * STRIDE) ->
		decided++;
		check_reads();
		s = 0; count = 0
	}
	od
}
