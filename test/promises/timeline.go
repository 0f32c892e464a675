package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"
)

// The states of a timeline, beside kindOutage and kindNoQuorum.
const (
	calm     = "calm"     // no fault is in force, though signers may still be recovering
	degraded = "degraded" // five sound signers and the ledger are in touch
)

// readTimeline adds the faults that somebody else applied to a fleet. Each line of the file has a Unix
// time and the state that holds from then on. Any further words are a comment.
func (t *terms) readTimeline(path string) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	type mark struct {
		at    time.Duration
		state string
	}
	var marks []mark
	for line := range strings.Lines(string(text)) {
		words := append(strings.Fields(line), "", "")
		at, err := time.ParseDuration(words[0] + "s")
		if err != nil || !isUnix(at) || !slices.Contains([]string{calm, degraded, kindOutage, kindNoQuorum}, words[1]) {
			return fmt.Errorf("%s: want a Unix time and calm, degraded, outage or no-quorum, not %q", path, line)
		}
		marks = append(marks, mark{at, words[1]})
	}
	slices.SortStableFunc(marks, func(a, b mark) int { return cmp.Compare(a.at, b.at) })
	marks = slices.CompactFunc(marks, func(a, b mark) bool { return a.state == b.state })
	if len(marks) == 0 || marks[len(marks)-1].state != calm {
		return fmt.Errorf("%s must end with calm", path)
	}
	into := map[string]*windows{calm: &t.calms, degraded: new(windows), kindOutage: &t.outages, kindNoQuorum: &t.noQuorum}
	for i, m := range marks {
		w := window{m.at, never}
		if i+1 < len(marks) {
			w.to = marks[i+1].at
		}
		*into[m.state] = append(*into[m.state], w)
	}
	return nil
}

// checkCalms asks of each calm in a timeline what a local run awaits after a repair: all signers are
// ready, and then see no fault. The answers of health must be sorted by their return.
func (j *judge) checkCalms() {
	for _, w := range j.calms {
		ready, late := j.allSaid(w, func(h health) bool { return h.Ready })
		switch took := ready - w.from; {
		case took > patience:
			j.violate(failed, "all was mended by %v, and %v later %s", w.from, took, late)
		case late != "":
			j.violate(incomplete, "the calm from %v ended too soon to judge a recovery, and %s", w.from, late)
		default:
			j.health.recovery = max(j.health.recovery, took)
			// A calm that ends with an alarm still up counts against it only for as long as it lasted.
			well, note := j.allSaid(window{ready, w.to}, health.well)
			j.addHealth(&entry{Kind: kindWell, Call: ready, Return: well, Note: note})
		}
	}
}

// allSaid returns the time in w by which every signer had given a good answer. If one never did, it
// returns the time of the last answer in w, and a complaint.
func (j *judge) allSaid(w window, good func(health) bool) (at time.Duration, complaint string) {
	last := map[int]*health{}
	for signer := range j.Members {
		last[signer] = nil
	}
	at = w.from
	for _, e := range j.health.answers {
		if _, awaited := last[e.Signer]; e.Call < w.from || e.Return > w.to || len(last) == 0 {
			continue
		} else if at = e.Return; awaited && good(*e.Health) {
			delete(last, e.Signer)
		} else if awaited {
			last[e.Signer] = e.Health
		}
	}
	for signer, h := range last {
		complaint += fmt.Sprintf("signer %d said %+v; ", signer, h)
	}
	return at, complaint
}
