/* Catching up on certified history and state: internal/core/catchup and internal/core/group.
 *
 * There is one true order here; the other models show why. An epoch stands for itself and for the
 * blocks that decide it. A run is all faults: signers lag, restart and lose their disks, and whatever
 * was signed or certified may reach them at any time, from anyone, or never.
 *
 * From every state the model also connects each quorum of honest signers, and lets them take only
 * what they can give each other. They must all get to the last epoch, and finish levelling. */

#include "common.pml"

#ifndef EPOCHS
#define EPOCHS 2
#endif
#define CHECKPOINT(epoch) ((epoch) -> (epoch) - 1 + (epoch) % 2 : 0) /* the latest of 0, 1, 3, 5 */

#ifdef BUG_ONE_ATTESTATION
#define VOUCHERS 1
#else
#define VOUCHERS (LIARS + 1)
#endif

/* Conditions of a disk. */
#define INTACT 0
#define LOST 1  /* old or empty, until the signer is sound */
#define LYING 2 /* holds nothing that others can count on */

/* ONLY_PROGRESS leaves out the second, so that a planted error must go on to a stall. */
bool state_is_true = true; /* nobody holds history or state that no honest signer derived */
bool order_kept = true;    /* the last epoch is on a quorum's disks, counting those that lie or are lost */
bool quorum_resumes = true;

typedef Signer {
	/* On disk. Everything is synced as late, and dropped as early, as the rules allow. */
	byte condition;
	byte settled_by; /* a lost disk is sound once it holds this epoch */
	byte stored;     /* the checkpoint whose state and certificate it has */
	byte logged;     /* history runs from there to here, with its certificate */
	byte blocks;     /* a set of epochs */
	/* In memory. */
	byte head;      /* the last epoch executed */
	byte certified; /* the last that it has a certificate for */
	byte name
}
#include "signers.pml"

byte ordered;  /* the last epoch */
byte attested; /* the last epoch for which a certificate exists anywhere */
byte k, epoch, chosen;

#define UP_TO(epoch) (ONE((epoch) + 1) - 1)
#define BLOCKS_LEAD(s, from, to) ((UP_TO(to) & ~UP_TO(from) & ~s.blocks) == 0)
#define HOLDS(s, epoch) BLOCKS_LEAD(s, s.head, epoch)
#define HOLDS_ON_DISK(s, epoch) BLOCKS_LEAD(s, s.logged, epoch)

/* What a signer does. The faults and the connected quorum use the same steps. */

inline restart() {
	me.head = me.logged;
#ifdef BUG_CERTIFICATE_IN_MEMORY
	me.certified = me.stored
#else
	me.certified = me.logged
#endif
}

inline erase() {
	me.stored = 0; me.logged = 0; me.blocks = 0;
	restart()
}

/* Epochs that it decided itself are durable through their blocks. */
inline sync_adopted_history() {
	me.logged = (HOLDS_ON_DISK(me, me.head) -> me.logged : me.certified)
}

inline certify(last) {
	me.certified = last;
#ifdef BUG_PRUNE_BEFORE_SYNC
	me.blocks = me.blocks & ~UP_TO(last)
#endif
}

inline adopt_history(last) {
	me.head = last;
	certify(last)
}

inline store_state(checkpoint) {
	me.stored = checkpoint;
	me.logged = MAX(me.logged, checkpoint);
	me.blocks = me.blocks & ~UP_TO(checkpoint)
}

inline install_state(checkpoint) {
	me.logged = checkpoint;
	store_state(checkpoint);
#ifdef BUG_STATE_REPLACES_BLOCKS
	me.blocks = 0;
#endif
	restart()
}

/* The faults. */

inline pick_quorum() {
	chosen = EVERYONE;
	j = 0;
	do
	:: SIZE(chosen) == QUORUM -> break
	:: SIZE(chosen) > QUORUM -> chosen = chosen & ~ONE(j); j++
	:: SIZE(chosen) > QUORUM && N - j > SIZE(chosen) - QUORUM -> j++
	od
}

inline sign() {
	printf("%d helps to order epoch %d\n", me.name, ordered);
#ifndef BUG_SIGN_BEFORE_SYNC
	sync_adopted_history();
#endif
	me.blocks = me.blocks | ONE(ordered)
}

