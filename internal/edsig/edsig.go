// Package edsig checks the Ed25519 signatures on which all signers must agree: those of blocks and
// of batches of requests. Libraries differ on signatures made with odd points, so the rule is fixed
// here, and changing it changes the protocol.
package edsig

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// The same few keys sign again and again. With their tables kept, a check takes half the time of
// crypto/ed25519's.
var verifier = cache.NewVerifier(cache.NewLRUCache(2048))

var rule = &ed25519.Options{Verify: ed25519.VerifyOptionsDefault}

// Verify reports whether signature is key's, on message. It is safe for concurrent use.
func Verify(key, message, signature []byte) bool {
	return verifier.VerifyWithOptions(key, message, signature, rule)
}
