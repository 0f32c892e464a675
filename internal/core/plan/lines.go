package plan

import (
	"slices"
	"time"

	"quorate/internal/core/treasury"
)

// lines is the runner's copy of each treasury's [treasury.Line]. A line changes only in an epoch that wakes its treasury.
type lines struct {
	of    []knownLine // by treasury, up to the highest that was woken or asked for
	woken []uint32    // see [Runner.TakeWoken]
}

type knownLine struct {
	treasury.Line
	known, asked, woken bool
}

func (ls *lines) at(n uint32) *knownLine {
	if missing := int(n) + 1 - len(ls.of); missing > 0 {
		ls.of = append(ls.of, make([]knownLine, missing)...)
	}
	return &ls.of[n]
}

func (ls *lines) follow(woken []treasury.Line) {
	for _, line := range woken {
		l := ls.at(line.Treasury)
		if !l.woken {
			ls.woken = append(ls.woken, line.Treasury)
		}
		l.Line, l.known, l.woken = line, true, true
	}
}

// Line returns a treasury's line after the last epoch. It reads one that no epoch has woken since the start, and
// reports false until that has worked.
func (r *Runner) Line(n uint32) (treasury.Line, bool) {
	if n >= r.status.Treasuries {
		return treasury.Line{}, false
	}
	if l := r.lines.at(n); !l.known && !l.asked {
		r.readLine(n)
	}
	l := r.lines.at(n)
	return l.Line, l.known
}

func (r *Runner) readLine(n uint32) {
	r.lines.at(n).asked = true
	job := func(v *View) error {
		a, err := v.Account(n)
		if err == nil {
			l := r.lines.at(n)
			l.Line, l.known = a.Line(), true
		}
		return err
	}
	r.Read(time.Time{}, job, func(time.Time, error) { r.lines.at(n).asked = false })
}

// TakeWoken returns the treasuries that epochs have woken since the last call, in ascending order. No other has changed.
func (r *Runner) TakeWoken() []uint32 {
	woken := r.lines.woken
	r.lines.woken = nil
	for _, n := range woken {
		r.lines.of[n].woken = false
	}
	slices.Sort(woken)
	return woken
}