/* A quorum that holds the last epoch makes the next one's blocks. */
inline order() {
	pick_quorum();
	count_signers(HAS(chosen, j) && (peer.condition == LYING || HOLDS(peer, ordered)));
	if
	:: count == QUORUM ->
		ordered++;
		for (i : 0 .. N - 1) {
			if
			:: HAS(chosen, i) && me.condition != LYING -> sign()
			:: else
			fi
		}
	:: else
	fi
}

/* History or a state from a chain that only liars attest. */
inline offer_junk(checked) {
	count_signers(peer.condition == LYING);
	printf("%d is offered junk that %d attest\n", me.name, count);
	GOAL(count, "goal: a liar offers junk");
	CHECK(state_is_true, !count || checked && count < VOUCHERS)
}

#ifdef BUG_COPY_UNCHECKED
#define COPY_IS_CHECKED false
#else
#define COPY_IS_CHECKED true
#endif

#ifdef BUG_STALE_STATE
#define WANTED(checkpoint) true
#else
#define WANTED(checkpoint) ((checkpoint) > me.head)
#endif

/* Nothing reads the staging area, so a copy is one step, however it ends. */
inline copy_state() {
	printf("%d takes the first chunk of the state of epoch %d\n", me.name, epoch);
#ifdef BUG_DROP_AT_FIRST_CHUNK
	erase();
#endif
	if
	:: printf("and installs it\n");
		GOAL(me.blocks > UP_TO(epoch), "goal: a state is installed below blocks that the signer holds");
		install_state(epoch)
	:: offer_junk(COPY_IS_CHECKED)
	:: printf("and its source goes quiet\n")
	fi
}

/* An old disk starts from nothing too; what it held may reach it again like anything else. */
inline lose_disk() {
	printf("%d loses its disk\n", me.name);
	erase();
	me.condition = LOST;
	me.settled_by = ordered + 1
}

inline fetch_blocks() {
	epoch = me.head + 1;
	do
	:: HAS(me.blocks, epoch) -> epoch++
	:: else -> break
	od;
	printf("%d fetches the blocks of epoch %d\n", me.name, epoch);
	me.blocks = me.blocks | ONE(epoch)
}

inline step() {
	count_signers(j != i && peer.condition != INTACT);
	if
	:: count < LIARS -> lose_disk()
	:: printf("%d restarts\n", me.name); restart()
	:: !HOLDS(me, ordered) -> fetch_blocks()
	:: HAS(me.blocks, me.head + 1) -> me.head++; printf("%d executes epoch %d\n", me.name, me.head)
	:: !HOLDS_ON_DISK(me, me.head) -> printf("%d syncs\n", me.name); sync_adopted_history()
	:: me.certified < MIN(me.head, attested) ->
		epoch = me.certified + 1;
		printf("%d has a certificate for epoch %d\n", me.name, epoch);
		certify(epoch)
	:: me.stored < CHECKPOINT(me.certified) ->
		epoch = CHECKPOINT(me.certified);
		printf("%d stores the state of epoch %d\n", me.name, epoch);
		store_state(epoch)
	:: me.head < attested ->
		epoch = me.head + 1;
		printf("%d adopts epoch %d from history\n", me.name, epoch);
		adopt_history(epoch)
	:: offer_junk(true)
	:: pick(epoch, 0, attested);
		if
		:: epoch == CHECKPOINT(epoch) && WANTED(epoch) -> copy_state()
		:: else
		fi
	:: me.condition == LOST && me.head >= me.settled_by && HOLDS_ON_DISK(me, me.settled_by) ->
		printf("%d is sound\n", me.name);
		GOAL(true, "goal: a lost disk is sound again");
		me.condition = INTACT;
		me.settled_by = 0
	fi
}

/* A faulty signer may have attested anything that was ordered. */
inline after_step() {
	for (epoch : attested + 1 .. ordered) {
		count_signers(peer.condition != INTACT || peer.head >= epoch && HOLDS_ON_DISK(peer, epoch));
		attested = (count >= VOUCHERS -> epoch : attested)
	}
	count_signers(peer.condition != INTACT || HOLDS_ON_DISK(peer, ordered));
#ifndef ONLY_PROGRESS
	CHECK(order_kept, count >= QUORUM);
#endif
	epoch = 0; chosen = 0
}

