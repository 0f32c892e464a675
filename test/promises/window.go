package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// terms are what the judge is told beside the record.
type terms struct {
	within, pauseWithin time.Duration
	noticeWithin        time.Duration
	noQuorum            windows // there surely was none
	outages             windows // the quorum or the ledger may have been away
	calms               windows // nothing was wrong, after faults from outside
}

type window struct{ from, to time.Duration }

type windows []window

func (ws *windows) String() string { return fmt.Sprint([]window(*ws)) }

// Set adds a window from the command line. Unix times stay so until since is called.
func (ws *windows) Set(text string) error {
	var ends []time.Duration
	for end := range strings.SplitSeq(text, "-") {
		if _, err := strconv.ParseFloat(end, 64); err == nil {
			end += "s"
		}
		d, err := time.ParseDuration(end)
		if err != nil {
			return err
		}
		ends = append(ends, d)
	}
	if len(ends) != 2 || ends[0] >= ends[1] || isUnix(ends[0]) != isUnix(ends[1]) {
		return errors.New("want FROM-TO, of one kind, with FROM before TO")
	}
	*ws = append(*ws, window{ends[0], ends[1]})
	return nil
}

func isUnix(d time.Duration) bool { return d > 1e9*time.Second }

// since turns Unix times into times since start.
func (ws windows) since(start time.Time) windows {
	ws = slices.Clone(ws)
	for i, w := range ws {
		if offset := time.Duration(start.UnixNano()); isUnix(w.from) {
			ws[i] = window{w.from - offset, w.to - offset}
		}
	}
	return ws
}

func (ws windows) sort() {
	slices.SortFunc(ws, func(a, b window) int { return cmp.Compare(a.from, b.from) })
}

// touch reports whether any window overlaps w.
func (ws windows) touch(w window) bool {
	return slices.ContainsFunc(ws, func(o window) bool { return o.from <= w.to && w.from <= o.to })
}

// cover reports whether one window holds all of w.
func (ws windows) cover(w window) bool {
	return slices.ContainsFunc(ws, func(o window) bool { return o.from <= w.from && w.to <= o.to })
}

// outside is how much of the time between from and to lies in no window. ws must be sorted.
func (ws windows) outside(from, to time.Duration) (total time.Duration) {
	for _, w := range ws {
		total += max(0, min(w.from, to)-from)
		from = max(from, w.to)
	}
	return total + max(0, to-from)
}
