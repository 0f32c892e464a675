package main

import (
	"fmt"
	"slices"
	"time"
)

// A liarLog is what the judge keeps of a run with liars.
type liarLog struct {
	commands       []entry
	slowest        time.Duration // of those, outside outages
	caught, proved int
	lies           int64
}

func (l liarLog) String() string {
	if len(l.commands) == 0 {
		return ""
	}
	return fmt.Sprintf("; twins flagged %d times, %d of the liars' answers had proof; %d commands met %d lies, the slowest in %.2fs",
		l.caught, l.proved, len(l.commands), l.lies, l.slowest.Seconds())
}

func (j *judge) addLiars(e *entry) {
	switch l := &j.liars; e.Kind {
	case kindHearsay:
		j.addHearsay(e)
	case kindCommand:
		j.addCommand(e)
	case kindLies:
		l.lies = e.Count
	case kindTwins:
		if l.caught++; e.Member < len(j.Members)-j.Liars {
			j.violate(falseAlarm, "signer %d says by %v that the honest member %d signed twice", e.Signer, e.Return, e.Member)
		}
	}
}

// addHearsay takes a liar's answer. It binds the group exactly as far as its receipts hold. Whatever the
// liar says, it may pass the batch on at any later time.
func (j *judge) addHearsay(e *entry) {
	j.addSent(&entry{Kind: e.Kind, Signer: e.Signer, Call: e.Call, Items: e.Items})
	proved := map[string]bool{}
	for _, p := range e.Receipts {
		p.Batch = nil
		_ = j.addReceipt(e, p, proved) // a liar may give a false one
	}
	for _, res := range e.Results {
		if proved[res.ID] {
			j.liars.proved++
			j.observe(e, res)
		}
	}
}

// addCommand holds what a command printed to the same rules as an honest signer's answer.
func (j *judge) addCommand(e *entry) {
	j.liars.commands = append(j.liars.commands, *e)
	withdraw := e.Path == "withdraw"
	if withdraw {
		j.addSent(&entry{Kind: e.Kind, Signer: e.Signer, Call: e.Call, Items: e.Items})
	}
	exit, sound := 0, len(e.Results) == len(e.Items)
	for i, res := range e.Results {
		st := parseStatus(res.Status)
		if st == refused || st == unknown {
			exit = 1
		}
		if withdraw && (st == unknown || e.Wait && st < confirmed) || i >= len(e.Items) || res.ID != j.Tag.id(e.Items[i].N) {
			sound = false
		} else {
			j.observe(e, res)
		}
	}
	if !sound || e.Exit != exit {
		j.violate(wrongCommand, "%s of %v, from %v to %v, exited with %d: %+v %s", e.Path, e.Items, e.Call, e.Return, e.Exit, e.Results, e.Note)
	}
}

func (j *judge) checkLiars() {
	l := &j.liars
	for _, e := range l.commands {
		took := j.rules.excused.outside(e.Call, e.Return)
		if l.slowest = max(l.slowest, took); took > j.within {
			j.violate(tooSlow, "the command %s of %v took %v outside outages, from %v", e.Path, e.Items, took, e.Call)
		}
	}
	if j.Liars > 0 && slices.Contains([]int{l.caught, l.proved, int(l.lies), len(l.commands)}, 0) {
		j.violate(incomplete, "the liars did too little%v", l)
	}
}
