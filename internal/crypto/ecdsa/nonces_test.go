package ecdsa

import (
	"errors"
	"testing"
)

func TestNoncesAreTheLibrarys(t *testing.T) {
	for name, derive := range map[string]func(*workspace, int){"dcrd": (*workspace).deriveByDcrd, "lanes": (*workspace).deriveInLanes} {
		t.Run(name, func(t *testing.T) {
			if name == "lanes" {
				needLanes(t)
			}
			random, w := stream(0), newWorkspace([32]byte{})
			for n := 1; n <= 50; n++ {
				key, hashes := scalar(randomKey(t, random)), randomHashes(random, n)
				w.load(&key, hashes)
				derive(w, n)
				for i := range hashes {
					var want scalar
					if w.library.nonce(&want, &key, &hashes[i]); w.nonces[i] != want || w.derived[i] != want {
						t.Fatalf("nonce %d of %d is not the library's", i, n)
					}
				}
			}
		})
	}
}

// signAfterFault signs a good batch, so that the sample has become rare. It then spoils a constant of the
// derivation in some lanes, as a flipped bit would, and returns the alarm's cause after one more batch.
func signAfterFault(t *testing.T, vector bool, spoiled ...int) error {
	random, w, alarm := stream(0), newWorkspace([32]byte{}), new(Alarm)
	key, hashes := randomKey(t, random), randomHashes(random, len(initialState[0]))
	s := NewSigner(key, vector, alarm)
	s.sign(w, hashes)

	sound := initialState
	defer func() { initialState = sound }()
	for _, lane := range spoiled {
		initialState[3][lane] ^= 1
	}
	wantLibrarys(t, key, hashes, s.sign(w, hashes))
	return alarm.Cause()
}

func TestAFaultInDerivingNoncesReleasesNoSignature(t *testing.T) {
	needLanes(t)
	for _, vector := range []bool{false, true} {
		var every []int
		for lane := range initialState[0] {
			if every = append(every, lane); signAfterFault(t, vector, lane) == nil {
				t.Errorf("vector %v: a fault in lane %d raised no alarm", vector, lane)
			}
		}
		if cause := signAfterFault(t, vector, every...); !errors.Is(cause, errNonce) {
			t.Errorf("vector %v: after a fault in every lane, the alarm says %v", vector, cause)
		}
	}
}

func TestTheDefaultRefusesACandidateOutOfRange(t *testing.T) {
	random, w := stream(0), newWorkspace([32]byte{})
	key, hashes := scalar(randomKey(t, random)), randomHashes(random, 2)
	for _, candidate := range []scalar{{}, order} {
		if w.library.signWith(w.sigs[:2], &key, hashes, []scalar{candidate, hashes[1]}) {
			t.Errorf("%x was used as a nonce", candidate)
		}
	}
}
