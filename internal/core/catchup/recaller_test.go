package catchup

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
)

func TestASlowLinkCarriesASegmentOnce(t *testing.T) {
	state, id := memstore.New().State, "old\x00"
	var batch store.Batch
	batch.Set([]byte(id), make([]byte, 256<<10))
	require.NoError(t, state.Write(&batch))
	require.NoError(t, checkpoint.Index(state))
	s, err := checkpoint.Listed(state, id)
	require.NoError(t, err)
	data, err := checkpoint.AppendSegment(nil, state, id)
	require.NoError(t, err)

	const takes = 3 * time.Second
	r, now := NewRecaller(Config{Group: &order.Group{Keys: make([]ed25519.PublicKey, 7)}}, 1), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	ask := func(at time.Time) []Ask { return r.Ask(at, []checkpoint.Segment{s}, order.Everyone(6)) }
	first := ask(now.Add(-takes))[0]
	r.Receive(now, first.Peer, Reply{ID: first.Query.ID, Body: data})
	require.Len(t, r.Take(now), 1)

	require.Len(t, ask(now), 1)
	require.Empty(t, ask(now.Add(takes)))
	require.Len(t, ask(now.Add(takes+hedgeAfter)), 1, "a silent peer is not waited for")
}
