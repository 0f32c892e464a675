// Package workload describes what a benchmark plays: coins, withdrawals and
// faults, each a stream of rows in order of time.
//
// A Workload comes from files (Open) or from a seed (Generate), and can be
// written to files (Write). Its streams can be read any number of times and
// give the same rows each time, so nobody has to keep a long one in memory.
package workload

import (
	"iter"
	"strconv"
	"time"
)

// Signers and Threshold are the shape of every group that a workload runs on.
const (
	Signers   = 7
	Threshold = 5
)

// MaxTreasuries bounds the treasury numbers.
const MaxTreasuries = 1_000_000

// Workload is one benchmark's input. A stream ends after its first error.
type Workload struct {
	Treasuries  int
	Opening     func(from, to int) iter.Seq2[Coins, error] // the coins of treasuries from..to-1 at time zero
	Deposits    iter.Seq2[Coins, error]                    // the later ones
	Withdrawals iter.Seq2[Withdrawal, error]
	Faults      []Fault
	Backlog     *Backlog // nil unless it is from [GenerateBacklog]
}

// AllCoins yields the opening coins, and then the deposits.
func (w *Workload) AllCoins(yield func(Coins, error) bool) {
	for c, err := range w.Opening(0, w.Treasuries) {
		if !yield(c, err) {
			return
		}
	}
	w.Deposits(yield)
}

// Coins is Count coins of Amount satoshis. At time zero they exist before the
// run; later they are deposits.
type Coins struct {
	At       time.Duration
	Treasury int
	Amount   int64
	Count    int64
}

// Withdrawal is one send of a request. Its id, address and amount go to the
// client as they are, so a workload can hold requests that must be refused.
type Withdrawal struct {
	At       time.Duration
	Treasury int
	ID       string
	Address  string
	Amount   int64
	Via      Via
}

// Via says where a withdrawal is sent: a signer's number for one try there,
// or one of the constants below.
type Via int

const (
	// ViaClient lets the client choose, retry and fail over.
	ViaClient Via = -1
	// ViaAll is one try at each signer.
	ViaAll Via = -2
)

// String returns the form that the files use.
func (v Via) String() string {
	switch v {
	case ViaClient:
		return ""
	case ViaAll:
		return "all"
	}
	return strconv.Itoa(int(v))
}
