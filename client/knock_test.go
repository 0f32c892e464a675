package client

import (
	"testing"
	"time"
)

// After a restart of all signers, a probe waits until the group has caught up with the ledger. A batch doesn't.
func TestNewWorkIsOfferedToAStartingSignerThatHoldsItsProbe(t *testing.T) {
	calmly(t, nil, func(w *world) {
		answered := make(chan struct{})
		defer close(answered)
		r, k := newRouter(w.client.charter.Founding(), func(int) error { <-answered; return nil }), &kind{knocks: true}
		for signer := range r.signers {
			r.begin(signer, k, 1)(&Error{Code: CodeUnavailable})
		}
		time.Sleep(defaultRest)
		if signer, ok := r.knock(k); ok {
			w.Errorf("signer %d gets a batch, though it has only refused connections", signer)
		}
		r.probeNow(3)
		if signer, ok := r.knock(k); !ok || signer != 3 {
			w.Error("the signer that holds its probe gets no batch")
		}
	})
}

func TestNewWorkIsOfferedToASignerThatAnsweredBeforeANearerSilentOne(t *testing.T) {
	calmly(t, nil, func(w *world) {
		answered := make(chan struct{})
		defer close(answered)
		r, k := newRouter(w.client.charter.Founding(), func(int) error { <-answered; return nil }), &kind{knocks: true}
		for signer := range r.signers {
			r.dialled(signer, time.Duration(1+signer)*time.Millisecond)
			r.begin(signer, k, 1)(&Error{Code: CodeUnavailable})
		}
		r.begin(5, k, 1)(&Error{Code: CodeNoQuorum})
		time.Sleep(defaultRest)
		r.probeNow(0)
		for _, want := range []int{5, 0} {
			if signer, ok := r.knock(k); !ok || signer != want {
				w.Errorf("signer %d gets a batch (%v), and not %d", signer, ok, want)
			}
		}
	})
}
