package replica

import (
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
)

const (
	// repeatEvery is how often a signer exchanges statuses with a peer while either seems to be in trouble.
	repeatEvery = 2 * time.Second
	// troubleLife is how long a peer's word of trouble counts without being repeated.
	troubleLife = 3 * repeatEvery
)

// Trouble is what a signer tells its peers is wrong with it. Nothing but explanations rests on it.
type Trouble = group.Trouble

const (
	untroubled Trouble = iota
	unready            // it is recovering
	stopped            = group.HasHalted
	ledgerless Trouble = iota // it can't follow the ledger
	rebuffed                  // the ledger rejects what it submits
	keyless                   // it has not loaded its key of some open wallet
	troubles
)

// excuses reports whether a signer with that trouble may fail in its duties. One that lacks a key still has most of them.
func excuses(t Trouble) bool { return t != untroubled && t != keyless }

// troubleBoard holds each signer's last word about itself, this signer's included.
//
// No one message matters. A troubled signer repeats its word, its peers ask it again, and a word that
// is not repeated expires.
type troubleBoard struct {
	signers [troubles]order.Set
	heardAt [charter.MaxSize]time.Time
}

func (b *troubleBoard) post(now time.Time, signer int, t Trouble) {
	for other := range b.signers {
		b.signers[other] = b.signers[other].Without(signer)
	}
	b.signers[t], b.heardAt[signer] = b.signers[t].With(signer), now
}

// troubled returns the signers with any trouble.
func (b *troubleBoard) troubled() (signers order.Set) {
	for _, s := range b.signers[untroubled+1:] {
		signers |= s
	}
	return signers
}

func (b *troubleBoard) expire(now time.Time) {
	for signer := range b.troubled().All() {
		if now.Sub(b.heardAt[signer]) >= troubleLife {
			b.post(now, signer, untroubled)
		}
	}
}

// Unable returns the signers, this one included, whose last word is that they sign nothing, or not for every open wallet.
func (r *Replica) Unable() order.Set {
	return r.monitor.board.troubled() &^ r.monitor.troubled(rebuffed)
}
