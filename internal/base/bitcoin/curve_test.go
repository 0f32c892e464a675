package bitcoin

import (
	"bytes"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
)

// "make test-portable" also runs this without cgo.
func TestKeysAreJudgedAlikeWithAndWithoutCgo(t *testing.T) {
	one, hash := PrivateKey{31: 1}, [32]byte{7}
	if !one.Valid() || (PrivateKey{}).Valid() || PrivateKey(btcec.S256().N.Bytes()).Valid() {
		t.Error("a private key is valid from 1 up to the curve's order")
	}
	public := one.Public()
	if public.String() != "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798" || !public.Valid() {
		t.Errorf("the generator is %v", public)
	}
	for _, bad := range []PublicKey{{}, {0: 2, 32: 5}, {0: 4, 32: 1}, PublicKey(append([]byte{2}, bytes.Repeat([]byte{0xff}, 32)...))} {
		if bad.Valid() {
			t.Errorf("%v is valid", bad)
		}
	}
	key, _ := btcec.PrivKeyFromBytes(one[:])
	signed := ecdsa.Sign(key, hash[:])
	r, s := signed.R(), signed.S()
	var low Signature
	r.PutBytesUnchecked(low[:32])
	s.PutBytesUnchecked(low[32:])
	high := low
	s.Negate().PutBytesUnchecked(high[32:])
	if !public.Verify(&hash, &low) || public.Verify(&hash, &high) || public.Verify(&[32]byte{8}, &low) {
		t.Error("only the low signature of the right hash verifies")
	}
}
