package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
)

const (
	recordFile    = "record.jsonl.gz"
	timelineFile  = "timeline.txt"
	recordVersion = 2
)

// The kinds of entry.
const (
	kindHeader        = "header"
	kindSubmit        = "submit"
	kindForged        = "forged" // a submission with a wrong signature
	kindStatus        = "status"
	kindList          = "list"
	kindEvents        = "events"
	kindBalance       = "balance"
	kindConfirmations = "confirmations" // one line of that stream
	kindFuture        = "future"        // the first answer to a cursor that the group has not reached
	kindHistory       = "history"       // a hash of all the run's events at one signer
	kindRules         = "rules"
	kindBegin         = "begin"   // the operators bring the state in Note about
	kindLift          = "lift"    // and end it
	kindDrained       = "drained" // a balance in a pause, with nothing in flight
	kindHead          = "head"    // the ledger's totals during the run
	kindMint          = "mint"
	kindHealth        = "health"
	kindWell          = "well"     // from when all was mended and ready, until each signer had said that all is well
	kindBlame         = "blame"    // from when Signer stopped doing its part, until others had named it
	kindUpgraded      = "upgraded" // the last signer of a rolling upgrade
	kindCard          = "card"     // the Identity for which the operators are about to vote, in the seat of Signer, or the new wallet's Home
	kindSeated        = "seated"   // that is in force, from the era in Cursor on
	kindFault         = "fault"
	kindNoQuorum      = "no-quorum"
	kindNoRoom        = "no-room" // every signer had said that too few have room
	kindFilled        = "filled"  // three disks or more were full
	kindOutage        = "outage"
	kindFailure       = "failure" // a process ended by itself, or never became ready
	kindTx            = "transaction"
	kindEnd           = "end" // the ledger's totals and each signer's balance, once all has settled

	// These are in runs with liars.
	kindHearsay = "hearsay" // a submission to a liar, and its answer
	kindCommand = "command" // the program's own, named in Path
	kindTwins   = "twins"   // Signer has caught Member signing twice
	kindLies    = "lies"    // the Count of false answers that commands got

	// These are in runs with many treasuries.
	kindOrders    = "orders" // a submission under Key
	kindLookup    = "lookup"
	kindAllEvents = "all-events"
	kindAddresses = "addresses" // the Addresses of wallet number Count
	kindPaidIn    = "paid-in"   // Deposits from the faucet
	kindPeriod    = "period"    // a statement of a few seconds, under load
	kindTrespass  = "trespass"  // a read by a Key that the treasury doesn't list
	kindCoins     = "coins"     // all the ledger's Deposits
	kindBooks     = "books"     // a page of all a treasury's rows or deposits, at the end

	// These are in runs with screening.
	kindScreened  = "screened"   // a page of that list, under load
	kindRelease   = "release"    // one, under Key
	kindReturn    = "return"     // five operators' commands for the coin and address in Orders; Note says how any failed
	kindFrozenSum = "frozen-sum" // a treasury's balance at the end

	// These are in runs on Bitcoin.
	kindOffered     = "offered" // a customer's transaction with Deposits, in place of the txid in Note
	kindBlocks      = "blocks"  // the chain keeps its first After blocks, and gains Blocks
	kindUnconfirmed = "unconfirmed"
	kindShown       = "shown" // from when the chain stood still, until Signer listed it with the txid in Path as dropped
	kindBump        = "bump"
	kindCalmBump    = "calm-bump" // one that nothing can keep from making its payment's only child

	// These follow the end of a local run.
	kindHeld     = "held"     // all that is shown of Items, whose key was removed in a pause
	kindReleased = "released" // and once it is listed again
	kindResent   = "resent"   // settled Items, between the rounds After and Cursor of an idle group
	kindRemoved  = "removed"  // settled requests under a removed key, at a signer that was cut off meanwhile
	kindClosed   = "closed"   // the OldWallets before and after their closing, and the Balances: one from before, and each signer's
	kindRestore  = "restore"  // the ledger is back on an old disk, which lacks the payments of Items
	kindUndone   = "undone"   // a call about those

	kindCancel       = "cancel"        // the operators begin to cancel Items
	kindCancelRead   = "cancel-read"   // a call about those
	kindCancelEvents = "cancel-events" // a signer's events, from before they were sent
	kindCancelled    = "cancelled"     // all that is shown of them, once their key is listed again
	kindTooDear      = "too-dear"      // all that is shown of Items, which got Error while fees were past their bound
	kindSpiked       = "spiked"        // and once they were admitted, and fees rose again
)

