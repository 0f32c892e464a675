// Package openfiles keeps a process within its limit on open files, whoever connects to it.
//
// A process that can't open a file can't write to its disk, and stops. So everything that opens
// files on another's demand has a share of the limit. budget.go works the shares out, and a
// [Listener] keeps a port's connections within one.
package openfiles

import (
	"fmt"
	"syscall"
)

const (
	perProcess = 32 // standard streams, the poller, listeners, and files that are read at a reload
	perFolder  = 20 // logs, locks and files being written; an idle folder holds 8 to 12
	perFeed    = 1
	// perPeer is two lanes and a dial, and one more since a faulty peer may hold six links.
	perPeer = 4

	// maxStrangers bounds memory too: one may hold about 100 KiB of headers and TLS buffers,
	// unless it is one of the few that are bulky.
	maxStrangers = 2048
	maxLent      = 8192
	minAPI       = 32
	maxAPI       = 16384
)

// Limit returns how many files this process may have open. The Go runtime has already raised it
// as far as it can.
func Limit() int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		panic(err) // it fails only for a resource that does not exist
	}
	return int(min(limit.Cur, 1<<30))
}

// Tables returns how many of their tables all the stores of a process keep open.
func Tables(limit int) int { return min(limit/8, 16384) }

// Room is how many connections a [Listener] keeps, of clients that have yet to prove who they are
// and of those that have. It holds one more while it makes room.
type Room struct {
	Strangers, Known int
	// Lent is how many of the known's places strangers may use while those are free. That is for a port whose
	// clients make a connection for each call: a burst of them may all connect before the first is sent.
	Lent int
}

func roomOf(files int) Room {
	strangers := min(files/2, maxStrangers)
	return Room{Strangers: strangers, Known: files - strangers}
}

// Peers is what the peer network may hold besides its links.
type Peers struct {
	Handshakes int // of those who dial this process
	SpareDials int // beyond one to each peer
}

// ForPeers returns the peer network's shares of a limit.
func ForPeers(limit int) Peers { return Peers{min(limit/16, 1024), min(limit/16, 1024)} }

// Signer is how a signer process divides what its groups, tables and peers leave. Only API
// depends on the groups.
type Signer struct {
	API, Admin  Room
	LedgerCalls int // to all nodes together, besides the feeds
}

// ForSigner divides a limit for groups that have this many other members in all. It refuses a
// limit that leaves too little for clients.
func ForSigner(limit, groups, peers int) (Signer, error) {
	if s, ok := divide(limit, groups, peers); ok {
		return s, nil
	}
	for enough := 256; ; enough *= 2 {
		if _, ok := divide(enough, groups, peers); ok {
			return Signer{}, fmt.Errorf("the limit of %d open files is too low for %d groups; raise it to %d (ulimit -n, or LimitNOFILE)", limit, groups, enough)
		}
	}
}

func divide(limit, groups, peers int) (Signer, bool) {
	admin, network := min(limit/16, 256), ForPeers(limit)
	s := Signer{Admin: roomOf(admin), LedgerCalls: min(limit/16, 2048)}
	kept := perProcess + Tables(limit) + groups*(perFolder+perFeed) + peers*perPeer
	api := limit - kept - admin - network.Handshakes - network.SpareDials - s.LedgerCalls
	s.API = roomOf(min(api, maxAPI))
	return s, api >= minAPI
}

// ForLedger returns the room of a ledger node's port. An eighth of the limit is kept for its
// calls to other nodes.
func ForLedger(limit int) (Room, error) {
	files := limit - perProcess - 2*perFolder - Tables(limit) - limit/8
	if files < minAPI {
		return Room{}, fmt.Errorf("the limit of %d open files is too low for a ledger node; raise it (ulimit -n, or LimitNOFILE)", limit)
	}
	return roomOf(files), nil
}

// ReadsPerSigner returns how many reads a client may have in progress at each signer. With as many that are overdue,
// they take two thirds of the quarter that [ForGateway] keeps.
func ReadsPerSigner(limit, signers int) int { return max(1, limit/12/signers) }

// ForGateway returns the room of a gateway's port. A quarter of the limit is kept for its calls to signers, and its own files.
func ForGateway(limit int) Room {
	files := limit - limit/4
	strangers := min(files/8, maxStrangers)
	return Room{Strangers: strangers, Known: files - strangers, Lent: maxLent}
}
