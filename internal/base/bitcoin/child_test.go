package bitcoin_test

import (
	"encoding/hex"
	"testing"

	"quorate/internal/base/bitcoin"
)

// The keys are m and m/0 of BIP 32's second test vector.
func TestAChildKeyIsThatOfBIP32(t *testing.T) {
	secret, _ := hex.DecodeString("4b03d6fc340455b363f51020ad3ecca4f0850280cf436c70c727923f6db46c3e")
	code, _ := hex.DecodeString("60499f801b896d83179a4374aeb7822aaeaceaa0db1f85ee3e904c4defbd9689")
	const want = "02fc9e5af0ac8d9b3cecfe2a888e2117ba3d089d8585886c9c826b6b22a98d12ea"
	parent := bitcoin.PrivateKey(secret)
	if child, err := parent.Child([32]byte(code)); err != nil || child.Public().String() != want {
		t.Errorf("the secret key's child is wrong: %v", err)
	}
	if child, err := parent.Public().Child([32]byte(code)); err != nil || child.String() != want {
		t.Errorf("the public key's child is %v: %v", child, err)
	}
}
