/* Ending an era, with a change of one member. The program's statements name their committee, which is their era here.
 * Its eras that keep the members are the easier case, since each signer carries its mark along.
 *
 * The default run is one hand-over, from a leaver to a newcomer. Each era has one true order; the other models show
 * why. One request and one confirmation may come at any point. Whatever was signed may reach anyone at any time,
 * or never. A signer is what its disk holds, so a restart is only a delay.
 * Liars join every quorum that harms, and none that helps. Each era has its own LIARS.
 *
 * With AWAY, a run is CHANGES hand-overs, each reduced to its signatures, while keys go bad and a client is out of touch.
 *
 * Left out: wallets, time, lost or old disks, backups, and a change that is cancelled or replaced.
 *
 * A LIMIT is no error in a rule. It drops an assumption, to show that the design needs it. */

#include "common.pml"

#ifndef SIGNATURES
#define SIGNATURES QUORUM /* on an era */
#endif

byte i, j, count;

#define me signer[i]
#define peer signer[j]
#define count_signers(test) count = 0; for (j : 0 .. PEOPLE - 1) { count = count + (test) }

#ifndef AWAY

#define PEOPLE (N + 1)

/* Roles. */
#define STAYS 0
#define LEAVES 1
#define JOINS 2

/* Where a signer is. The newcomer begins outside both eras. */
#define OLD 0
#define NEW 1
#define OUTSIDE 2

bool request_kept = true;   /* the new era begins with whatever was acknowledged or signed, so no id gets a second template */
bool status_rises = true;   /* once a client has heard `confirmed`, no read in either era says less */
bool quorum_resumes = true; /* the honest signers can still get the certificate and the state, without the liars */

typedef Signer {
	byte role;
	byte lies;
	byte era;
	byte head;        /* the last old epoch that it has applied, durably */
	byte mark;        /* it has attested the confirmation */
	byte old_mark;    /* and did so in the old era */
	byte ready;       /* the order holds a block of its that says so */
	byte stored;      /* the final state is on its disk */
	byte endorsed;
	byte certificate
}
Signer signer[PEOPLE];

/* The old order: its last epoch, and those in which something happened, or 0. */
byte ordered, requested_in, confirmed_in, closing_in, ended_in;
bool acknowledged, told, certified;

#define APPLIED(s, epoch) ((epoch) && s.head >= (epoch))
#define IS_FINAL(epoch) ((epoch) && (epoch) <= ended_in)
#define WORKS_IN_OLD(s) (s.role != JOINS && (s.lies || s.era == OLD))
#define WORKS_IN_NEW(s) (s.role != LEAVES && (s.lies || s.era == NEW && s.stored))
#define SHOWS(s) (s.mark || (s.era == OLD -> APPLIED(s, confirmed_in) : IS_FINAL(confirmed_in)))

#ifdef BUG_ATTEST_WHILE_CLOSING
#define MAY_ATTEST true
#else
#define MAY_ATTEST (!APPLIED(me, closing_in) || APPLIED(me, confirmed_in))
#endif

#ifdef BUG_ERA_UNNAMED
#define NAMES_OLD_ERA true
#else
#define NAMES_OLD_ERA (me.era == OLD)
#endif

#ifdef BUG_READ_AFTER_END
#define MAY_READ true
#else
#define MAY_READ (!APPLIED(me, ended_in))
#endif

#ifdef BUG_APPLY_AFTER_END
#define PLAN_RUNS true
#else
#define PLAN_RUNS (!ended_in)
#endif

#ifdef BUG_ENDORSE_BEFORE_SYNC
#define MAY_ENDORSE APPLIED(me, ended_in)
#else
#define MAY_ENDORSE me.stored
#endif

/* Signers of one role are alike, so sorting merges states. */
inline sort_signers() {
	i = 0; j = 0; count = 0;
	c_code {
		for (int end = 1; end < PEOPLE; end++) {
			struct Signer *at = &now.signer[end], moved = *at;
			for (; at > now.signer && memcmp(at - 1, &moved, sizeof moved) > 0; at--) *at = at[-1];
			*at = moved;
		}
	}
}