/* The connected quorum, which is the set `chosen`. */

#ifdef BUG_CURRENT_HOLDERS
#define HOLDERS (LIARS + 1)
#else
#define HOLDERS 1
#endif

#define BY_BLOCKS 1
#define BY_HISTORY 2
#define BY_STATE 4
byte means, levelled;
bool moved;

/* Signer i takes one thing from signer k, if it can. That serves no blocks that it can certify. */
inline take() {
	count_signers(HAS(chosen, j) && peer.head >= signer[k].certified);
	j = k;
	epoch = me.head + 1;
	if
	:: epoch > peer.certified && HAS(peer.blocks & ~me.blocks, epoch) && HOLDS(peer, epoch) ->
		me.blocks = me.blocks | ONE(epoch); means = means | BY_BLOCKS; moved = true
	:: epoch <= peer.certified && epoch > peer.stored && count >= HOLDERS ->
		adopt_history(peer.certified); means = means | BY_HISTORY; moved = true
	:: epoch <= peer.stored && count >= HOLDERS ->
		install_state(peer.stored); means = means | BY_STATE; moved = true
	:: else
	fi
}

inline catch_up() {
	if
	:: HAS(me.blocks, me.head + 1) -> me.head++; moved = true
	:: else
	fi;
	count_signers(HAS(chosen, j) && peer.head >= me.head); /* standings attest */
	if
	:: count >= VOUCHERS && me.certified < me.head -> certify(me.head); moved = true
	:: else
	fi;
	for (k : 0 .. N - 1) {
		if
		:: HAS(chosen, k) -> take()
		:: else
		fi
	}
}

/* The hardest case: all have just started, and a lost disk is an empty one. */
#ifdef BUG_NO_WITNESS_UNTIL_SOUND
#define TESTIFIES (peer.condition == INTACT)
#else
#define TESTIFIES (peer.condition == INTACT || HAS(levelled, j) && me.condition == INTACT)
#endif

inline level() {
	count_signers(j != i && HAS(chosen, j) && TESTIFIES && peer.head <= me.head);
	if
	:: count >= QUORUM - 1 && !HAS(levelled, i) -> levelled = levelled | ONE(i); moved = true
	:: else
	fi
}

inline connect() {
	do
	:: moved = false;
		for (i : 0 .. N - 1) {
			if
			:: HAS(chosen, i) -> catch_up(); level()
			:: else
			fi
		}
		if
		:: !moved -> break
		:: else
		fi
	od;
	for (i : 0 .. N - 1) {
		printf("%d: connected %d, levelled %d, at epoch %d\n", me.name, HAS(chosen, i), HAS(levelled, i), me.head)
	}
	count_signers(HAS(levelled, j) && peer.head == ordered);
	CHECK(quorum_resumes, count == QUORUM)
}

/* Runs end in one state, so that their ends take no memory. */
inline end_run() {
	for (i : 0 .. N - 1) {
		erase();
		me.condition = INTACT; me.settled_by = 0
	}
	ordered = 0; attested = 0; chosen = 0; levelled = 0; epoch = 0
}

inline try_quorum() {
	pick_quorum();
	count_signers(HAS(chosen, j) && peer.condition != LYING);
	if
	:: count == QUORUM ->
		count_signers(HAS(chosen, j) && HOLDS(peer, ordered));
		GOAL(count == 1, "goal: one signer alone in a quorum holds the last epoch");
		count = 0;
		d_step { connect() }
		GOAL(means == (BY_BLOCKS | BY_HISTORY | BY_STATE), "goal: a quorum resumes by state, history and blocks");
		means = 0;
		d_step { end_run() }
		goto done
	:: else
	fi
}

active proctype group() {
	atomic {
		name_signers();
		if
		:: signer[0].condition = LYING; printf("0 lies\n")
		:: skip
		fi;
		sort_signers()
	}
	do
	:: atomic {
		if
		:: ordered < EPOCHS -> order()
		:: pick(i, 0, N - 1);
			if
			:: me.condition != LYING -> step()
			:: else
			fi
		:: try_quorum()
		fi;
		k = 0;
		d_step { j = 0; after_step() }
		sort_signers()
	}
	od;
done:
	skip
}
