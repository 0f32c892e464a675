/* What a signer needs before it counts a block as complete, and what it then reads from that block: examine,
 * gather and verdict in experiments/open/vouched-history.patch. The program doesn't have this rule.
 *
 * An epoch reads a block of its own round R, as a slot, or one of round R+2, as a parent of an anchor. Either way
 * it counts what the block's on-time parents reference. A run builds those parents, and their references to one
 * earlier place. A signer then holds any part of that, with any horizon that leaves epoch R undecided. If it takes
 * the block for complete, it must read what a signer that holds everything reads. */

#include "common.pml"

#define R 3
#define TWINS 3 /* blocks in the earlier place, numbered from 1 */
#define NOTHING 0
#define ABSENT (TWINS + 1) /* the author has no parent */
#ifndef VOUCHERS
#define VOUCHERS (LIARS + 1)
#endif

bool same_reading = true;  /* every signer finds the same blocks vouched for, and certified */
bool payload_held = true;  /* it holds the one that it orders or commits */
bool honestly_held = true; /* an honest signer holds each block that is vouched for, as its first in that place */

byte round;      /* the block's */
byte horizon;    /* every earlier epoch is certified */
byte switch_at;  /* the first epoch under the vouched rule */
byte settled_in; /* the epoch that settled the earlier place; R if none has yet */

byte references[TWINS + 1], seen[TWINS + 1]; /* by twin: how many parents reference it, and how many of those are at hand */
byte firsts;                                 /* the twins that an honest signer holds, complete */
byte author, absent, twin, v;
bool complete = true, excused, payload;

#ifdef BUG_DEEP_RULE_TOO_LONG
#define DEEP (horizon <= switch_at)
#else
#define DEEP (horizon < switch_at)
#endif

/* No place is settled before its own round's epoch. */
#define PARENT_MAY_BE_CLOSED (round - 1 < horizon)
#define READ_BY (round == R -> round : round - 2) /* the epoch */

#if defined(BUG_EXCUSE_HEADER_BY_PLACE)
#define HEADER_EXCUSED PARENT_MAY_BE_CLOSED
#elif defined(BUG_EXCUSE_HEADER_EARLY)
#define HEADER_EXCUSED (READ_BY <= horizon)
#else
#define HEADER_EXCUSED (DEEP -> PARENT_MAY_BE_CLOSED : READ_BY < horizon)
#endif

/* The first LIARS authors lie. A liar's parent is any one of its twins. */
inline make_parent() {
	if
	:: pick(twin, NOTHING, TWINS)
	:: absent < N - QUORUM -> twin = ABSENT
	fi;
	printf("the parent by %d references %d (0 is nothing, and %d no parent)\n", author, twin, ABSENT);
	if
	:: twin == ABSENT -> absent++
	:: else ->
		references[twin]++;
		if
		:: author >= LIARS -> firsts = firsts | ONE(twin)
		:: author < LIARS
#ifdef BUG_REFERENCE_INCOMPLETE
		:: true
#endif
		fi;
		if
		:: seen[twin]++
		:: printf("  the signer lacks its header\n"); complete = complete && HEADER_EXCUSED; excused = true
		fi
	fi;
	twin = 0;
	author++
}

/* Twins are taken in the order of their hashes, so only the first that is vouched for is ordered. */
inline read_block() {
	for (v : 1 .. TWINS) {
		CHECK(honestly_held, references[v] < VOUCHERS || HAS(firsts, v));
		if
		:: payload = true
		:: payload = false;
#ifndef BUG_PAYLOAD_NOT_NEEDED
			complete = complete && (seen[v] < VOUCHERS || settled_in < horizon)
#endif
		fi;
		twin = twin | (seen[v] >= VOUCHERS && !payload) << v
	}
	if
	:: complete && horizon <= R && settled_in == R ->
		for (v : 1 .. TWINS) {
			printf("twin %d has %d references, and the signer counts %d\n", v, references[v], seen[v]);
			CHECK(same_reading, (seen[v] >= VOUCHERS) == (references[v] >= VOUCHERS) && (seen[v] >= QUORUM) == (references[v] >= QUORUM))
		};
		CHECK(payload_held, !twin);
		GOAL(references[1] >= VOUCHERS && horizon == R, "goal: a signer that has just joined orders a late block");
		GOAL(references[1] >= VOUCHERS && DEEP, "goal: a block that the deep rule accepted is read by the vouched one");
		GOAL(references[1] >= QUORUM && round > R, "goal: an anchor's parent certifies");
		GOAL(references[1] && references[1] < VOUCHERS, "goal: a twin is left out")
	:: else ->
		GOAL(complete && excused, "goal: a header is excused");
		GOAL(complete && twin, "goal: a payload is excused")
	fi
}

active proctype signer() {
	atomic {
		if
		:: round = R; pick(settled_in, R - 2, R)
		:: round = R + 2; settled_in = R
		fi;
		pick(horizon, 1, R + 3);
		pick(switch_at, 1, R);
		printf("a block of round %d; the horizon is %d, and the rule began at %d\n", round, horizon, switch_at)
	}
	do
	:: atomic { author < N -> make_parent() }
	:: atomic { author == N -> read_block(); break }
	od
}