inline order() {
	count_signers(WORKS_IN_OLD(peer));
	if
	:: count >= QUORUM && PLAN_RUNS && !requested_in -> ordered++; requested_in = ordered; printf("epoch %d plans the request\n", ordered)
	:: count >= QUORUM && !ended_in && !confirmed_in -> ordered++; confirmed_in = ordered; printf("epoch %d applies the confirmation\n", ordered)
	:: count >= QUORUM && !closing_in ->
		ordered++; closing_in = ordered; printf("epoch %d enacts the change\n", ordered);
#ifdef BUG_END_AT_ONCE
		ended_in = ordered
#endif
	:: count >= QUORUM && closing_in && !ended_in ->
		count_signers(peer.role != JOINS && (peer.lies || peer.ready));
		if
		:: count >= QUORUM ->
			ordered++; ended_in = ordered; printf("epoch %d ends the era\n", ordered);
			for (j : 0 .. PEOPLE - 1) { peer.ready = false }
		:: else
		fi
	:: else
	fi
}

/* A poll. Honest peers answer only in their own era, and count only if the reader has got as far as they have. */
inline read() {
	if
	:: me.era == OLD -> count_signers(WORKS_IN_OLD(peer) && peer.head <= me.head && peer.mark <= SHOWS(me))
	:: else -> count_signers(WORKS_IN_NEW(peer) && peer.mark <= SHOWS(me))
	fi;
	if
	:: count >= QUORUM ->
		printf("a signer in era %d reads, and shows %d confirmations\n", me.era, SHOWS(me));
		GOAL(told && me.role == JOINS, "goal: the newcomer answers a read of a confirmed request");
		CHECK(status_rises, !told || SHOWS(me))
	:: else
	fi
}

inline step() {
	count_signers(peer.era == NEW && peer.stored);
	if
	:: me.era == OLD && me.head < ordered -> me.head++; printf("one in role %d applies epoch %d\n", me.role, me.head)
	:: !me.mark && (me.era == OLD && MAY_ATTEST || WORKS_IN_NEW(me)) ->
		me.mark = true; me.old_mark = NAMES_OLD_ERA;
		printf("one in role %d attests the confirmation, in era %d\n", me.role, me.era)
	:: me.era == OLD && !ended_in && APPLIED(me, closing_in) && (!me.mark || APPLIED(me, confirmed_in)) ->
		me.ready = true; printf("one in role %d is ready\n", me.role)
	:: me.era == OLD && APPLIED(me, ended_in) -> me.stored = true
	:: me.era == OLD && MAY_ENDORSE && !certified -> me.endorsed = true; printf("one in role %d endorses\n", me.role)
	:: certified && me.role == LEAVES -> me.certificate = true
	:: certified && me.era != NEW && me.role != LEAVES ->
		me.certificate = true; me.era = NEW; me.head = 0; printf("one in role %d empties its logs, and begins\n", me.role)
	:: me.era == NEW && !me.stored && count ->
		GOAL(me.role == STAYS, "goal: a latecomer copies the state");
		me.stored = true
#ifdef BUG_LEAVER_STOPS
	:: me.certificate && me.role == LEAVES -> me.era = OUTSIDE; printf("the leaver stops\n")
#endif
	:: me.era == OLD && MAY_READ || WORKS_IN_NEW(me) -> read()
	:: me.role == LEAVES && certified -> /* it may do anything, once no honest signer is left in its era */
		count_signers(peer.role == STAYS && !peer.lies && peer.era == OLD);
#ifdef LIMIT_LEAVER_TURNS_EARLY
		count = 0;
#endif
		if
		:: !count ->
			printf("the leaver turns liar\n");
			GOAL(true, "goal: an honest leaver turns liar");
			me.lies = true; me.head = 0; me.mark = 0; me.old_mark = 0; me.stored = 0; me.certificate = 0
		:: else
		fi
	:: else
	fi
}

inline after_step() {
	count_signers(peer.role != JOINS && (peer.lies || APPLIED(peer, requested_in)));
	acknowledged = acknowledged || count >= QUORUM;
	count_signers(peer.role != JOINS && (peer.lies || peer.endorsed));
	certified = certified || count >= SIGNATURES;
	for (j : 0 .. PEOPLE - 1) { peer.endorsed = peer.endorsed && !certified }
	CHECK(request_kept, !acknowledged || !ended_in || IS_FINAL(requested_in));

	/* A receipt for `confirmed`, under either era's keys. What more than LIARS old keys can forge is for AWAY. */
	count_signers(peer.role != JOINS && peer.lies);
	i = count <= LIARS;
	count_signers(peer.role != JOINS && (peer.lies || peer.old_mark));
	told = told || i && count >= QUORUM;
	count_signers(WORKS_IN_NEW(peer) && (peer.lies || peer.mark));
	told = told || count >= QUORUM;

#ifndef ONLY_SAFETY
	count_signers(!peer.lies && peer.era == OLD);
	i = count >= QUORUM; /* they can finish the old era by themselves */
	count_signers(!peer.lies && peer.era != OUTSIDE && peer.certificate);
	i = i || count;
	count_signers(!peer.lies && peer.role == STAYS && peer.stored);
	CHECK(quorum_resumes, i && (count || !certified))
#endif
}

