/* Signers that forget what they signed: levelling and settling, in internal/core/group.
 *
 * The commit rule needs at most LIARS equivocators in each round. An honest signer on an old or empty
 * disk is one if it signs a round again. The model watches one round, R, while disks are lost any
 * number of times. All rounds above R+2 count as R+2, which only lets a signer be sound sooner.
 *
 * A signer's level is the highest round of which it holds a quorum's blocks, or its last epoch if that
 * is higher. It rises only when a step needs it to: knowing more only holds a signer back. For the
 * same reason an old disk holds nothing, and no witness ever has the asker's last block.
 *
 * With GAPS, any signer may also lose blocks from its log at any time, which is no fault. */

#include "common.pml"

#ifndef R
#define R 3
#endif
#define HIGHEST (R + 1) /* the level that stands for all above it */

#ifndef RESTARTS
#define RESTARTS 1 /* how many signers may be recovering from a plain restart at once */
#endif

#ifdef BUG_ORIGINALS_ALONE
#define WITNESSES (N - QUORUM + 1)
#else
#define WITNESSES (QUORUM - 1)
#endif

/* Conditions of a disk. It is intact again only when the signer is sound. */
#define INTACT 0
#define OLD 1
#define EMPTIED 2
#define PROVISIONAL 3 /* emptied, and has levelled since */
#define LYING 4

/* Phases. */
#define SOUND 0
#define LEVELLING 1
#define SETTLING 2

/* ONLY_TWINS checks the first alone, so that a planted error must go all the way to it. */
bool few_equivocators = true; /* round R has at most LIARS */
bool sound_is_past = true;    /* a signer that forgot a block is sound only once it has executed that round */
bool order_kept = true;       /* a signer that starts after epoch R is decided levels beyond it, or to it under FAST */

typedef Signer {
	byte condition;
	byte phase;
	byte level;
	byte target;    /* levelling: the highest level testified. Settling: the epoch to wait for. */
	byte question;  /* levelling: a bit that no other open question has */
	byte answers;
	byte late;      /* epoch R was decided before it asked */
	byte owes;      /* the questions to which its answer would count */
	byte begun;     /* it has signed round top+1, in some life */
	byte blocks;    /* how many it has signed for round R, in all its lives, up to two */
	byte remembers; /* its disk has its block of round R, or has executed that epoch */
	byte abstains;  /* from round R, until it restarts */
#ifdef GAPS
	byte relied;    /* the level that its own blocks rest on, or that it had executed when it became sound */
#endif
	byte name
}
#include "signers.pml"

byte top; /* the highest round that a quorum has signed */
byte open; /* the questions in use */
byte round;

/* No epoch is decided before a quorum has signed the round two on, or the next one with the fast commit. */
#ifdef FAST
#define DECIDING 1
#else
#define DECIDING 2
#endif
#define DECIDED(epoch) (top >= MIN((epoch) + DECIDING, R + 2))

/* How many rounds past its level a signer settles. */
#ifndef SETTLE
#define SETTLE (4 - DECIDING)
#endif

inline close_question() {
	for (j : 0 .. N - 1) {
		peer.owes = peer.owes & ~me.question
	}
	open = open & ~me.question;
	me.question = 0
}

inline ask() {
	close_question();
	me.question = ~open & (open + 1);
	open = open | me.question;
	for (j : 0 .. N - 1) {
		peer.owes = peer.owes | (j != i -> me.question : 0)
	}
	me.phase = LEVELLING;
	me.target = me.level;
	me.answers = 0;
	me.late = DECIDED(R)
}

inline restart() {
#ifndef BUG_ANSWERS_FROM_ANY_LIFE
	me.owes = 0; /* an answer counts only from a life that the asker knew of before it asked */
#endif
	me.abstains = false;
	d_step { ask() }
}

#ifdef GAPS
#define RELY(on) me.relied = MAX(me.relied, on)

/* Until it has made up for the gaps it neither testifies nor signs, like a slow signer. So this is the moment at
 * which it has: it holds a quorum of the round below the highest that its log had. That covers the parents of its
 * own blocks, and any epoch that it had decided. The rest may be gone, such as what it matched when it levelled.
 * The restart that comes with it is a step of its own, since that is bounded and this is not. */
inline lose_blocks() {
	printf("%d has lost blocks from its log\n", me.name);
	GOAL(me.level > me.relied && me.condition == INTACT, "goal: gaps lower an intact signer's level");
#ifdef BUG_TESTIFY_WITH_GAPS
	me.relied = 0;
#endif
#ifdef BUG_NO_NOTE
	me.remembers = me.remembers && me.relied >= R;
#endif
	me.level = me.relied
}
#else
#define RELY(on) skip
#endif

inline lose_disk() {
	if
#ifndef ONLY_EMPTIED
	:: me.condition = OLD; printf("%d starts on an old disk\n", me.name)
#endif
#ifndef ONLY_OLD
	:: me.condition = EMPTIED; printf("%d starts on an empty disk\n", me.name)
#endif
	fi;
	me.remembers = false;
	me.level = 0;
#ifdef GAPS
	me.relied = 0;
#endif
	restart()
}

