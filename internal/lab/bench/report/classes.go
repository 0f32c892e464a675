package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Class is the waits of the treasuries in a range of ranks, where the one with the most rows comes first.
// One figure for all would hide the quiet ones.
type Class struct {
	Name       string      `json:"name"`
	Treasuries int         `json:"treasuries"`
	Wait       Histogram   `json:"wait"`
	Stretches  []Histogram `json:"stretch_waits"`
}

const neighbours = "2nd to 10th" // of one that floods

var classRanks = []struct {
	name     string
	from, to int
}{
	{"busiest 10", 0, 10},
	{"next 90", 10, 100},
	{"next 900", 100, 1000},
	{"the rest", 1000, math.MaxInt},
	{neighbours, 1, 10},
}

// Rank has the tally keep classes, given each treasury's number of rows.
func (t *Tally) Rank(rows []uint64) {
	order := make([]int, len(rows))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(rows[b], rows[a]) })
	t.ranks, t.classes = make([]int, len(rows)), nil
	for rank, treasury := range order {
		t.ranks[treasury] = rank
	}
	for _, c := range classRanks {
		t.classes = append(t.classes, Class{Name: c.name, Treasuries: min(c.to, len(rows)) - c.from, Stretches: make([]Histogram, len(t.marks))})
	}
}

// AddToClass counts a request, as for [Tally.Add], in the classes of one of the ranked treasuries.
func (t *Tally) AddToClass(treasury int, at, wait time.Duration) {
	for i, c := range classRanks {
		if rank := t.ranks[treasury]; c.from <= rank && rank < c.to {
			t.classes[i].Wait.Add(wait)
			t.classes[i].Stretches[t.stretch(at)].Add(wait)
		}
	}
}

func (r *Report) classRows() []string {
	rows := []string{"class\ttreasuries\trequests\tp50 ms\tp99 ms\tmax ms\tp99 in each stretch"}
	for _, c := range r.Classes {
		row := fmt.Sprintf("%s\t%d\t%d\t%s\t%s\t%s\t", c.Name, c.Treasuries, c.Wait.total, cell(&c.Wait, 50), cell(&c.Wait, 99), cell(&c.Wait, 100))
		for i := range c.Stretches {
			row += cell(&c.Stretches[i], 99) + " "
		}
		rows = append(rows, row[:len(row)-1])
	}
	return rows
}
