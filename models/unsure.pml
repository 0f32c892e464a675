/* Which peers may bring a signer level, when disks are lost: internal/core/group/recovery.go.
 *
 * A quorum has acknowledged one request. Disks are then lost, and signers get level with each other. The request is
 * forgotten if a quorum that lacks it can go on. Levelling is one step here; forget.pml has its races.
 *
 * By default at most LIARS signers lie or lack what they once had. With NOTICED nobody lies, and any number of disks are
 * lost, but only HIDDEN of them pass for intact. One does if its backup has no more than it has: that may have gone back
 * too, or have lapsed or been replaced at any time. Without NOTICED, HIDDEN counts faults beyond the model. */

#include "common.pml"

/* What a signer says of its disk. */
#define CHECKED 0 /* intact, and its backup shows no rollback */
#define UNSURE 1 /* a copy, an empty disk, or one whose backup is out of reach */
#define LYING 2

#ifdef BUG_UNSURE_WITNESS
#define CHECKED_NEEDED (QUORUM - LIARS)
#else
#define CHECKED_NEEDED (QUORUM - 1)
#endif

#ifdef LIMIT_TWO_UNSURE
#define UNSURE_DISKS 2
#else
#define UNSURE_DISKS 1
#endif

#ifndef HIDDEN
#define HIDDEN 0
#endif

bool request_kept = true;  /* no quorum that lacks the request can go on */
bool five_go_on = true;    /* an unsure signer gets level among an honest quorum that has no more than UNSURE_DISKS such */

typedef Signer {
	byte says;
	byte level;  /* it has got level since its start, and makes blocks */
	byte holds;  /* the request */
	byte forgot; /* it has lost the request, and not got level since */
	byte hides;  /* it forgot, and says that it is checked */
	byte name
}
#include "signers.pml"

byte checked, unsure, faults, hiding;
bool learns;

/* The signer hears from the peers that suit an attacker best: all that lack the request, and the others only if it must. */
inline get_level() {
	count_signers(j != i && !peer.holds && peer.says != UNSURE);
	checked = count;
	count_signers(j != i && !peer.holds && peer.says == UNSURE);
	learns = checked < CHECKED_NEEDED || checked + count < QUORUM - 1;
	count_signers(j != i && peer.says != UNSURE);
	checked = count;
	if
	:: checked >= CHECKED_NEEDED ->
		GOAL(me.forgot && learns, "goal: a lost disk gets the request back");
		me.holds = me.holds || learns;
		printf("%d is level, and has the request: %d\n", me.name, me.holds);
		me.says = CHECKED; me.level = true; me.forgot = false; me.hides = false
	:: else
	fi
}

inline lose_disk() {
	me.forgot = me.forgot || me.holds;
	me.holds = false;
	me.level = false
}

inline step() {
	d_step {
		count_signers(j != i && (peer.forgot || peer.says == LYING));
		faults = count;
		count_signers(j != i && peer.hides);
		hiding = count
	}
	if
	:: me.says = UNSURE; me.level = false; me.hides = false; printf("%d starts unsure, having lost nothing\n", me.name)
#ifdef NOTICED
	:: lose_disk(); me.says = UNSURE; me.hides = false; printf("%d starts unsure, on an old or empty disk\n", me.name)
	:: hiding < HIDDEN -> lose_disk(); me.says = CHECKED; me.hides = true; printf("%d goes back, and its backup does not show it\n", me.name)
#else
	:: faults < LIARS + HIDDEN -> lose_disk(); me.says = UNSURE; printf("%d starts unsure, on an old or empty disk\n", me.name)
	:: faults < LIARS -> lose_disk(); me.says = CHECKED; printf("%d goes back, and its backup does not show it\n", me.name)
#endif
	:: !me.level -> get_level()
	fi
}

inline check() {
	count_signers(!peer.holds && (peer.level || peer.says == LYING));
	CHECK(request_kept, count < QUORUM);
	count_signers(peer.says == CHECKED);
	checked = count;
	count_signers(peer.says == UNSURE);
	unsure = MIN(count, UNSURE_DISKS);
	CHECK(five_go_on, !unsure || checked + unsure < QUORUM || checked >= CHECKED_NEEDED);
	checked = 0; unsure = 0; faults = 0; hiding = 0; learns = false
}

/* A liar has acknowledged the request, denies it, and says that it is checked. */
active proctype group() {
	atomic {
		name_signers();
#ifndef NOTICED
		pick(faults, 0, LIARS);
#endif
		for (i : 0 .. N - 1) {
			me.says = (i < faults -> LYING : CHECKED);
			me.level = i >= faults;
			me.holds = i >= faults && i < QUORUM;
			printf("%d lies: %d, and has the request: %d\n", i, i < faults, me.holds)
		}
		faults = 0;
		sort_signers()
	}
	do
	:: atomic {
		pick(i, 0, N - 1);
		if
		:: me.says != LYING -> step()
		:: else
		fi;
		check();
		sort_signers()
	}
	od
}
