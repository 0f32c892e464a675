package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

// The statuses of a screened deposit.
const (
	frozen    = "frozen"
	releasing = "releasing"
	released  = "released"
	returning = "returning"
	returned  = "returned"
)

// A screened is a row of the list of deposits that were ever frozen.
type screened struct {
	Number       uint64    `json:"number"`
	Coin         string    `json:"coin"`
	Status       string    `json:"status"`
	Amount       int64     `json:"screened_amount"`
	Treasury     int       `json:"treasury,omitempty"`
	Address      string    `json:"address"`
	AddressIndex int       `json:"address_index"`
	Wallet       int       `json:"wallet,omitempty"`
	Origin       string    `json:"origin"`
	FrozenAt     time.Time `json:"frozen_at"`
	ReleasedBy   string    `json:"released_by,omitempty"`
	ReturnTo     string    `json:"return_to,omitempty"`
	ReturnTxID   string    `json:"return_txid,omitempty"`
}

// screens reports whether a treasury does so with --screening. All that do have approvers.
func screens(treasury int) bool { return treasury > 0 && !hasDelay(treasury) }

// isFunding reports whether a coin is one of those that a treasury got, and had released, before the record began.
func isFunding(amount int64) bool { return amount > 100*reviewAbove }

// releaseFunding releases a new treasury's coins, outside the record.
func (t *tenants) releaseFunding(ctx context.Context, treasury, coins int) error {
	a := t.as(ann, treasury)
	var page sheet
	var err error
	if !eventually(ctx, func() bool {
		_, page, err = fetch[sheet](ctx, a, t.anySigner(), "screened?limit=1000", nil, nil)
		var orders []order
		for _, s := range page.Screened {
			if s.Status != released {
				orders = append(orders, order{Treasury: treasury, ID: s.Coin, Release: true})
			}
		}
		if len(orders) > 0 {
			body := batchOf(orders)
			_, _, err = a.call(ctx, t.anySigner(), "withdrawals", body, a.sign(a.requester, "withdrawals", body))
		}
		return len(orders) == 0 && len(page.Screened) == coins
	}) {
		return fmt.Errorf("treasury %d's %d coins are not frozen and released: %+v, %v", treasury, coins, page.Error, err)
	}
	return nil
}

// A screener is the approvers and operators of one treasury.
type screener struct {
	*tenants
	treasury int
	random   *rand.Rand
	voting   sync.Mutex // each return voids the treasury's other votes
}

// screen follows a treasury's list until the load ends, and decides each deposit that comes.
func (t *tenants) screen(ctx context.Context, treasury int) {
	s := &screener{tenants: t, treasury: treasury, random: rand.New(rand.NewPCG(t.seed, uint64(100+treasury)))}
	var next uint64
	for sleep(ctx, 100*time.Millisecond) && t.rec.now() < t.duration {
		page, ok := s.list(ctx, fmt.Sprint("after=", next-min(next, 10))) // the last few again, as they change
		if !ok {
			continue
		}
		for _, d := range page.Screened {
			if d.Number > next && !isFunding(d.Amount) {
				s.decide(ctx, d.Coin)
			}
		}
		next = max(next, page.Next)
	}
}

// list gives up on a signer that is slow, and still records its late answer.
func (s *screener) list(ctx context.Context, query string) (sheet, bool) {
	answered := make(chan sheet, 1)
	s.work.Go(func() {
		defer close(answered)
		e := entry{Kind: kindScreened, Key: []string{ann, s.api.listed.Name}[rand.IntN(2)], Path: "screened?" + query}
		if page, ok := s.readSheet(ctx, e, sheet{Treasury: s.treasury}); ok {
			answered <- page
		}
	})
	select {
	case page, ok := <-answered:
		return page, ok
	case <-time.After(retryAfter):
		return sheet{}, false
	}
}

