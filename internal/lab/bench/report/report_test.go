package report

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/lab/bench/usage"
	"quorate/internal/ops/audit"
)

const ms = time.Millisecond

func TestHistogramAgreesWithSorting(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var halves [2]Histogram
	var waits []time.Duration
	for i := range 10_000 {
		waits = append(waits, time.Duration(r.Int64N(1<<r.IntN(40))))
		halves[i%2].Add(waits[i])
	}
	slices.Sort(waits)
	var h Histogram
	if text, err := json.Marshal(halves[0]); err != nil || json.Unmarshal(text, &h) != nil {
		t.Fatalf("%s does not read back: %v", text, err)
	}
	h.Merge(&halves[1])
	for percent := uint64(1); percent <= 100; percent++ {
		if got, exact := h.Percentile(percent), ToMillis(waits[percent*100-1]); got < exact || got > exact*1.016 {
			t.Errorf("p%d is %v, not %v", percent, got, exact)
		}
	}
	if h.Add(Never); h.Percentile(100).String() != "inf" || h.Percentile(99).String() == "inf" {
		t.Errorf("one unpaid request gives p99 %v and maximum %v", h.Percentile(99), h.Percentile(100))
	}
}

// stalled returns the report of a treasury that gets a request every 10 ms for
// 6 s, pays in 5 ms, and pays nothing from 2 s until the given time.
func stalled(name string, until time.Duration) *Report {
	t := NewTally([]string{name}, []Mark{{At: 2 * time.Second, After: "kill 1"}, {At: 2 * time.Second, After: "kill 2"}, {At: 4 * time.Second, After: "heal"}})
	for at := time.Duration(0); at < 6*time.Second; at += 10 * ms {
		wait := 5 * ms
		if at >= 2*time.Second {
			wait = max(wait, until-at)
		}
		t.Add(0, at, wait)
	}
	r := &Report{Hosts: 1, Outcomes: map[string]uint64{"confirmed": 600}}
	t.Fill(r)
	return r
}

func TestStretches(t *testing.T) {
	type figures struct {
		after               string
		max, settled, pause Millis
		confirmed           uint64
	}
	var got []figures
	for _, s := range stalled("a", 2400*ms).Stretches {
		got = append(got, figures{s.After, s.Wait.Percentile(100), s.Settled.Percentile(100), s.LongestPause, s.Confirmed})
	}
	want := []figures{{"start", 5, 5, 5, 200}, {"kill 1, kill 2", 400, 5, 400, 200}, {"heal", 5, 5, 5, 200}}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
	// A pause that spans a fault shows in each stretch with its part.
	r := stalled("a", 4300*ms)
	if got := r.Treasuries[0].Pauses; !slices.Equal(got, []Millis{5, 2000, 300}) || r.Whole.LongestPause != 2300 || r.Stretches[1].Rate != 0 {
		t.Fatalf("pauses %v and %v, rate %v", got, r.Whole.LongestPause, r.Stretches[1].Rate)
	}
}

func save(t *testing.T, r *Report) string {
	dir := t.TempDir()
	if err := r.Save(dir); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestMerge(t *testing.T) {
	a, b := stalled("a", 0), stalled("b", 2900*ms)
	b.Audit.Fail(audit.LostRequest, "planted")
	dirs := []string{save(t, a), save(t, b)}
	r, err := Merge(dirs)
	if err != nil {
		t.Fatal(err)
	}
	if r.Passed || r.Whole.Confirmed != 1200 || r.Stretches[0].Rate != 200 || r.Whole.LongestPause != 900 || r.Timeline.Max[2] != 900 {
		t.Fatalf("merged: %+v", r)
	}
	if text := r.Summary(); !strings.Contains(text, "for b from 2.0 s") || !strings.Contains(text, " (b)\n") ||
		!strings.HasSuffix(text, "audit: FAILED (1 lost_request)\n") {
		t.Fatal(text)
	}
	if _, err := Merge([]string{dirs[0], dirs[0]}); err == nil {
		t.Error("one report was counted twice")
	}
	b.Start = time.Unix(1, 0)
	if _, err := Merge([]string{dirs[0], save(t, b)}); err == nil {
		t.Error("reports of different runs were merged")
	}
}

func TestBytesWrittenAreThoseOfOneSigner(t *testing.T) {
	a, b, servers := stalled("a", 0), stalled("b", 0), new(Report)
	a.Treasuries[0].Signers, b.Treasuries[0].Signers = 7, 3
	for range 10 {
		servers.Processes = append(servers.Processes, usage.Process{Role: usage.Signer, DiskWritten: 600 * 900})
	}
	servers.Processes = append(servers.Processes, usage.Process{Role: usage.Ledger, DiskWritten: 1200 * 200})
	r, err := Merge([]string{save(t, a), save(t, b), save(t, servers)})
	if err != nil || r.Roles[usage.Signer].Written != 900 || r.Roles[usage.Ledger].Written != 200 {
		t.Fatalf("%+v, %v", r, err)
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, FileName), []byte(`{"version":2,"hosts":"many"}`), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "version 2 is unknown") {
		t.Fatal(err)
	}
}

func FuzzHistogram(f *testing.F) {
	f.Add([]byte{3, 0, 2, 1}, uint64(1))
	f.Fuzz(func(t *testing.T, buckets []byte, count uint64) {
		text, _ := json.Marshal(histogramJSON{Count: count, Buckets: buckets})
		var h Histogram
		if json.Unmarshal(text, &h) == nil && len(h.counts) > maxBuckets {
			t.Fatalf("%d buckets", len(h.counts))
		}
		h.Percentile(99)
	})
}
