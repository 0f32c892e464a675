// Package report holds a benchmark's figures: report.json, and its summary in
// words.
//
// A [Tally] turns the times of requests into a [Report], and [Merge] joins the
// reports of hosts that ran side by side. All times are from the start of the
// run. The ledger's configured delay is taken off the time of every
// confirmation, so that a fault and its effect fall in the same stretch.
package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"quorate/internal/base/outfile"
	"quorate/internal/lab/bench/usage"
	"quorate/internal/ops/audit"
)

// FileName is the report's name in a results folder.
const FileName = "report.json"

const version = 1

// Report is the content of report.json.
type Report struct {
	Version     int       `json:"version"`
	Start       time.Time `json:"start"`
	Hosts       int       `json:"hosts"` // how many reports were merged into this one
	LedgerDelay Millis    `json:"ledger_delay_ms"`
	SignerCores int       `json:"signer_cores"` // 0: not pinned

	Outcomes map[string]uint64 `json:"outcomes"` // rows of answers.csv
	Offered  float64           `json:"offered_per_second"`
	// SendLag is how late the load left. It is part of the wait, and says
	// whether the load's own host was the limit.
	SendLag Histogram `json:"send_lag"`

	Whole      Stretch    `json:"whole"`
	Stretches  []Stretch  `json:"stretches"`
	Treasuries []Treasury `json:"treasuries"`
	Classes    []Class    `json:"classes,omitempty"` // not in a merged report
	Timeline   Timeline   `json:"timeline"`
	Backlog    *Backlog   `json:"backlog,omitempty"`

	Processes []usage.Process `json:"processes"`
	Audit     audit.Report    `json:"audit"`
	// Problems are what makes the run fail besides the audit, such as a crash.
	Problems []string `json:"problems,omitempty"`

	// Derived from the above when the report is saved.
	Passed               bool            `json:"passed"`
	InputsPerTransaction float64         `json:"inputs_per_transaction"`
	Roles                map[string]Role `json:"roles"`
}

// Stretch is the time between two faults. A wait belongs to the stretch in
// which its request was due to be sent, and a confirmation to the one in
// which it was heard.
type Stretch struct {
	From         Millis    `json:"from_ms"`
	To           Millis    `json:"to_ms"`
	After        string    `json:"after"`              // the faults at From
	Floor        Millis    `json:"floor_ms,omitempty"` // of the layout, for the signers that are up
	Wait         Histogram `json:"wait"`
	Settled      Histogram `json:"wait_after_1s"` // leaves out the stretch's first second
	Confirmed    uint64    `json:"confirmed"`
	Rate         float64   `json:"confirmed_per_second"`
	LongestPause Millis    `json:"longest_pause_ms"` // of any one treasury
}

// Treasury is one group's figures. Each list has an item for each stretch.
type Treasury struct {
	Name         string    `json:"name"`
	Signers      int       `json:"signers"`
	Wait         Histogram `json:"wait"`
	Rate         float64   `json:"confirmed_per_second"`
	LongestPause Millis    `json:"longest_pause_ms"`
	P99s         []Millis  `json:"stretch_p99_ms"`
	SettledP99s  []Millis  `json:"stretch_p99_after_1s_ms"`
	Pauses       []Millis  `json:"stretch_longest_pause_ms"`
}

// Timeline has an item in each list for each second. In a merged report the
// waits are those of the worst host.
type Timeline struct {
	Sent      []uint64 `json:"sent"`
	Confirmed []uint64 `json:"confirmed"`
	P50       []Millis `json:"p50_ms"`
	P99       []Millis `json:"p99_ms"`
	Max       []Millis `json:"max_ms"`
}

// Role sums the processes of one kind: signer, ledger or load.
type Role struct {
	Processes     int     `json:"processes"`
	Cores         float64 `json:"cores"`         // in use, on average
	BusiestCores  float64 `json:"busiest_cores"` // of one process
	PeakMemory    uint64  `json:"peak_memory_bytes"`
	PerCoreSecond float64 `json:"withdrawals_per_core_second"`
	// Written is the bytes written to files for each confirmed withdrawal. For
	// signers it is the mean of those in that withdrawal's group.
	Written float64 `json:"written_bytes_per_withdrawal"`
}

// derive fills the fields that follow from the others.
func (r *Report) derive() {
	r.Version = version
	r.Passed = r.Audit.Passed() && len(r.Problems) == 0
	r.InputsPerTransaction = ratio(float64(r.Audit.Inputs), float64(r.Audit.Transactions))
	r.Roles = map[string]Role{}
	seconds, written := map[string]float64{}, map[string]float64{}
	for _, p := range r.Processes {
		role := r.Roles[p.Role]
		role.Processes++
		role.Cores += p.Cores
		role.BusiestCores = max(role.BusiestCores, p.Cores)
		role.PeakMemory = max(role.PeakMemory, p.PeakMemory)
		seconds[p.Role] += p.CPUSeconds
		role.PerCoreSecond = ratio(float64(r.Whole.Confirmed), seconds[p.Role])
		written[p.Role] += float64(p.DiskWritten)
		role.Written = math.Round(ratio(written[p.Role], r.handled(p.Role)))
		r.Roles[p.Role] = role
	}
}

// handled counts each confirmed withdrawal once for each process of a role that it passes through.
func (r *Report) handled(role string) (count float64) {
	if role != usage.Signer {
		return float64(r.Whole.Confirmed)
	}
	for _, t := range r.Treasuries {
		count += float64(t.Signers) * float64(t.Wait.total-t.Wait.never)
	}
	return count
}

// ratio divides to two decimals, and gives 0 for a divisor of 0.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return float64(int64(a/b*100+0.5)) / 100
}

// Save writes the report into a results folder.
func (r *Report) Save(dir string) error {
	r.derive()
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return File.WriteBytes(filepath.Join(dir, FileName), append(text, '\n'))
}

// File is the kind of file that Save writes.
var File = outfile.StartingWith("a benchmark's report", `\{"version":\d+,"start":"[^"]*","hosts":`)

// Load reads the report in a results folder.
func Load(dir string) (*Report, error) {
	path := filepath.Join(dir, FileName)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var r Report
	if err = json.Unmarshal(text, &r); r.Version != version && (err == nil || r.Version != 0) {
		err = fmt.Errorf("version %d is unknown: this program reads version %d", r.Version, version)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &r, nil
}