// decide leaves a coin frozen, releases it, sends it back, or races the two. Whatever it does, a
// requester tries to release the coin, and an approver one that doesn't exist.
func (s *screener) decide(ctx context.Context, coin string) {
	s.work.Go(func() { s.release(ctx, s.api.listed.Name, coin) })
	s.work.Go(func() { s.release(ctx, ann, coin[:64]+":999") })
	draw, head := s.random.IntN(8), time.Duration(s.random.Int64N(int64(400*time.Millisecond)))
	if draw < 4 && s.treasury != raised && s.voting.TryLock() {
		s.work.Go(func() { s.sendBack(ctx, coin) })
		if draw < 2 {
			s.work.Go(func() { sleep(ctx, head); s.releaseTwice(ctx, coin) })
		}
	} else if draw < 7 {
		s.work.Go(func() { s.releaseTwice(ctx, coin) })
	}
}

func (s *screener) release(ctx context.Context, key, coin string) {
	s.send(ctx, kindRelease, key, []order{{Treasury: s.treasury, ID: coin, Release: true}})
}

// releaseTwice has both approvers release a coin until it is settled, and one of them once more.
func (s *screener) releaseTwice(ctx context.Context, coin string) {
	eventually(ctx, func() bool { // the judge sees one that never is
		s.work.Go(func() { s.release(ctx, ann, coin) })
		s.work.Go(func() { s.release(ctx, bob, coin) })
		return sleep(ctx, rand.N(retryAfter/2)) && s.is(ctx, coin, released, returned)
	})
	s.release(ctx, bob, coin)
}

func (s *screener) is(ctx context.Context, coin string, statuses ...string) bool {
	page, _ := s.list(ctx, "coin="+coin)
	return len(page.Screened) == 1 && slices.Contains(statuses, page.Screened[0].Status)
}

// sendBack has five operators vote to return a coin to an address of its own, and ends the caller's turn at voting.
func (s *screener) sendBack(ctx context.Context, coin string) {
	to := s.tag.address(item{N: int(s.serial.Add(1))})
	o := s.operatorsOf(ctx, s.treasury)
	e := entry{Kind: kindReturn, Orders: []order{{Treasury: s.treasury, ID: coin, Address: to}}, Call: s.rec.now()}
	s.changing.RLock()
	err := o.command(o.quorum(), "frozen", "return", coin, "--to", to)
	s.changing.RUnlock()
	s.record(e, 0, nil, err)
	s.voting.Unlock()
	eventually(ctx, func() bool { return s.is(ctx, coin, frozen, released, returned) })
}

// returnInCalm sends one more deposit back once the faults are over, so that no run is without a return.
func (t *tenants) returnInCalm(ctx context.Context) error {
	s := &screener{tenants: t, treasury: raised}
	d := deposit{Treasury: raised, AddressIndex: 1, Address: t.addresses[0][raised][1], Amount: maxAmount + t.serial.Add(1)}
	if err := t.mint(ctx, d, 1); err != nil {
		return err
	}
	t.rec.add(entry{Kind: kindPaidIn, Deposits: []deposit{d}})
	var next uint64
	if !eventually(ctx, func() bool {
		page, _ := s.list(ctx, fmt.Sprint("after=", next))
		i := slices.IndexFunc(page.Screened, func(row screened) bool { return row.Amount == d.Amount })
		if next = max(next, page.Next); i >= 0 {
			s.voting.Lock()
			s.sendBack(ctx, page.Screened[i].Coin)
			s.release(ctx, ann, page.Screened[i].Coin)
		}
		return i >= 0
	}) {
		return fmt.Errorf("%+v is never frozen", d)
	}
	return nil
}

// readFrozenSum records a treasury's balance at the end.
func (t *tenants) readFrozenSum(ctx context.Context, treasury int) {
	eventually(ctx, func() bool { // the judge sees what is missing
		e := entry{Kind: kindFrozenSum, Signer: t.anySigner(), Sheet: &sheet{Treasury: treasury}, Call: t.rec.now()}
		code, ans, err := t.as(t.api.listed.Name, treasury).call(ctx, e.Signer, "balance", nil, nil)
		e.Balances = []balance{ans.balance}
		return t.record(e, code, ans.Error, err) && code == http.StatusOK
	})
}