#define TESTIFIES (peer.condition != EMPTIED && (peer.condition != PROVISIONAL || me.condition != EMPTIED))

/* This is the moment at which the witness answers. The asker matches the answer any time later. */
inline hear() {
	printf("%d hears from %d: level %d\n", me.name, peer.name, peer.level);
	peer.owes = peer.owes & ~me.question;
	me.target = MAX(me.target, peer.level);
	me.answers++;
	if
	:: me.answers == WITNESSES -> close_question()
	:: else
	fi
}

#define EXECUTED_R (me.target >= R && me.level >= R && DECIDED(R))

inline be_sound() {
	printf("%d is sound\n", me.name);
	GOAL(me.blocks == 2 && me.condition != INTACT, "goal: a signer is sound after signing twins");
#ifndef ONLY_TWINS
	CHECK(sound_is_past, !me.blocks || me.remembers || EXECUTED_R);
#endif
	me.remembers = me.remembers || EXECUTED_R;
	me.abstains = me.abstains && !me.remembers;
	me.condition = INTACT;
	me.phase = SOUND;
	me.target = 0
}

inline end_levelling() {
	me.level = MAX(me.level, me.target);
	printf("%d has levelled, at %d\n", me.name, me.level);
	count_signers(j != i && peer.blocks == 2);
	GOAL(count == LIARS && me.blocks && !me.remembers, "goal: one more author of the round has lost its disk");
#ifndef ONLY_TWINS
	CHECK(order_kept, !me.late || me.level >= R + DECIDING - 1);
#endif
#ifndef BUG_NO_ABSTAINING
	me.abstains = me.level > R && !me.remembers;
#endif
	me.condition = (me.condition == EMPTIED -> PROVISIONAL : me.condition);
	me.phase = SETTLING;
	me.target = MIN(me.level + SETTLE, HIGHEST);
	me.answers = 0;
	me.late = false;
#ifdef BUG_SOUND_AFTER_LEVELLING
	be_sound()
#endif
}

#ifdef BUG_SIGN_BEFORE_LEVELLING
#define SIGNS true
#else
#define SIGNS (me.phase != LEVELLING)
#endif

inline sign() {
	printf("%d signs round %d\n", me.name, round);
	me.level = MAX(me.level, round - 1);
	RELY(round - 1);
	me.begun = me.begun || round > top;
	if
	:: round == R ->
		me.blocks = MIN(me.blocks + 1, 2);
		me.remembers = true;
		count_signers(peer.blocks == 2 || peer.condition == LYING);
		CHECK(few_equivocators, count <= LIARS)
	:: else
	fi;
	count_signers(peer.begun || peer.condition == LYING);
	if
	:: count >= QUORUM ->
		top++;
		for (j : 0 .. N - 1) {
			peer.begun = false
		}
	:: else
	fi;
	round = 0
}

/* A question that can't get enough answers any more is as good as none. */
inline drop_hopeless_questions() {
	for (i : 0 .. N - 1) {
		count_signers((peer.owes & me.question) != 0);
		if
		:: me.question && me.answers + count < WITNESSES ->
			close_question();
			me.answers = 0; me.target = 0; me.late = false
		:: else
		fi
	}
}

byte others_faulty, restarting;

inline step() {
	d_step {
		count_signers(j != i && peer.condition != INTACT);
		others_faulty = count;
		count_signers(j != i && peer.phase != SOUND && peer.condition == INTACT);
		restarting = count
	}
	if
	:: others_faulty < LIARS -> lose_disk()
	:: restarting < RESTARTS -> printf("%d restarts\n", me.name); restart()
#ifdef GAPS
	:: lose_blocks()
#ifdef BUG_GIVE_UP_ON_GAPS
	:: restarting < RESTARTS -> printf("%d gives up on its gaps\n", me.name); lose_disk() /* with no room for a fault */
#endif
#endif
	:: me.phase == LEVELLING -> printf("%d asks again\n", me.name); d_step { ask() }
	:: me.question ->
		pick(j, 0, N - 1);
		if
		:: peer.owes & me.question && TESTIFIES -> d_step { hear() }
		:: else
		fi
	:: me.answers == WITNESSES -> end_levelling()
	:: me.phase == SETTLING && DECIDED(me.target) -> me.level = MAX(me.level, me.target); RELY(me.target); be_sound()
	:: SIGNS && top >= R - 1 && !me.remembers && !me.abstains -> d_step { round = R; sign() }
	:: SIGNS && top + 1 != R && top < R + 2 -> d_step { round = top + 1; sign() }
	:: else
	fi;
	others_faulty = 0; restarting = 0;
	d_step { drop_hopeless_questions(); skip }
}

/* A liar has signed every round twice, and testifies to level 0. */
active proctype group() {
	atomic {
		name_signers();
		do
		:: i < LIARS -> me.condition = LYING; printf("%d lies\n", i); i++
		:: break
		od;
		sort_signers()
	}
	do
	:: atomic {
		pick(i, 0, N - 1);
		if
		:: me.condition != LYING -> step()
		:: else
		fi;
		sort_signers()
	}
	od
}
