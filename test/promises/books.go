package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

// A row is a line of a statement.
type row struct {
	movement
	Sequence    uint64    `json:"sequence"`
	ConfirmedAt time.Time `json:"confirmed_at"`
	ReceivedAt  time.Time `json:"received_at,omitzero"`
	Balance     int64     `json:"balance"`
	Frozen      int64     `json:"frozen,omitempty"`
	SpeedsUp    string    `json:"speeds_up,omitempty"`
}

// A movement is the part of a row that the ledger and the requests determine.
type movement struct {
	Kind         string `json:"kind"`
	TxID         string `json:"txid"`
	Vout         uint32 `json:"vout"`
	Requester    string `json:"requester,omitempty"`
	ID           string `json:"id,omitempty"`
	Address      string `json:"address,omitempty"`
	AddressIndex int    `json:"address_index,omitempty"`
	Wallet       int    `json:"wallet,omitempty"`
	Origin       string `json:"origin,omitempty"`
	Amount       int64  `json:"amount"`
	Fee          int64  `json:"fee"`
	Change       int64  `json:"change"`
	FrozenChange int64  `json:"frozen_change,omitempty"`
}

// A sheet is a page of a treasury's statement, deposits or screened deposits, with the period that was asked for.
type sheet struct {
	Treasury int       `json:"treasury"`
	From     time.Time `json:"from,omitzero"`
	To       time.Time `json:"to,omitzero"`

	Opening  int64     `json:"opening"`
	Rows     []row     `json:"rows,omitempty"`
	Closing  int64     `json:"closing"`
	Deposits []deposit `json:"deposits,omitempty"`
	Next     uint64    `json:"next"`
	More     bool      `json:"more"`
	Final    bool      `json:"final"`
	Error    *apiError `json:"error,omitempty"`

	FrozenOpening int64      `json:"frozen_opening,omitempty"`
	FrozenClosing int64      `json:"frozen_closing,omitempty"`
	Screened      []screened `json:"screened,omitempty"`
}

// offerDeposits pays the group's addresses from outside, some before they are watched.
func (t *tenants) offerDeposits(ctx context.Context) {
	random := rand.New(rand.NewPCG(t.seed, 5))
	for sleep(ctx, 100*time.Millisecond) && t.rec.now() < t.duration {
		d := t.anyPlace(random)
		d.Amount = maxAmount + t.serial.Add(1)
		t.work.Go(func() {
			eventually(ctx, func() bool { return t.mint(ctx, d, 1) == nil }) // the judge misses it otherwise
			t.rec.add(entry{Kind: kindPaidIn, Deposits: []deposit{d}})
		})
	}
}

func (t *tenants) watchBooks(ctx context.Context) {
	t.watchNodes(ctx)
	t.every(ctx, 30*time.Millisecond, func() { t.repeatOld(ctx) })
	t.every(ctx, 50*time.Millisecond, func() { t.followAll(ctx) })
	t.every(ctx, 100*time.Millisecond, func() {
		// The period ends about now, when a row could still slip into one that was called final.
		to := time.Now().UTC().Truncate(time.Second).Add(time.Duration(1-rand.IntN(3)) * time.Second)
		asked := sheet{Treasury: rand.IntN(t.treasuries), From: to.Add(-2 * time.Second), To: to}
		e := entry{Kind: kindPeriod, Key: t.api.listed.Name, Path: "statement?from=" + asked.From.Format(time.RFC3339) + "&to=" + to.Format(time.RFC3339)}
		if !hasGuest(asked.Treasury) && rand.IntN(3) == 0 {
			e = entry{Kind: kindTrespass, Key: guest, Path: []string{"statement", "deposits", "balance", "withdrawals"}[rand.IntN(4)]}
		}
		t.tasks.Go(func() { t.readSheet(ctx, e, asked) })
	})
}

func (t *tenants) readSheet(ctx context.Context, e entry, asked sheet) (sheet, bool) {
	e.Signer, e.Call = t.anySigner(), t.rec.now()
	a := t.as(e.Key, asked.Treasury)
	if rand.IntN(2) == 0 {
		a.credential = t.as(e.Key, everyTreasury).credential
	}
	code, page, err := fetch[sheet](ctx, a, e.Signer, e.Path, nil, nil)
	page.Treasury, page.From, page.To, e.Sheet = asked.Treasury, asked.From, asked.To, &page
	return page, t.record(e, code, page.Error, err)
}

