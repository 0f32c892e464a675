/* The verdict on one slot of round r: weigh, judge and certifiedBelow in internal/core/order/commit.go.
 *
 * A run builds rounds r+1 and r+2 of a DAG, and the history of one anchor. Evidence only adds up as
 * blocks arrive, so a signer can reach a direct verdict, in some order of delivery, exactly if the
 * whole DAG holds the evidence. The run collects every such verdict, and the anchor's. They must be
 * one and the same. anchors.pml shows that signers then agree on the anchor too.
 *
 * The anchor's history holds a quorum or more of round r+2, twins included. That also covers the
 * vouched rule, which reads only the anchor's parents.
 *
 * Each round has its own equivocators, LIARS at most, who sign any number of blocks in it. */

#include "common.pml"

#ifndef TWINS
#define TWINS 2 /* blocks in the slot, numbered from 1 in the order of their hashes */
#endif
#define SKIP 0          /* as a verdict; as support, "nothing in this slot" */
#define ANY (TWINS + 1) /* an equivocator's support: it has a block for each choice */

/* The fast commit, which the program doesn't have, takes a block that everyone supports. Two changes
 * go with it. */
#if defined(FAST) && !defined(BUG_ONE_STEP_SKIP) && !defined(BUG_KEEP_DEEP_VERDICTS)
#define TWO_STEP_SKIP
#endif
#if defined(FAST) && !defined(BUG_ANCHOR_IGNORES_SUPPORT)
#define ANCHOR_COUNTS_SUPPORT
#endif
#ifndef VOUCHERS
#define VOUCHERS (LIARS + 1)
#endif

bool one_verdict = true;

byte support[N];              /* by author of round r+1 */
byte certifiers[TWINS + 1];   /* by twin: how many authors of round r+2 certify it; by SKIP: vouch for none */
byte anchor_authors;          /* how many authors of round r+2 the anchor's history has, up to a quorum */
byte anchor_certified;        /* the verdicts that are certified in that history */
byte anchor_misses;           /* the twins that some block of round r+2 in that history doesn't vouch for */

byte author, equivocators, certified, vouched, references[TWINS + 1];
bool anchored;
byte a, v, count;

inline support_of(who) {
	if
	:: support[who] == ANY -> pick(v, SKIP, TWINS)
	:: else -> v = support[who]
	fi
}

inline make_supporters() {
	for (a : 0 .. N - 1) {
		if
		:: pick(support[a], SKIP, TWINS)
		:: equivocators < LIARS -> support[a] = ANY; equivocators++
		fi;
		printf("r+1: %d supports %d (0 is nothing, %d anything)\n", a, support[a], ANY);
#ifdef SORTED
		/* No rule ties an author's block to its blocks in other rounds, so their order is immaterial. */
		if
		:: a > 0 && support[a] < support[a - 1] -> goto end
		:: else
		fi
#endif
	}
	equivocators = 0
}

inline join_anchor() {
	anchored = true;
	for (v : 1 .. TWINS) {
		anchor_certified = anchor_certified | (SIZE(references[v]) >= QUORUM) << v
	}
#if defined(BUG_ANY_PARENT_VOUCHES)
	anchor_misses = (anchor_authors -> anchor_misses & ~vouched : ~vouched)
#elif defined(ANCHOR_COUNTS_SUPPORT)
	anchor_misses = anchor_misses | ~vouched
#endif
}

/* One block of round r+2. It references a quorum or more of round r+1, one block of each author. */
inline make_certifier() {
	count = 0;
	for (a : 0 .. N - 1) {
		if
		:: support_of(a); references[v] = references[v] | ONE(a)
		:: count < N - QUORUM -> count++
		fi
	}
	for (v : 1 .. TWINS) {
		vouched = vouched | (SIZE(references[v]) >= VOUCHERS) << v
	}
	if
	:: printf("r+2: a block by %d, in the anchor's history\n", author); join_anchor()
	:: printf("r+2: a block by %d\n", author)
	fi;
	for (v : SKIP .. TWINS) {
		printf("     references %d supporters of %d\n", SIZE(references[v]), v);
		certified = certified | (v == SKIP -> !vouched : SIZE(references[v]) >= QUORUM) << v;
		references[v] = 0
	}
	vouched = 0;
	count = 0
}

inline next_author() {
	for (v : SKIP .. TWINS) {
		certifiers[v] = certifiers[v] + HAS(certified, v)
	}
	anchor_authors = MIN(anchor_authors + anchored, QUORUM);
	certified = 0;
	anchored = false;
	author++
}

/* The verdicts that some signer may reach, as sets. */
byte direct, fast, by_anchor;

inline judge_directly() {
	for (v : SKIP .. TWINS) {
		count = 0;
		for (a : 0 .. N - 1) {
			count = count + (support[a] == v || support[a] == ANY)
		}
#if defined(BUG_SKIP_WITHOUT_SHUNNING)
		direct = direct | (certifiers[v] >= QUORUM) << v;
#elif defined(TWO_STEP_SKIP)
		direct = direct | (certifiers[v] >= QUORUM && (v != SKIP || count >= QUORUM)) << v;
#else
		direct = direct | ((v == SKIP -> count : certifiers[v]) >= QUORUM) << v;
#endif
#ifdef FAST
		fast = fast | (v != SKIP && count == N) << v
#endif
	}
}

inline judge_by_anchor() {
	by_anchor = anchor_certified;
#ifdef BUG_SKIP_WITHOUT_ANCHOR
	by_anchor = 0;
#endif
#ifdef ANCHOR_COUNTS_SUPPORT
	for (v : 1 .. TWINS) {
		by_anchor = (!by_anchor && !HAS(anchor_misses, v) -> ONE(v) : by_anchor)
	}
#endif
	by_anchor = (by_anchor -> by_anchor : ONE(SKIP))
}

/* An anchor three or more rounds on has a quorum of round r+2 in its history. */
#ifdef BUG_ANCHOR_TWO_ROUNDS_ON
#define ANCHOR_IS_VALID (anchor_authors == 1)
#else
#define ANCHOR_IS_VALID (anchor_authors == QUORUM)
#endif

inline goals() {
	GOAL(direct == ONE(1), "goal: a direct commit");
	GOAL(direct == ONE(TWINS), "goal: a direct commit of the other twin");
	GOAL(direct == ONE(SKIP), "goal: a direct skip");
	GOAL(!direct && by_anchor == ONE(1), "goal: only the anchor commits");
	GOAL(!direct && by_anchor == ONE(SKIP), "goal: only the anchor skips");
#if N > QUORUM
	GOAL(certifiers[1] && by_anchor == ONE(SKIP), "goal: the anchor misses a certificate");
#endif
#ifdef FAST
	GOAL(fast && !anchor_certified, "goal: a fast commit that the anchor sees no certificate of");
#endif
}

active proctype dag() {
	atomic { make_supporters() }
	do
	:: atomic { author < N -> make_certifier(); next_author() }
	:: atomic { author < N && equivocators < LIARS -> equivocators++ }
		do
		:: atomic { make_certifier() }
		:: atomic { next_author(); break }
		od
	:: atomic {
		author == N && ANCHOR_IS_VALID ->
		judge_directly();
		judge_by_anchor();
		printf("verdicts as sets, where 1 is a skip: direct %d, fast %d, by the anchor %d\n", direct, fast, by_anchor);
		CHECK(one_verdict, SIZE(direct | fast | by_anchor) == 1);
		goals();
		break
	}
	:: author == N && !ANCHOR_IS_VALID -> break
	od;
end:
	skip
}
