package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"
)

// An unconfirmed is one signer's list of the money that is on its way.
type unconfirmed struct {
	Depth    int        `json:"depth"`
	Deposits []incoming `json:"deposits"`
	Payments []outgoing `json:"payments"`
	Error    *apiError  `json:"error,omitempty"`
}

type incoming struct {
	deposit
	Expected      int64 `json:"expected_amount"`
	Confirmations int   `json:"confirmations"`
	Dropped       bool  `json:"dropped,omitempty"`
}

type outgoing struct {
	TxID          string `json:"txid"`
	Confirmations int    `json:"confirmations"`
}

func (t *tenants) readUnconfirmed(ctx context.Context, signer int) (unconfirmed, bool) {
	e := entry{Kind: kindUnconfirmed, Signer: signer, Call: t.rec.now()}
	code, list, err := fetch[unconfirmed](ctx, t.as(t.api.listed.Name, []int{0, everyTreasury}[rand.IntN(2)]), signer, "unconfirmed", nil, nil)
	e.Unconfirmed = &list
	return list, t.record(e, code, list.Error, err) && code == http.StatusOK
}

// showInCalm leaves a deposit at each depth, and one that is replaced. The chain then stands still
// until every signer lists just what it has, or the judge's limit is long past.
func (m *miner) showInCalm(ctx context.Context) error {
	for step := range depth {
		if err := m.pay(ctx, nil, m.anyDeposit(rand.IntN)); err != nil {
			return err
		}
		if step < depth-1 {
			if err := m.mine(ctx, 0, 1); err != nil {
				return err
			}
		}
	}
	m.awaitLists(ctx, "")
	replaced := m.latest
	if err := m.pay(ctx, replaced, m.anyDeposit(rand.IntN)); err != nil {
		return err
	}
	m.awaitLists(ctx, replaced.TxID())
	return nil
}

// awaitLists records how long each signer takes to list the chain as it stands, with a txid that it has seen as dropped.
func (m *miner) awaitLists(ctx context.Context, dropped string) {
	e := entry{Kind: kindShown, Call: m.rec.now(), Path: dropped}
	ctx, cancel := context.WithTimeout(ctx, m.terms.within+time.Second)
	defer cancel()
	for e.Signer = range signers {
		e.Unconfirmed = new(unconfirmed)
		eventually(ctx, func() bool {
			list, ok := m.readUnconfirmed(ctx, e.Signer)
			if ok {
				e.Unconfirmed = &list
			}
			return ok && m.chain.differs(list, dropped) == ""
		})
		e.Return = m.rec.now()
		m.rec.add(e)
	}
}
