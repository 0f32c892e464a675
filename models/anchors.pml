/* The choice of anchors: judge and anchor in internal/core/order/commit.go, at two honest signers.
 *
 * A slot's verdict rests on later slots, so a run goes from the newest round down, without end. Each
 * signer holds any part of the direct evidence. All that is assumed is what slot.pml shows: a slot
 * has at most one direct verdict, and then every anchor gives that one. Otherwise two anchors may
 * give any two.
 *
 * Where a whole round is skipped, its anchor is the next round's. Under VOUCHED, which the program
 * doesn't have, it is a block that the anchor two rounds later vouches for. The two rules never read
 * each other's verdicts. */

#include "common.pml"

#define UNDECIDED 0
#define SKIP 1
#define LAST_TWIN 3 /* verdicts 2 and 3 commit one of two twins */
#define BLOCK(verdict) ((verdict) + 1) /* a name that no later block has: see rename */

bool same_verdict = true;

/* first[k] is the anchor in the round that lies k on: the block of its first slot that the signer doesn't
 * skip. It is UNDECIDED if that slot is. */
typedef Signer { byte first[4]; byte verdict }
Signer signer[2];

#define ANCHOR(s) signer[s].first[3]

byte slot = N, direct, by_anchor, s, k;

inline judge() {
	if
	:: direct != UNDECIDED -> signer[s].verdict = direct
	:: ANCHOR(s) == UNDECIDED -> signer[s].verdict = UNDECIDED
	:: ANCHOR(s) != UNDECIDED ->
		if
		:: direct != UNDECIDED -> by_anchor = direct
		:: direct == UNDECIDED && (s == 0 || ANCHOR(0) != ANCHOR(1)) -> pick(by_anchor, SKIP, LAST_TWIN)
		:: else /* the same anchor has the same history */
		fi;
		signer[s].verdict = by_anchor
	fi;
	if
	:: signer[s].verdict > SKIP -> signer[s].first[0] = BLOCK(signer[s].verdict)
#ifndef BUG_PASS_OVER_UNDECIDED
	:: signer[s].verdict == UNDECIDED -> signer[s].first[0] = UNDECIDED
#endif
	:: else
	fi
}

/* It only matters whether two blocks are the same. Calling them 1 and 2 keeps the states finite. */
inline rename() {
	signer[1].first[0] = (!signer[1].first[0] -> UNDECIDED : 1 + (signer[1].first[0] != signer[0].first[0]));
	signer[0].first[0] = (!signer[0].first[0] -> UNDECIDED : 1)
}

#define BOTH_DECIDED (signer[0].verdict != UNDECIDED && signer[1].verdict != UNDECIDED)

inline judge_slot() {
	slot--;
	pick(direct, UNDECIDED, LAST_TWIN);
	for (s : 0 .. 1) {
		judge()
	}
	printf("slot %d: verdicts %d and %d\n", slot, signer[0].verdict, signer[1].verdict);
	CHECK(same_verdict, !BOTH_DECIDED || signer[0].verdict == signer[1].verdict);
	GOAL(BOTH_DECIDED && direct == UNDECIDED, "goal: both decide by an anchor");
	GOAL(BOTH_DECIDED && ANCHOR(0) && !ANCHOR(1), "goal: both decide, and only one has an anchor");
	rename();
	direct = 0; by_anchor = 0; signer[0].verdict = 0; signer[1].verdict = 0
}

inline round_before() {
	for (s : 0 .. 1) {
		for (k : 0 .. 2) {
			signer[s].first[3 - k] = signer[s].first[2 - k]
		}
#if defined(BUG_FALLBACK_BY_OWN_VIEW)
		pick(signer[s].first[0], 1, 2)
#elif defined(BUG_RULES_MIXED)
		signer[s].first[0] = (s == 0 -> signer[s].first[2] : (signer[s].first[1] -> 3 : UNDECIDED))
#elif defined(VOUCHED)
		signer[s].first[0] = signer[s].first[2] /* the same block vouches for the same */
#endif
	}
	rename();
	printf("the round before\n");
	slot = N
}

active proctype judges() {
	do
	:: atomic { slot > 0 -> judge_slot() }
	:: atomic { slot == 0 -> round_before() }
	od
}
