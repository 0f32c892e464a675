package main

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// The states that operators bring about and lift.
const (
	paused   = "pause"
	restored = "pause after a restore"
	listed   = "late key"
	limited  = "volume limit"
	sharing  = "sharing"
	watching = "more addresses"
)

// Beside the codes of open answers, these say what an answer showed.
const (
	groupPaused = "paused, in a treasury that only a restore pauses"

	served  = "served"  // a call with the late key got a status
	ordered = "ordered" // the group took a new id, so it had a quorum
	ranOut  = "undecided behind an unfunded item"
)

const never = time.Duration(math.MaxInt64)

// A ruleLog is what the judge keeps of the operators' changes, and of answers that depend on them.
type ruleLog struct {
	changes []entry // in order
	answers []shown
	names   map[string]string // by key

	maybe, surely map[string]windows // when each state held
	excused       windows            // outages and pauses, sorted
	limitExcused  windows            // and volume limits

	slowestPause time.Duration
	left, limit  int64
	shareUpTo    int
	released     int // requests that had been held
	cancelled    int // likewise

	spikeFees, spikeBound int64
}

// A shown is a call, and one thing that its answer showed.
type shown struct {
	window
	signer int
	what   string
}

func (l *ruleLog) note(e *entry, what string) {
	s := shown{window{e.Call, e.Return}, e.Signer, what}
	if !slices.Contains(l.answers[max(0, len(l.answers)-3):], s) {
		l.answers = append(l.answers, s)
	}
}

func (l *ruleLog) String() string {
	return fmt.Sprintf("%d pauses, the slowest in %.2fs; %d late keys; %d requests held and released, %d cancelled; %d satoshis left under a limit of %d; fees of %d in a spike, within %d",
		len(l.maybe[paused]), l.slowestPause.Seconds(), len(l.maybe[listed]), l.released, l.cancelled, l.left, l.limit, l.spikeFees, l.spikeBound)
}

func (j *judge) addKeys(keys []listedKey) {
	if j.rules.names == nil {
		j.rules.names = map[string]string{}
	}
	for _, k := range keys {
		if first, known := j.rules.names[k.Key]; known && first != k.Name {
			j.violate(renamedKey, "the key %s of %q is listed as %q", k.Key, first, k.Name)
		}
		j.rules.names[k.Key] = k.Name
	}
}

// checkRules works out when each state held, and checks the changes and the answers against that.
func (j *judge) checkRules() {
	l := &j.rules
	l.maybe, l.surely = map[string]windows{}, map[string]windows{}
	for _, e := range l.changes {
		last := len(l.maybe[e.Note]) - 1
		if e.Kind == kindBegin {
			l.maybe[e.Note] = append(l.maybe[e.Note], window{e.Call, never})
			l.surely[e.Note] = append(l.surely[e.Note], window{e.Return, never})
		} else if e.Kind == kindLift && last >= 0 {
			l.maybe[e.Note][last].to, l.surely[e.Note][last].to = e.Return, e.Call
		}
		l.shareUpTo = max(l.shareUpTo, e.ShareUpTo)
		j.checkChange(e)
	}
	l.excused = slices.Concat(j.outages, l.maybe[paused])
	l.excused.sort()
	l.limitExcused = slices.Concat(l.excused, l.maybe[limited])
	l.limitExcused.sort()
	for _, s := range l.answers {
		switch {
		case s.what == served && !l.maybe[listed].touch(s.window):
			j.violate(unlistedKey, "signer %d served it in a call from %v to %v", s.signer, s.from, s.to)
		case s.what == "paused" && !l.maybe[paused].touch(s.window) && !l.maybe[restored].touch(s.window),
			s.what == groupPaused && !l.maybe[restored].touch(s.window),
			s.what == "unavailable" && !j.filled.touch(s.window),
			s.what == "undecided" && !l.maybe[limited].touch(s.window),
			s.what == "short_of_volume" && !l.maybe[limited].touch(s.window),
			s.what == ranOut && !l.maybe[limited].touch(s.window) && !j.outages.touch(s.window),
			s.what == "key_not_listed" && l.surely[listed].cover(s.window):
			j.violate(wrongAnswer, "signer %d answered %s with no cause, in a call from %v to %v", s.signer, s.what, s.from, s.to)
		}
	}
}

// checkChange checks how long a change took. A pause's time runs only once a call has shown that
// the quorum is back from the last outage.
func (j *judge) checkChange(e entry) {
	if took := j.outages.outside(e.Call, e.Return); took > j.within {
		j.violate(tooSlow, "%s %s took %v outside outages, from %v", e.Kind, e.Note, took, e.Call)
	}
	if e.Kind != kindDrained && j.noQuorum.cover(window{e.Call, e.Return}) {
		j.violate(withoutQuorum, "%s %s was begun at %v and through by %v", e.Kind, e.Note, e.Call, e.Return)
	}
	if e.Kind != kindBegin || e.Note != paused {
		return
	}
	var mended time.Duration
	for _, w := range j.outages {
		if w.from <= e.Return {
			mended = max(mended, w.to)
		}
	}
	back := never
	for _, s := range j.rules.answers {
		if (s.what == ordered || s.what == "paused") && s.from >= mended {
			back = min(back, s.to)
		}
	}
	took := e.Return - max(e.Call, back)
	j.rules.slowestPause = max(j.rules.slowestPause, took)
	if took > j.pauseWithin {
		j.violate(slowPause, "it was begun at %v and through by %v, with a quorum from %v", e.Call, e.Return, back)
	}
}

// checkPaused checks that a request that was first sent in a pause stayed unknown throughout.
func (j *judge) checkPaused(n int, r *request) {
	known := r.first(received, refused)
	if w := (window{r.sent.at, known.at}); r.sent.seen() && known.seen() && (j.rules.surely[paused].cover(w) || j.rules.surely[restored].cover(w)) {
		j.violate(takenInPause, "%s was first sent at %v, and known by %v", j.Tag.id(n), r.sent, known)
	}
}

// checkVolume adds up what left between the two drained pauses around a volume limit. Only what
// was admitted before the limit may be paid beyond it.
func (j *judge) checkVolume() {
	var ends []balance
	for _, e := range j.rules.changes {
		j.rules.limit = max(j.rules.limit, e.Limit)
		if e.Kind == kindDrained {
			ends = append(ends, e.Balances...)
		}
	}
	if len(ends) < 2 {
		return
	}
	between := func(position uint64) bool { return position > ends[0].Position && position <= ends[1].Position }
	for n, r := range j.requests {
		if between(r.paidAt) && r.admittedAt > ends[0].Cursor {
			j.rules.left += item{n, r.paidForm}.amount() + r.fee
		}
	}
	for _, t := range j.internal {
		if between(t.Position) && ends[0].Waiting == 0 {
			j.rules.left += t.Fee
		}
	}
	if j.rules.left > j.rules.limit {
		j.violate(overVolume, "%d satoshis left after position %d and up to %d, under a limit of %d", j.rules.left, ends[0].Position, ends[1].Position, j.rules.limit)
	}
}
