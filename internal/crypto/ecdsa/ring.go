package ecdsa

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/lanes"
)

// A Ring has a [Signer] for each of a member's wallet keys. It only grows, and is safe for concurrent use.
type Ring struct {
	vector bool
	alarm  *Alarm

	adding  sync.Mutex
	signers atomic.Pointer[map[bitcoin.PublicKey]*Signer]
}

// NewRing returns one without keys. The arguments are those of [NewSigner].
func NewRing(vector bool, alarm *Alarm) *Ring {
	r := &Ring{vector: vector, alarm: alarm}
	r.signers.Store(&map[bitcoin.PublicKey]*Signer{})
	return r
}

// Add takes valid keys.
func (r *Ring) Add(keys ...bitcoin.PrivateKey) {
	r.adding.Lock()
	defer r.adding.Unlock()
	signers := maps.Clone(*r.signers.Load())
	for _, key := range keys {
		if public := key.Public(); signers[public] == nil {
			signers[public] = NewSigner(key, r.vector, r.alarm)
		}
	}
	r.signers.Store(&signers)
}

// Has reports whether the ring can sign with a key.
func (r *Ring) Has(key bitcoin.PublicKey) bool { return (*r.signers.Load())[key] != nil }

// Keys returns the public keys, in no order.
func (r *Ring) Keys() []bitcoin.PublicKey { return slices.Collect(maps.Keys(*r.signers.Load())) }

// Vector is [Signer.Vector] for any of them.
func (r *Ring) Vector() bool { return r.vector && lanes.Available && r.alarm.Cause() == nil }

// VectorSignatures sums [Signer.VectorSignatures].
func (r *Ring) VectorSignatures() (sum uint64) {
	for _, s := range *r.signers.Load() {
		sum += s.VectorSignatures()
	}
	return sum
}

// Work is the signing of some templates, which may take several steps.
type Work struct {
	// Signatures has those of the templates that are done. They are nil for one that needs a key which the ring lacks.
	Signatures [][]bitcoin.Signature

	templates []*bitcoin.Template // those left
	hashes    [][32]byte          // of their inputs
	signers   []*Signer           // likewise
}

// Begin returns the work of a member for templates that may spend from a wallet or any before it. It hashes them all
// now, since markers and hashes cost half as much in one large batch as in the batches of short steps.
func (r *Ring) Begin(wallet *bitcoin.Wallet, member int, templates []*bitcoin.Template) *Work {
	var byWallet [bitcoin.MaxWallets]*Signer
	for n := range wallet.Number() + 1 {
		byWallet[n] = (*r.signers.Load())[wallet.At(n).Key(member)]
	}
	w := &Work{Signatures: make([][]bitcoin.Signature, 0, len(templates)), templates: templates, hashes: checkedHashes(r.alarm, wallet, templates)}
	w.signers = make([]*Signer, 0, len(w.hashes))
	for _, t := range templates {
		for i := range t.Inputs {
			w.signers = append(w.signers, byWallet[t.Inputs[i].Wallet()])
		}
	}
	return w
}

// Step signs whole templates until it has made so many signatures, and reports whether none is left.
func (w *Work) Step(signatures int) (done bool) {
	taken, inputs := 0, 0
	for ; taken < len(w.templates) && inputs < signatures; taken++ {
		inputs += len(w.templates[taken].Inputs)
	}
	all := signEach(w.signers[:inputs], w.hashes[:inputs])
	for _, t := range w.templates[:taken] {
		n := len(t.Inputs)
		own := slices.Clip(all[:n])
		if slices.Contains(w.signers[:n], nil) {
			own = nil
		}
		w.Signatures = append(w.Signatures, own)
		all, w.signers = all[n:], w.signers[n:]
	}
	w.templates, w.hashes = w.templates[taken:], w.hashes[inputs:]
	return len(w.templates) == 0
}

// signEach gives every signer its hashes in one batch. It leaves out those that have none.
func signEach(signers []*Signer, hashes [][32]byte) []bitcoin.Signature {
	if len(signers) > 0 && signers[0] != nil && !slices.ContainsFunc(signers, func(s *Signer) bool { return s != signers[0] }) {
		return signers[0].Sign(hashes)
	}
	places := map[*Signer][]int{}
	for i, s := range signers {
		places[s] = append(places[s], i)
	}
	delete(places, nil)
	all := make([]bitcoin.Signature, len(hashes))
	for s, own := range places {
		batch := make([][32]byte, len(own))
		for i, place := range own {
			batch[i] = hashes[place]
		}
		for i, signature := range s.Sign(batch) {
			all[own[i]] = signature
		}
	}
	return all
}
