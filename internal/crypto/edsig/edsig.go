// Package edsig checks the Ed25519 signatures on which all signers must agree: those of blocks and
// of batches of requests. Libraries differ on signatures made with odd points, so the rule is fixed
// here, and changing it changes the protocol.
package edsig

import (
	"sync"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

const (
	maxKeys    = 2048 // that are remembered
	tableAfter = 200  // valid signatures, which cost several times what a table does
	maxTables  = 24   // 11 MiB, for each kind of key. They are never dropped, so later keys go without.
)

var (
	rule = &ed25519.Options{Verify: ed25519.VerifyOptionsDefault}
	// Members' keys are kept apart. Thousands of requesters would otherwise take their tables, and slow every round.
	members, requesters = newFrequentKeys(), newFrequentKeys()
)

// Verify reports whether signature is key's, on message. It is safe for concurrent use.
func Verify(key, message, signature []byte) bool { return requesters.verify(key, message, signature) }

// VerifyMember is [Verify] for the key of a group's member.
func VerifyMember(key, message, signature []byte) bool {
	return members.verify(key, message, signature)
}

// frequentKeys gives a [table] to the few keys that sign again and again.
//
// Signers with and without a table accept the same signatures. A table refuses nothing: what it doesn't
// confirm goes to the rule. And the rule accepts all that a table confirms, because it has accepted the
// key before, and asks only that both sides of the same equation agree once multiplied by 8.
type frequentKeys struct {
	verifier *cache.Verifier

	mu     sync.Mutex
	valid  map[[ed25519.PublicKeySize]byte]int
	tables map[[ed25519.PublicKeySize]byte]*table
}

func newFrequentKeys() *frequentKeys {
	return &frequentKeys{verifier: cache.NewVerifier(cache.NewLRUCache(maxKeys)), valid: map[[32]byte]int{}, tables: map[[32]byte]*table{}}
}

func (f *frequentKeys) verify(key, message, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize {
		return false
	}
	t := f.tableOf([32]byte(key))
	if t != nil && t.confirms(key, message, signature) {
		return true
	}
	valid := f.verifier.VerifyWithOptions(key, message, signature, rule)
	if valid && t == nil {
		f.count([32]byte(key))
	}
	return valid
}

func (f *frequentKeys) tableOf(key [32]byte) *table {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tables[key]
}

// count notes a signature that the rule has accepted.
func (f *frequentKeys) count(key [32]byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.valid) == maxKeys {
		clear(f.valid)
	}
	f.valid[key]++
	if f.valid[key] != tableAfter || len(f.tables) == maxTables {
		return
	}
	if p, err := new(edwards25519.Point).SetBytes(key[:]); err == nil {
		f.tables[key] = newTable(p.Negate(p))
	}
}
