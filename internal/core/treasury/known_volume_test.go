package treasury_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

const windowEpochs = 1000 / treasurytest.EpochMillis

func limitToAMillion(p *charter.Policy) {
	p.VolumeLimit, p.VolumeWindow = 1_000_000, time.Second
}

// confirmOnly has the ledger confirm one request's payment. The world must confirm nothing by itself.
func confirmOnly(t *testing.T, w *treasurytest.World, id string) {
	var confirmed []treasury.Span
	for n := range w.InFlight() {
		if tx, _ := w.Template(n); tx.ID() == must(w.Lookup(requester, id)).TxID {
			confirmed = []treasury.Span{{From: n, To: n + 1}}
		}
	}
	w.Deposit(10_000) // whose entry carries the confirmation
	must(step(w, func(_ int, p *treasury.Payload) bool {
		p.Reports[0].Confirmed = confirmed
		return true
	}))
	wantStatus(t, w, id, request.Confirmed)
}

// wantVolumeBackBeside pays most of the limit, and asks for as much three windows after that is confirmed.
// It does so alone, and then beside what stick begins, which is never confirmed.
func wantVolumeBackBeside(t *testing.T, stick func(*treasurytest.World)) {
	for stuck := range 2 {
		w := onBitcoin(charter.DefaultClusterCount, func(p *charter.Policy) { limitToAMillion(p); screenIn(p) })
		w.ConfirmAfter = 1e6
		for range 2 {
			releaseAs(w, "ann", freeze(t, w, 5e6))
		}
		if stuck == 1 {
			stick(w)
		}
		w.Withdraw("large", 900_000)
		runFor(w, 10)
		confirmOnly(t, w, "large")
		runFor(w, 3*windowEpochs)
		require.EqualValues(t, stuck, w.Overview().InFlight)
		got := code(answer(w, "next", 900_000))
		require.Empty(t, got, "with %d stuck, the next request gets %s", stuck, got)
	}
}

func TestAStuckReturnKeepsNoConfirmedPaymentInTheVolumeLimit(t *testing.T) {
	knownbug.Expect(t, "with 1 stuck, the next request gets short_of_volume")
	wantVolumeBackBeside(t, func(w *treasurytest.World) { carryOut(w, sendingBack(freeze(t, w, 5000), coldScript)) })
}

func TestAStuckNeighbourKeepsNoConfirmedPaymentInTheVolumeLimit(t *testing.T) {
	knownbug.Expect(t, "with 1 stuck, the next request gets short_of_volume")
	wantVolumeBackBeside(t, func(w *treasurytest.World) { w.Withdraw("small", 10_000) })
}

// Its volume counts until it is confirmed, so no window ever makes room for the child's fee.
func TestAStuckPaymentThatFillsTheVolumeLimitGetsAChild(t *testing.T) {
	knownbug.Expect(t, "it has no child after ten blocks")
	getsAChild := func(amount bitcoin.Amount) bool {
		b, rng := newBumping(limitToAMillion), rand.New(rand.NewPCG(1, 1))
		b.pay("stuck", amount)
		require.Len(t, b.templates, 1)
		b.FeeRate = 60
		for epoch := range uint64(10 * windowEpochs) {
			in := b.Next()
			tellBlocks(in, 1+epoch/windowEpochs, 0, rng)
			b.Run(in)
		}
		return len(b.templates) > 1
	}
	require.True(t, getsAChild(500_000), "a payment of half the limit")
	require.True(t, getsAChild(990_000), "it has no child after ten blocks")
}