// readStatement records the whole statement of a run with one treasury.
func (s *session) readStatement(ctx context.Context) {
	for page := (sheet{Next: s.startCursor, More: true}); page.More; {
		path := fmt.Sprint("statement?after=", page.Next)
		eventually(ctx, func() bool { // the judge sees what is missing
			e := entry{Kind: kindBooks, Signer: s.anySigner(), Call: s.rec.now(), Path: path, Sheet: &page}
			code, got, err := fetch[sheet](ctx, s.api, e.Signer, path, nil, nil)
			page = got
			return s.record(e, code, page.Error, err)
		})
	}
}

// followAll reads all treasuries' deposits and final statuses from one signer, for a second.
func (t *tenants) followAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, streamSilence)
	defer cancel()
	e := entry{Kind: kindAllEvents, Signer: t.anySigner(), Key: t.api.listed.Name, Call: t.rec.now()}
	resp, err := t.as(e.Key, everyTreasury).open(ctx, e.Signer, fmt.Sprint("events?status=confirmed,refused&after=", t.streamed.Load()), nil, nil)
	if err != nil {
		return
	}
	defer func() { _ = resp.Body.Close() }()
	for lines := json.NewDecoder(resp.Body); ; {
		var line struct {
			Request *result
			Deposit *deposit
			Cursor  uint64
			Error   *apiError
		}
		switch err := lines.Decode(&line); {
		case err != nil:
			return
		case line.Error != nil:
			e.Results, e.Deposits = nil, nil
			t.record(e, resp.StatusCode, line.Error, nil)
			return
		case line.Request != nil:
			e.Results = append(e.Results, *line.Request)
		case line.Deposit != nil:
			e.Deposits = append(e.Deposits, *line.Deposit)
		default:
			t.record(e, resp.StatusCode, nil, nil)
			t.streamed.Store(line.Cursor)
			if len(e.Deposits) > 0 {
				t.lastCredit.Store(e.Deposits[len(e.Deposits)-1].Amount)
			}
			e.Results, e.Deposits = nil, nil
		}
	}
}

// closeBooks records the ledger and the books.
func (t *tenants) closeBooks(ctx context.Context) (err error) {
	var b balance
	var end totals
	if !eventually(ctx, func() bool {
		b, end, err = t.idle(ctx, t.anySigner())
		return err == nil && t.streamed.Load() >= b.Cursor
	}) {
		return errors.Join(errors.New("the group or its events did not settle"), err)
	}
	coins, err := commandLines[deposit](ctx, t.session, "all", "ledger", "deposits")
	t.rec.add(entry{Kind: kindCoins, Deposits: coins})
	if err := errors.Join(err, t.ledger.transactions(ctx, 0, end.Head, func(tx transaction) { t.rec.add(entry{Kind: kindTx, Tx: &tx}) })); err != nil {
		return fmt.Errorf("reading the ledger: %w", err)
	}
	return t.readBooks(ctx, end)
}

// readBooks ends the record with each treasury's lists of deposits and whole statement, every page from any signer.
func (t *tenants) readBooks(ctx context.Context, end totals) error {
	for treasury := range t.treasuries {
		lists := []string{"statement", "deposits"}
		if t.screening {
			lists = append(lists, "screened")
			t.readFrozenSum(ctx, treasury)
		}
		for _, list := range lists {
			for page := (sheet{More: true}); page.More; {
				e := entry{Kind: kindBooks, Key: t.api.listed.Name, Path: fmt.Sprintf("%s?after=%d&limit=%d", list, page.Next, 1+rand.IntN(300))}
				if !eventually(ctx, func() (ok bool) { page, ok = t.readSheet(ctx, e, sheet{Treasury: treasury}); return ok }) {
					return fmt.Errorf("no signer gives treasury %d's %s", treasury, e.Path)
				}
			}
		}
	}
	t.rec.add(entry{Kind: kindEnd, Totals: &end, Return: t.rec.now()})
	return nil
}
