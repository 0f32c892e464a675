package signer

import (
	"context"
	"time"

	"quorate/internal/core/ledger"
	"quorate/internal/core/replica"
)

// paceLedger tells a [ledger.Paced] how far the plan has got. It comes before the turn's calls of the ledger,
// so that an answer which may lead to a refusal covers every range that was ordered before the request.
func (l *loop) paceLedger() {
	paced, ok := l.cfg.Ledger.(ledger.Paced)
	status := l.replica.Status()
	if !ok || status == nil {
		return
	}
	if preparing, ok := paced.(ledger.Preparing); ok {
		preparing.Expect(l.replica.NextWallet())
	}
	var err error
	paced.Ordered(0, func(from int) (fresh []ledger.Range) {
		fresh, err = l.replica.Ranges(from)
		return fresh
	})
	// A horizon vouches for every range before it. While a page of those is unreadable, the feed must wait.
	if err == nil {
		paced.Ordered(status.Horizon, func(int) []ledger.Range { return nil })
	}
}

// informLedger tells a [ledger.Informed] what a turn has made of its feed.
func (l *loop) informLedger(out replica.Effects) {
	if informed, ok := l.cfg.Ledger.(ledger.Informed); ok && len(out.Applied)+len(out.Recognised) > 0 {
		informed.Compare(out.Applied)
		informed.Recognise(out.Recognised)
	}
}

// Unburied returns what this signer's own node has on its way into the feed. It is nil on the simulated ledger.
func (s *Signer) Unburied() (*ledger.Unburied, error) {
	if l, ok := s.cfg.Ledger.(ledger.Previewing); ok {
		return l.Unburied()
	}
	return nil, nil
}

// incomingTimeout allows for a full mempool, which is listed twice.
const incomingTimeout = 5 * time.Minute

func (l *loop) askIncoming(q replica.IncomingQuestion) {
	ctx, cancel := context.WithTimeout(l.ctx, incomingTimeout)
	defer cancel()
	answer, err := ledger.IncomingTo(ctx, l.cfg.Ledger, q.Below)
	l.postBack(func(now time.Time) { l.replica.LedgerIncoming(now, q, answer, err) })
}

// vouch lets a [ledger.Vouching] speak for this member.
func (s *Signer) vouch(t *tenure) {
	if l, ok := s.cfg.Ledger.(ledger.Vouching); ok {
		key, _ := t.secrets.FirstKey(s.Charter())
		l.VouchAs(ledger.Member{
			Witness: t.committee.Wallet().At(0).WitnessScript(), ChainCode: s.Charter().ChainCode(), Key: key,
			Era: t.committee.Era(), Identities: t.committee.Identities(), Identity: t.secrets.Identity,
			Later: t.secrets.LaterKeys(t.committee), Wallets: t.committee.Wallet().Number(), Open: t.committee.Open(),
			Refused: func(err error) {
				s.cfg.Log.Error("the ledger node won't watch the newest addresses, so their deposits and all refusals for funds wait", "error", err)
			},
		})
	}
}
