// Package room watches the free space under a program's data, and keeps some in reserve.
//
// Its limits follow the size of that data and not of the disk, so a small program runs on a large disk that is
// nearly full.
package room

import (
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"
)

// Level says how short of space a disk is.
type Level int

// The levels.
const (
	Ample Level = iota
	Low         // an operator should act
	Full        // the program takes on no new work, and uses what is left to finish the old
)

const (
	// Notice is how long before a disk would be full it counts as low.
	Notice = 7 * 24 * time.Hour
	// Forever is how long a disk lasts that is not filling.
	Forever = time.Duration(math.MaxInt64)
	// MaxMinFreeMiB is the most that a setting may ask to be kept free.
	MaxMinFreeMiB = 1 << 30

	leastKept = 128 << 20
	// The trend is taken over up to a day, since traffic has a daily round.
	trendLife, trendLeast, sampleEvery = 24 * time.Hour, 5 * time.Minute, time.Minute
)

// Space is a file system's, in bytes.
type Space struct {
	Size, Free int64
	Own        int64 // what the program's files take
}

// Reading is the state of one file system.
type Reading struct {
	Space
	Dir     string // a folder on it
	Level   Level
	MinFree int64         // it is full with less
	Lasts   time.Duration // until it is full, at the recent rate
}

// Spare returns how many bytes the disk can take before it is low. One that was never measured has no limit.
func (r Reading) Spare() uint64 {
	if r.Size == 0 {
		return math.MaxUint64
	}
	return uint64(max(r.Free-2*r.MinFree, 0))
}

// Warning returns what an operator should know, if anything.
func (r Reading) Warning() string {
	has := "the disk has " + size(r.Free) + " free"
	switch {
	case r.Level == Full:
		return fmt.Sprintf("%s, and counts as full until it has %s", has, size(reopensAt(r.MinFree)))
	case r.Level == Ample:
		return ""
	case r.Lasts < Notice:
		return fmt.Sprintf("%s, and at its recent rate will be full in %.1f hours", has, r.Lasts.Hours())
	}
	return fmt.Sprintf("%s, and counts as full below %s", has, size(r.MinFree))
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

// reopensAt leaves a gap, or each compaction would end and begin a spell without room.
func reopensAt(minFree int64) int64 { return minFree + minFree/4 }

// A judge turns one file system's figures into readings.
type judge struct {
	minFree int64 // or 0 for the default
	level   Level
	samples []sample // oldest first
}

type sample struct {
	at   time.Time
	free int64
}

func (j *judge) read(now time.Time, s Space) Reading {
	r := Reading{Space: s, MinFree: j.minFree}
	if r.MinFree == 0 { // merging files takes space in proportion to the data
		r.MinFree = min(leastKept, s.Size/8) + s.Own/8
	}
	r.Lasts = j.lasts(now, s.Free, r.MinFree)
	below := func(level Level, have, limit int64) bool {
		return have < limit || j.level >= level && have < reopensAt(limit)
	}
	switch {
	case below(Full, s.Free, r.MinFree):
		r.Level, r.Lasts = Full, 0
	case below(Low, s.Free, 2*r.MinFree) || below(Low, int64(r.Lasts), int64(Notice)):
		r.Level = Low
	}
	j.level = r.Level
	return r
}

// lasts goes by the free space and not by the program's files, since others may be filling the disk too.
func (j *judge) lasts(now time.Time, free, minFree int64) time.Duration {
	for len(j.samples) > 0 && (now.Sub(j.samples[0].at) > trendLife || j.samples[0].free+minFree < free) {
		j.samples = j.samples[1:] // space that an operator has added must not hide the trend for a day
	}
	if len(j.samples) == 0 || now.Sub(j.samples[len(j.samples)-1].at) >= sampleEvery {
		j.samples = append(j.samples, sample{now, free})
	}
	span, fall := now.Sub(j.samples[0].at), j.samples[0].free-free
	if span < trendLeast || fall <= 0 {
		return Forever
	}
	if lasts := float64(span) * float64(max(free-minFree, 0)) / float64(fall); lasts < float64(Forever) {
		return time.Duration(lasts)
	}
	return Forever
}
