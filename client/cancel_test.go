package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

func TestACancelEndsACallThatWaits(t *testing.T) {
	for _, until := range []Status{Committed, Confirmed} {
		calmly(t, nil, func(w *world) {
			spare, gathering := chartertest.Key("spare"), w.group.Charter().Policy
			gathering.ShareUpTo, gathering.ShareWait = 10, time.Hour
			w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &gathering})
			w.submit(withdrawal("loot", 1000))
			rotated := gathering
			rotated.Requesters = []charter.Requester{{Name: chartertest.RequesterName, Key: spare.Public().(ed25519.PublicKey)}}
			w.group.Change(charter.Change{Action: charter.Pause})
			w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &rotated})
			time.AfterFunc(3*time.Second, func() { w.group.Change(charter.Change{Action: charter.Cancel, Cancels: &charter.Selection{}}) })

			c := w.connect(Config{Key: spare, KeepReceipts: true})
			r, err := c.Withdraw(w.Context(), withdrawal("loot", 1000), until)
			if r.Status != Refused || codeOf(err) != CodeCancelled || finalError(err) == nil {
				w.Fatalf("until %v: %+v, %v", until, r, err)
			}
			w.must(CheckReceipt(w.group.Charter(), r))
		})
	}
}

func TestSignersOnEitherSideOfACancelDoNotContradictEachOther(t *testing.T) {
	received := word{content: content{id: "a", amount: 1000, number: 1}, status: Received}
	cancelled, refused, committed := received, received, received
	cancelled.status, cancelled.refusal = Refused, CodeCancelled
	refused.status, refused.refusal = Refused, CodeAmountLimit
	committed.status = Committed
	if received.contradicts(&cancelled) || cancelled.contradicts(&received) || !received.contradicts(&refused) || !committed.contradicts(&cancelled) {
		t.Fail()
	}
}

func TestFeesPastTheBoundEndACallAtOnce(t *testing.T) {
	calmly(t, nil, func(w *world) {
		strict := w.group.Charter().Policy
		strict.MaxAmount, strict.MaxFee, strict.MinFeeRate = 0, 1, 500
		w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &strict})
		b, err := w.client.Balance(w.Context())
		w.must(err)
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		r, err := w.client.Withdraw(ctx, withdrawal("all", b.Spendable), Confirmed)
		if r.Status != Unknown || codeOf(err) != CodeFeeLimit || finalError(err) != nil || ctx.Err() != nil {
			w.Errorf("%+v, %v", r, err)
		}
	})
}

func TestTwoLiarsCannotMoveAnEstimate(t *testing.T) {
	lie := func(path string, rank int, line []byte) []byte {
		if path != "estimate" || rank >= 2 {
			return line
		}
		return bytes.ReplaceAll(bytes.ReplaceAll(line, []byte(`"fee":`), []byte(`"fee":9`)), []byte("true"), []byte("false"))
	}
	calmly(t, lie, func(w *world) {
		b, err := w.client.Balance(w.Context())
		w.must(err)
		got, err := w.client.Estimate(w.Context(), slices.Repeat([]Withdrawal{withdrawal("a", 50_000)}, 1500))
		w.must(err)
		for i, e := range got { // one that comes after others may straddle two coins
			if e.Fee < 278*b.FeeRate || e.Fee > 472*b.FeeRate || e.Limit != 5000 || !e.Allowed {
				w.Fatalf("estimate %d is %+v", i, e)
			}
		}
		if _, err := w.client.Estimate(w.Context(), []Withdrawal{withdrawal("dust", 1)}); len(got) != 1500 || codeOf(err) != CodeInvalidAmount {
			w.Errorf("%d estimates, and for dust %v", len(got), err)
		}
	})
}