active proctype group() {
	atomic {
		signer[N - 1].role = LEAVES;
		signer[N].role = JOINS; signer[N].era = OUTSIDE;
		for (i : 1 .. LIARS - 1) { me.lies = true }
		if
		:: signer[0].lies = true
		:: signer[N - 1].lies = true
		:: signer[N].lies = true
		:: signer[N - 1].lies = true; signer[N].lies = true
		fi;
		sort_signers()
	}
	do
	:: atomic {
		if
		:: order()
		:: pick(i, 0, PEOPLE - 1);
			if
			:: !me.lies -> step()
			:: else
			fi
		fi;
		count = 0;
		d_step { j = 0; after_step(); count_signers(!peer.lies && WORKS_IN_NEW(peer)); j = 0 }
		GOAL(count >= QUORUM && acknowledged, "goal: honest signers alone work in the new era, with an old request");
		sort_signers()
	}
	od
}

#else /* AWAY */

#ifndef CHANGES
#define CHANGES 3
#endif
#define PEOPLE (N + CHANGES)

/* Change e retires key e-1, which is the quickest way to retire a client's keys. */
#define SEATED(key, era) ((key) >= (era) && (key) < (era) + N)

/* An honest signer names its era as the present one, until it endorses the next. */
#define BAD 255
#define NAMES(key, era) (SEATED(key, era) && signer[key] == (era))
#define IS_BAD(key, era) (SEATED(key, era) && signer[key] == BAD)

bool client_not_fooled = true; /* it takes no forged era and no forged receipt */

byte signer[PEOPLE]; /* the first era that it has not seen end, or BAD */
byte latest;         /* the last era with a certificate */
byte known;          /* the client's */
byte era;
bool allowed;

#ifdef BUG_CHARTERS_KEYS
#define TRUSTED 0
#else
#define TRUSTED known
#endif

/* The two assumptions. An era has at most LIARS bad keys until each of its honest signers has seen it end. And
 * a client is given a newer file before a quorum of the keys that it trusts is bad. */
inline go_bad() {
	allowed = true;
	for (era : 0 .. CHANGES) {
		count_signers(j != i && SEATED(j, era) && peer <= era);
		if
		:: SEATED(i, era) && (count || era >= latest) -> count_signers(IS_BAD(j, era)); allowed = allowed && count < LIARS
		:: else
		fi
	}
#ifndef LIMIT_NO_NEWER_FILE
	for (era : known .. CHANGES) {
		count_signers(IS_BAD(j, era));
		allowed = allowed && count + SEATED(i, era) < QUORUM
	}
#endif
	me = (allowed -> BAD : me)
}

/* The client is cut off from whomever the bad keys choose. Its roll call and its belief are one step. */
inline deceive() {
	count_signers(IS_BAD(j, TRUSTED));
	printf("the client is in era %d, and %d keys that it trusts are bad\n", known, count);
	CHECK(client_not_fooled, count < SIGNATURES);
	allowed = count > LIARS; /* they can forge a receipt */
	count_signers(IS_BAD(j, known) || NAMES(j, known));
#ifndef BUG_NO_ROLL_CALL
	GOAL(allowed && count < QUORUM, "goal: only the roll call stops a forged receipt");
	allowed = allowed && count >= QUORUM;
#endif
	CHECK(client_not_fooled, !allowed);
	count_signers(IS_BAD(j, 0));
	GOAL(count >= QUORUM, "goal: a quorum of the charter's keys is bad")
}

active proctype group() {
	d_step { for (i : N .. PEOPLE - 1) { me = i - N + 1 }; i = 0 }
	do
	:: atomic {
		d_step { count_signers(SEATED(j, latest) && peer > latest); j = 0 }
		pick(i, 0, PEOPLE - 1);
		if
		:: me <= latest && me < CHANGES && SEATED(i, me) -> printf("%d sees era %d end\n", i, me); me++
		:: count >= SIGNATURES && latest < CHANGES -> latest++; printf("era %d is certified\n", latest)
		:: me != BAD -> d_step { go_bad() }
		:: known < latest -> known++ /* by a certificate, or a file */
		:: deceive()
		fi;
		i = 0; j = 0; count = 0; era = 0; allowed = false
	}
	od
}

#endif
