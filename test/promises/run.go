package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// patience is how long each step before and after the load may take. It only keeps a run from
// hanging; the judge applies the promised limit.
const patience = time.Minute

// A session is one run's clients. Whatever they hear goes into the record, unjudged.
type session struct {
	options
	api    *api
	ledger ledger
	rec    *recorder
	tag    runTag
	book   book
	slots  map[string][]chan struct{} // by kind of call, then signer
	tasks  sync.WaitGroup

	tenants *tenants // with --treasuries, they make the load

	startCursor, startOfList uint64
	cuts                     bool // the older program is 0.4.0 or earlier: it has no statement, fee bounds or events of transactions, and upgrades with a stop
	upgraded                 atomic.Bool
	replaced                 [nodes]atomic.Bool // by the program under test

	// Only the faults use these, during the load and after it.
	seatedEra uint64 // in which the present members took their seats
	wallet    int    // the present one

	changing  sync.RWMutex // read while operators change the rules: see [restoring]
	oneEra    sync.Mutex   // keeps the operators from ending the era
	unlimited sync.Mutex   // keeps a refill's request from a volume limit, which would leave its money behind
}

// newSession reads the fleet in o.dir, and returns what that settles of the record's header.
func newSession(ctx context.Context, o options) (*session, header, error) {
	g, err := readGroup(o.dir, o.treasury)
	if err != nil {
		return nil, header{}, err
	}
	fingerprint, err := g.fingerprint(ctx, o.program)
	if err != nil {
		return nil, header{}, err
	}
	g.setAudience(fingerprint)
	if o.liars { // one signer's word counts only if it is honest
		g.signers = g.signers[:honest]
	}
	s := &session{options: o, api: newAPI(g), tag: runTag(rand.Uint32()), slots: newSlots(len(g.signers))}
	if !o.bitcoin {
		s.ledger = newLedger(g)
	}
	return s, header{
		Version: recordVersion, Tag: s.tag, Script: g.script, Threshold: g.threshold, Address: g.address, Members: g.members, Requester: g.listed,
		Fingerprint: fingerprint, VectorSigners: o.vectorSigners, Liars: len(g.members) - len(g.signers), Screening: o.screening, Bitcoin: o.bitcoin,
	}, nil
}

// run loads the fleet in o.dir and writes the record. If the fleet is the cluster c, it gets faults.
func run(ctx context.Context, o options, c *cluster) (err error) {
	s, h, err := newSession(ctx, o)
	if err != nil {
		return err
	}
	if o.liars {
		if err := c.serveLies(o.seed, h.Requester.Name); err != nil {
			return err
		}
	}
	s.cuts = o.upgradeFrom != "" && quorate(ctx, o.upgradeFrom, "statement", "--help") != nil
	if h.Opening, err = s.prepare(ctx); err != nil {
		return err
	}
	if o.treasuries > 0 {
		if s.tenants, err = newTenants(ctx, s, c); err != nil {
			return err
		}
		h.Addresses = s.tenants.addresses[0]
	}
	h.Start, h.Cursor, h.Upgrades = time.Now(), s.startCursor, s.cuts
	s.rec, err = newRecorder(filepath.Join(o.out, recordFile), h)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "the load starts at Unix time %.3f\n", float64(s.rec.start.UnixMilli())/1000)
	if s.tenants != nil {
		return errors.Join(s.tenants.load(ctx, c), s.rec.close())
	}
	err = s.load(ctx, c)
	if err == nil && c != nil {
		err = newFaults(ctx, s, c).aftermath()
	} else if err == nil {
		f := newFaults(ctx, s, nil)
		f.recorded = s.book.size()
		f.readAllAges(true)
		err = f.err
	}
	return errors.Join(err, s.rec.close())
}

// load runs the clients and the operators, until all that they asked for has settled.
func (s *session) load(ctx context.Context, c *cluster) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer s.tasks.Wait()
	defer cancel()
	s.watch(ctx)
	s.tasks.Go(func() { s.retry(ctx) })
	var load sync.WaitGroup
	load.Go(func() { s.offer(ctx) })
	load.Go(func() { s.deposit(ctx) })
	load.Go(func() { s.refill(ctx) })
	load.Go(func() { s.operate(ctx) })
	load.Go(func() { s.endEras(ctx) })
	if s.liars {
		load.Go(func() { s.feedTwins(ctx, c) })
		for range 4 {
			load.Go(func() { s.useCommands(ctx) })
		}
	}
	if c != nil {
		if err = newFaults(ctx, s, c).inject(); err != nil {
			cancel()
		}
	}
	load.Wait()
	if err != nil {
		return err
	}
	return s.settle(ctx)
}

