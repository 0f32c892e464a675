package group

import (
	"bytes"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
)

func TestNewGapsNeverLowerTheBoundsOfPendingOnes(t *testing.T) {
	facts := memstore.New().Facts
	must(t, facts.Put(store.Changes{factIntegrity: store.Bounds{Key: 9, Note: 9}.Append([]byte{byte(Intact)})}))
	must(t, store.RaiseGaps(facts, store.Bounds{Key: 10, Note: 8}), reviewLosses(facts))
	if got := facts.Get(factIntegrity); !bytes.Equal(got, store.Bounds{Key: 10, Note: 9}.Append([]byte{byte(Intact)})) {
		t.Errorf("got %v", got)
	}
}
