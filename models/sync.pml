/* One sync of the log of blocks, with its fsyncs side by side: internal/base/store/log_at_once.go.
 *
 * The sync writes the records to the segment, a copy of them and two sectors of stamps to the mark's file, and a spare
 * to the tripwire. The power fails at any moment, and keeps any of the sectors. Then damage may strike any, or a
 * copy from before the sync may be put back around the tripwire. A start settles the sync, and the power may fail in
 * that too.
 *
 * A start ends in one of three ways: it has the records, it has dropped them, or it knows that it has lost them. */

#include "common.pml"

#define SECTORS 2 /* of the records, and of their copy */

/* What a sector holds. Before the sync, the segment's are zeros. */
#define OLD 0
#define NEW 1
#define ZEROS 2
#define GARBAGE 3
/* What a sector of stamps may hold too. OLD says that the log ends before the records, and NEW has the overlap. */
#define PLAIN 4 /* the log ends after the records. The overlap is gone or damaged. */

bool nothing_forgotten = true; /* records that anybody may have heard of are never dropped unawares */
bool no_false_loss = true;     /* without damage, no start takes them for lost */
bool no_false_copy = true;     /* nor the folder for a copy */

byte segment[SECTORS], copy[SECTORS], stamps[2], spare[SECTORS];
bool tripwire_names_them, relied_on, damaged, put_back;
byte i;

#define ALL(file, value) (file[0] == value && file[1] == value)
#define ANY(file, value) (file[0] == value || file[1] == value)
#define IN_FORCE (stamps[0] == ZEROS || stamps[0] == GARBAGE -> stamps[1] : stamps[0])
#define STANDS (IN_FORCE == NEW || IN_FORCE == PLAIN)

#ifdef BUG_OVER_ZEROS
#define CUT_SHORT (ANY(copy, OLD) || ANY(copy, ZEROS))
#elif defined(BUG_ANY_BAD_COPY)
#define CUT_SHORT (!ALL(copy, NEW))
#elif defined(BUG_NO_OVERLAP)
#define CUT_SHORT false
#else
#define CUT_SHORT ANY(copy, OLD)
#endif

/* Writes and syncs a file, unless the power fails first. */
#define put(file, value) for (i : 0 .. 1) { if :: file[i] = value :: cut = true fi }

#define damage(file) for (i : 0 .. 1) { if :: skip :: file[i] = ZEROS; damaged = true :: file[i] = GARBAGE; damaged = true fi }

active proctype disk() {
	bool cut;
	put(segment, NEW);
	put(copy, NEW);
#ifndef BUG_NO_SPARE
	put(spare, NEW);
#endif
#ifdef BUG_MARK_TRAILS
	relied_on = !cut;
#endif
	put(stamps, NEW);
#ifdef BUG_TRIPWIRE_AHEAD
	tripwire_names_them = true;
#else
	if
	:: tripwire_names_them = !cut
	:: skip /* that write is not synced */
	fi;
#endif
	relied_on = relied_on || !cut;

power_is_off:
	cut = false;
	if
	:: damage(segment); damage(copy); damage(stamps);
		if
		:: put_back /* a damaged tripwire shows no copy */
		:: else -> damage(spare)
		fi;
		for (i : 0 .. 1) {
			if
			:: stamps[i] == NEW -> stamps[i] = PLAIN; damaged = true
			:: skip
			fi
		}
	:: !tripwire_names_them && !damaged -> /* else the start knows the folder for a copy */
		put_back = true;
		for (i : 0 .. 1) { segment[i] = OLD; copy[i] = OLD; stamps[i] = OLD }
	:: skip
	fi;
	CHECK(no_false_copy, damaged || !tripwire_names_them || STANDS || ALL(segment, NEW));

	if
	:: IN_FORCE == OLD && ALL(spare, NEW) ->
		GOAL(relied_on, "goal: the spare completes a copy");
		put(segment, NEW);
		if
		:: cut -> goto power_is_off
		:: else -> put(stamps, PLAIN)
		fi
	:: else
	fi;
	if
	:: cut -> goto power_is_off
	:: else
	fi;

	if
	:: STANDS && ANY(stamps, NEW) && CUT_SHORT ->
		GOAL(!damaged, "goal: the mark goes back");
		put(stamps, OLD)
	:: STANDS && ANY(stamps, NEW) && !CUT_SHORT && (ALL(segment, NEW) || ALL(copy, NEW)) ->
		GOAL(!damaged && !ALL(segment, NEW), "goal: the copy completes the log");
		put(segment, NEW);
		if
		:: cut -> goto power_is_off
		:: else -> put(stamps, PLAIN)
		fi
	:: else
	fi;
	if
	:: cut -> goto power_is_off
	:: else
	fi;

	if
	:: ALL(segment, NEW) -> skip
	:: !ALL(segment, NEW) && IN_FORCE == OLD -> CHECK(nothing_forgotten, !relied_on)
	:: else -> /* the mark stands, or is lost: a salvage bounds the loss, or says that it can't */
		GOAL(relied_on, "goal: a start knows that it has lost the records");
		CHECK(no_false_loss, damaged)
	fi
}
