package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Summary returns the report in a screenful. Its last three lines give the
// rate, the p99 wait and the verdict.
func (r *Report) Summary() string {
	r.derive()
	var out strings.Builder
	if len(r.Stretches) > 0 {
		out.WriteString(table(r.stretchRows()))
	}
	if len(r.Classes) > 1 {
		out.WriteString(table(r.classRows()))
	}
	out.WriteString(table(r.roleRows()))
	if len(r.Stretches) == 0 {
		return out.String()
	}
	for _, line := range slices.Concat(r.Problems, r.Audit.Examples) {
		out.WriteString("! " + line + "\n")
	}
	out.WriteString(r.quietLines())
	out.WriteString(r.Backlog.line())
	o := r.Outcomes
	fmt.Fprintf(&out, "rows: %d confirmed, %d refused, %d conflict, %d unknown; sent late by %v ms at p99\n",
		o["confirmed"], o["refused"], o["conflict"], o["unknown"], r.SendLag.Percentile(99))
	fmt.Fprintf(&out, "rate: %.0f confirmed/s of %.0f offered, %.2f inputs a transaction\n", r.Whole.Rate, r.Offered, r.InputsPerTransaction)
	fmt.Fprintf(&out, "p99: %v ms%s\n", r.Whole.Wait.Percentile(99), r.worst())
	return out.String() + r.verdict() + "\n"
}

func (r *Report) stretchRows() []string {
	several := len(r.Treasuries) > 1
	rows := []string{"from s\tconfirmed/s\tp50 ms\tp99 ms\tmax ms\tp99 after 1 s\tlongest pause\tafter"}
	if several {
		rows[0] += "\tworst group's p99"
	}
	for i, s := range r.Stretches {
		row := fmt.Sprintf("%.1f\t%.0f\t%s\t%s\t%s\t%s\t%v\t%s", s.From/1000, s.Rate,
			cell(&s.Wait, 50), cell(&s.Wait, 99), cell(&s.Wait, 100), cell(&s.Settled, 99), s.LongestPause, s.After)
		if several {
			t := r.worstIn(i)
			row += fmt.Sprintf("\t%v (%s)", t.P99s[i], t.Name)
		}
		rows = append(rows, row)
	}
	return rows
}

// worstIn returns the treasury with the highest p99 in a stretch.
func (r *Report) worstIn(stretch int) Treasury {
	return slices.MaxFunc(r.Treasuries, func(a, b Treasury) int { return cmp.Compare(a.P99s[stretch], b.P99s[stretch]) })
}

func cell(h *Histogram, percent uint64) string {
	if h.total == 0 {
		return "-"
	}
	return h.Percentile(percent).String()
}

func (r *Report) roleRows() []string {
	rows := []string{"role\tprocesses\tcores\tbusiest\tpeak MiB\twithdrawals a core-second\tbytes written for each"}
	for _, name := range slices.Sorted(maps.Keys(r.Roles)) {
		role := r.Roles[name]
		rows = append(rows, fmt.Sprintf("%s\t%d\t%.2f\t%.2f\t%d\t%.0f\t%.0f",
			name, role.Processes, role.Cores, role.BusiestCores, role.PeakMemory>>20, role.PerCoreSecond, role.Written))
	}
	return rows
}

// worst names the highest p99 of any treasury in any stretch, unless there is
// only one of each.
func (r *Report) worst() string {
	if len(r.Treasuries)*len(r.Stretches) <= 1 {
		return ""
	}
	var text string
	highest := Millis(-1)
	for i, s := range r.Stretches {
		if t := r.worstIn(i); t.P99s[i] > highest {
			highest, text = t.P99s[i], fmt.Sprintf("; at worst %v ms, for %s from %.1f s", t.P99s[i], t.Name, s.From/1000)
		}
	}
	return text
}

func (r *Report) verdict() string {
	a := &r.Audit
	if !a.Passed() {
		var counts []string
		for _, kind := range slices.Sorted(maps.Keys(a.Violations)) {
			counts = append(counts, fmt.Sprintf("%d %s", a.Violations[kind], kind))
		}
		return "audit: FAILED (" + strings.Join(counts, ", ") + ")"
	}
	text := fmt.Sprintf("audit: passed (%d requests, %d payments, %d internal transactions, %d status reads)",
		a.Requests, a.Payments, a.Internal, a.StatusReads)
	if paying := a.Transactions - a.Internal; paying < a.Payments {
		text += fmt.Sprintf("; the payments share %d transactions, and each took %.3f inputs and %d satoshis in fees",
			paying, float64(a.Inputs)/float64(a.Payments), uint64(a.Fees)/a.Payments)
	}
	if !r.Passed {
		text += ", but the run FAILED: see the lines marked !"
	}
	return text
}

func table(rows []string) string {
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(w, strings.Join(rows, "\n")) // a Builder never fails
	_ = w.Flush()
	return out.String() + "\n"
}
