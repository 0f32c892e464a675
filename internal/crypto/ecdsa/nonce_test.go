package ecdsa

import (
	"crypto/sha256"
	"encoding"
	"hash"
	"reflect"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/crypto/multisha"
	"quorate/internal/lab/knownbug"
)

type savedHash interface {
	hash.Hash
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

// deafHash ignores what is written to it, so its nonce is a public constant.
type deafHash struct{ savedHash }

func (deafHash) Write(b []byte) (int, error) { return len(b), nil }

// A bug may spare some places in a batch, and a signer's first batch may be too small to reach the others.
func TestAWrongNonceAtOnePlaceOfABatchIsNeverUsed(t *testing.T) {
	random := stream(0)
	key, hashes := randomKey(t, random), randomHashes(random, multisha.Size)
	for place := range multisha.Size {
		for _, vector := range []bool{false, true} {
			w, s := newWorkspace([32]byte{}), NewSigner(key, vector, raisedOnce(t, errNonces))
			digest := reflect.ValueOf(&w.deriver.sha).Elem().FieldByName("digests").Index(place)
			reflect.NewAt(digest.Type(), digest.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(deafHash{sha256.New().(savedHash)}))
			wantLibrarys(t, key, hashes[:1], s.sign(w, hashes[:1]))
			wantLibrarys(t, key, hashes, s.sign(w, hashes))
		}
	}
}

// Such a nonce gives a valid signature. Beside the right one, 512 guesses then find the key.
func TestANonceThatChangesWhileItWaitsIsNoticed(t *testing.T) {
	random, w := stream(0), newWorkspace([32]byte{})
	key, hashes := scalar(randomKey(t, random)), randomHashes(random, 40)
	w.load(&key, hashes)
	for i := range hashes {
		b := &w.nonces[i][i%32]
		if *b ^= 1; w.holds(&key, hashes) {
			t.Fatalf("a change of nonce %d went unnoticed", i)
		}
		if *b ^= 1; !w.holds(&key, hashes) {
			t.Fatal("nothing has changed")
		}
	}
}

// RFC 6979 passes over a candidate that is out of range. No known hash has one, so these are handed in.
func TestACandidateOutOfRangeIsPassedOver(t *testing.T) {
	random, w := stream(0), newWorkspace([32]byte{})
	key := randomKey(t, random)
	for _, hash := range append(randomHashes(random, 4), order) {
		var want, got [1]bitcoin.Signature
		z := reduced(&hash)
		second := []scalar{btcec.NonceRFC6979(key[:], z[:], nil, nil, 1).Bytes()}
		w.signInLibrary(want[:], (*scalar)(&key), []scalar{hash}, second)
		for _, first := range []scalar{{}, order} {
			if !w.signInLibrary(got[:], (*scalar)(&key), []scalar{hash}, []scalar{first}) || got != want {
				t.Fatalf("the candidate after %x is not RFC 6979's", first)
			}
		}
	}
}

// One wrong nonce, beside the right signature of the same hash, can give the key away.
func TestAFaultInDerivingNoncesReleasesNoSignature(t *testing.T) {
	knownbug.Expect(t, "signatures left with a wrong nonce")
	random, w := stream(0), newWorkspace([32]byte{})
	key, hashes := randomKey(t, random), randomHashes(random, 8*sampleOneIn)
	s := NewSigner(key, false, new(Alarm))
	want := s.sign(w, hashes)
	byte1[0]++
	defer func() { byte1[0]-- }()
	wrong := 0
	for i := range hashes {
		if s.sign(w, hashes[i:i+1])[0] != want[i] {
			wrong++
		}
	}
	if wrong > 0 {
		t.Errorf("%d signatures left with a wrong nonce", wrong)
	}
}