// An entry is one line of the record: a call and its answer, a run of events, or a fact about
// the ledger or the faults. Times count from the start of the load, on one monotonic clock.
type entry struct {
	Kind   string        `json:"kind"`
	Signer int           `json:"signer"`
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`

	Path  string `json:"path,omitempty"`
	Items []item `json:"items,omitempty"` // sent, or asked about
	Wait  bool   `json:"wait,omitempty"`  // wait=confirmed, for waitTimeout
	Late  bool   `json:"late,omitempty"`  // signed with a key that the charter lacks
	Owed  bool   `json:"owed,omitempty"`  // a receipt, for every settled request
	HTTP  int    `json:"http,omitempty"`  // 0: no answer, and Note says why
	Note  string `json:"note,omitempty"`

	Signature string      `json:"signature,omitempty"` // of a submission, in hex
	Error     *apiError   `json:"error,omitempty"`
	Results   []result    `json:"results,omitempty"`
	Receipts  []proof     `json:"receipts,omitempty"`
	Keys      []listedKey `json:"keys,omitempty"`
	Balances  []balance   `json:"balances,omitempty"`
	Deposits  []deposit   `json:"deposits,omitempty"`
	TxEvents  []txEvent   `json:"tx_events,omitempty"`
	Reader    int         `json:"reader,omitempty"` // which stream, or which pass through the list
	After     uint64      `json:"after,omitempty"`  // the stream's sequence or position before this entry
	Cursor    uint64      `json:"cursor,omitempty"` // or the position

	Key    string  `json:"key,omitempty"` // its name
	Orders []order `json:"orders,omitempty"`
	Sheet  *sheet  `json:"sheet,omitempty"`

	Blocks      [][]string   `json:"blocks,omitempty"` // their txids
	Unconfirmed *unconfirmed `json:"unconfirmed,omitempty"`

	Identity  []byte     `json:"identity,omitempty"`
	Home      []byte     `json:"home,omitempty"`
	Addresses [][]string `json:"addresses,omitempty"`

	Member int   `json:"member,omitempty"`
	Exit   int   `json:"exit,omitempty"`
	Count  int64 `json:"count,omitempty"`

	Header     *header       `json:"header,omitempty"`
	Totals     *totals       `json:"totals,omitempty"`
	OldWallets []oldWallets  `json:"old_wallets,omitempty"`
	Minted     int64         `json:"minted,omitempty"`
	Limit      int64         `json:"limit,omitempty"` // on volume
	ShareUpTo  int           `json:"share_up_to,omitempty"`
	Restarted  bool          `json:"restarted,omitempty"` // the signers were down during the restore
	Tx         *transaction  `json:"tx,omitempty"`
	Txs        []transaction `json:"txs,omitempty"`
	Health     *health       `json:"health,omitempty"`
}

type header struct {
	Version   int       `json:"version"`
	Start     time.Time `json:"start"`
	Tag       runTag    `json:"tag"`
	Script    []byte    `json:"script"` // the treasury's
	Threshold int       `json:"threshold"`
	Opening   totals    `json:"opening"`
	Cursor    uint64    `json:"cursor"` // the opening one
	Address   string    `json:"address"`
	Members   [][]byte  `json:"members"`
	Requester listedKey `json:"requester"`

	Fingerprint []byte `json:"fingerprint"`        // the charter's
	Upgrades    bool   `json:"upgrades,omitempty"` // the group begins with 0.4.0 or earlier

	Addresses [][]string `json:"addresses,omitempty"` // by treasury and index, in a run with many
	Screening bool       `json:"screening,omitempty"`
	Bitcoin   bool       `json:"bitcoin,omitempty"`

	Liars         int `json:"liars,omitempty"`          // the last so many members, whom the clients leave out
	VectorSigners int `json:"vector_signers,omitempty"` // the first so many were told to use vector signing
}

// A recorder writes entries to disk as they come, so a long run needs no memory for them.
type recorder struct {
	start   time.Time
	opening totals

	mu   sync.Mutex
	file *os.File
	buf  *bufio.Writer
	zip  *gzip.Writer
	err  error
}

func newRecorder(path string, h header) (*recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	r := &recorder{start: h.Start, opening: h.Opening, file: file, buf: bufio.NewWriterSize(file, 1<<20)}
	r.zip, _ = gzip.NewWriterLevel(r.buf, gzip.BestSpeed) // fails only for an unknown level
	r.add(entry{Kind: kindHeader, Header: &h})
	return r, nil
}

func (r *recorder) now() time.Duration { return time.Since(r.start) }

func (r *recorder) add(e entry) {
	line, err := json.Marshal(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.zip.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// note records something that happened just now, and shows it.
func (r *recorder) note(kind, text string) {
	now := r.now()
	r.add(entry{Kind: kind, Call: now, Return: now, Note: text})
	fmt.Fprintf(os.Stderr, "%7.2fs %s: %s\n", now.Seconds(), kind, text)
}

func (r *recorder) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.zip.Close(), r.buf.Flush(), r.file.Close())
}

// readRecord passes on the entries in order. It decodes them on all cores, since that is most of judging.
func readRecord(path string, each func(entry)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	n := 0
	for pending := range decodeLines(ctx, bufio.NewReaderSize(zip, 1<<20)) {
		d := <-pending
		if n++; d.err != nil {
			return fmt.Errorf("%s, line %d: %w", path, n, d.err)
		}
		if n == 1 && (d.Header == nil || d.Header.Version != recordVersion) {
			return fmt.Errorf("%s is not a record of version %d", path, recordVersion)
		}
		each(d.entry)
	}
	if n == 0 {
		return fmt.Errorf("%s is empty", path)
	}
	return nil
}

type decoded struct {
	entry
	err error
}

// decodeLines gives a channel for each line, on which its entry will come.
func decodeLines(ctx context.Context, lines *bufio.Reader) <-chan chan decoded {
	ahead := make(chan chan decoded, 256)
	go func() {
		defer close(ahead)
		for {
			line, err := lines.ReadBytes('\n')
			if err == io.EOF && len(line) == 0 {
				return
			}
			pending := make(chan decoded, 1)
			go func() {
				d := decoded{err: err}
				if err == nil {
					d.err = json.Unmarshal(line, &d.entry)
				}
				pending <- d
			}()
			select {
			case ahead <- pending:
			case <-ctx.Done():
				return
			}
		}
	}()
	return ahead
}