// prepare waits for an idle group, tops up its funds, and finds where this run starts in its list,
// its events and the ledger.
func (s *session) prepare(ctx context.Context) (opening totals, err error) {
	var b balance
	for round := 0; ; round++ {
		if !eventually(ctx, func() bool { b, opening, err = s.idle(ctx, s.anySigner()); return err == nil }) {
			return totals{}, fmt.Errorf("the group is not ready and idle: %w", err)
		}
		// A coin for each request is more than the average payment and its fee.
		lacking := s.rate*int(s.duration.Seconds()+1) - int(b.Balance/depositAmount)
		if lacking <= 0 || s.treasuries > 0 {
			break
		}
		if err := s.ledger.mint(ctx, fmt.Sprint(s.tag, " funds ", round), min(lacking, maxMint), depositAmount); err != nil {
			return totals{}, fmt.Errorf("funding the treasury: %w", err)
		}
	}
	s.startCursor = b.Cursor
	for more := true; more; {
		var page answer
		if !eventually(ctx, func() bool {
			var code int
			code, page, err = s.api.call(ctx, s.anySigner(), listPath(s.startOfList), nil, nil)
			return err == nil && code == http.StatusOK
		}) {
			return totals{}, errors.Join(errors.New("no signer lists the earlier requests"), err)
		}
		s.startOfList, more = page.Next, page.More
	}
	return opening, nil
}

// idle reads a signer's balance and the ledger's totals. It fails while either has work left.
func (s *session) idle(ctx context.Context, signer int) (balance, totals, error) {
	code, ans, err := s.api.call(ctx, signer, "balance", nil, nil)
	if err != nil || code != http.StatusOK {
		return balance{}, totals{}, errors.Join(fmt.Errorf("signer %d: HTTP %d, %+v", signer, code, ans.Error), err)
	}
	t, err := s.ledger.totals(ctx)
	if b := ans.balance; err == nil && (b.Waiting > 0 || b.InFlight > 0 || t.Mempool > 0 || b.Position != t.Head) {
		err = fmt.Errorf("signer %d has %+v, and the ledger %+v", signer, b, t)
	}
	return ans.balance, t, err
}

// settle lets the work finish, and records the last word of each signer and of the ledger.
func (s *session) settle(ctx context.Context) error {
	eventually(ctx, s.book.finished) // the judge names those that didn't
	end := entry{Kind: kindEnd}
	for signer := range s.api.signers {
		var b balance
		var err error
		if !eventually(ctx, func() bool { b, _, err = s.idle(ctx, signer); return err == nil }) {
			s.rec.note(kindFailure, fmt.Sprint("not settled at the end: ", err))
			break
		}
		end.Balances = append(end.Balances, b)
	}
	var readers sync.WaitGroup
	for signer, b := range end.Balances {
		readers.Go(func() {
			s.listAll(ctx, signer)
			eventually(ctx, func() bool { return s.hashHistory(ctx, signer, b.Cursor) })
			eventually(ctx, func() bool { return s.askFuture(ctx, signer, "events", b.Cursor+1) })
		})
	}
	s.readStatement(ctx)
	readers.Wait()
	if len(end.Balances) > 0 {
		eventually(ctx, func() bool { return s.book.streamsReached(end.Balances[0].Cursor) })
	}
	var t totals
	var err error
	if !eventually(ctx, func() bool { t, err = s.ledger.totals(ctx); return err == nil }) {
		return fmt.Errorf("reading the ledger: %w", err)
	}
	err = s.ledger.transactions(ctx, s.rec.opening.Head, t.Head, func(tx transaction) { s.rec.add(entry{Kind: kindTx, Tx: &tx}) })
	if err != nil {
		return fmt.Errorf("reading the ledger: %w", err)
	}
	end.Totals, end.Return = &t, s.rec.now()
	s.rec.add(end)
	return nil
}

// current reports whether all run the program under test.
func (s *session) current() bool { return s.upgradeFrom == "" || s.upgraded.Load() }

func (s *session) anySigner() int { return rand.IntN(len(s.api.signers)) }

// sleep reports whether the run goes on.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// eventually reports whether done came true before patience ran out.
func eventually(ctx context.Context, done func() bool) bool {
	for start := time.Now(); !done(); {
		if time.Since(start) > patience || !sleep(ctx, 50*time.Millisecond) {
			return false
		}
	}
	return true
}
