package group

import (
	"bytes"
	"errors"
	"testing"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
)

func TestNewGapsNeverLowerTheBoundsOfPendingOnes(t *testing.T) {
	state := memstore.New().State
	var batch store.Batch
	batch.Set(keyIntegrity, store.Bounds{Key: 9, Note: 9}.Append([]byte{byte(Intact)})) // and keyGaps is lost
	if err := errors.Join(state.Write(&batch), store.RaiseGaps(state, store.Bounds{Key: 10, Note: 8}), reviewGaps(state)); err != nil {
		t.Fatal(err)
	}
	if got, err := state.Get(keyIntegrity); err != nil || !bytes.Equal(got, store.Bounds{Key: 10, Note: 9}.Append([]byte{byte(Intact)})) {
		t.Errorf("got %v, %v", got, err)
	}
}
