package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStreamAsksProxiesNotToHoldItBack(t *testing.T) {
	stream := newWorld(t).start(0).open(http.MethodGet, "events?after=0", "")
	require.NoError(t, stream.Body.Close())
	require.Equal(t, "no", stream.Header.Get("X-Accel-Buffering"))
}

func TestTheProbeNeedsNoTokenAndOutlastsTheBackEnd(t *testing.T) {
	w := newWorld(t)
	b := w.backEnd()
	b.limit.Store(0)
	g := b.follow(openState(t), 0, 0, 0)
	w.eventually("a webhook was tried again", func() bool { return b.refused.Load() >= 2 })
	ask[healthReport](g, http.StatusServiceUnavailable, http.MethodGet, "health", "")
	for path, want := range map[string]int{"live": http.StatusOK, "live/../balance": http.StatusUnauthorized, "health": http.StatusUnauthorized} {
		reply, err := http.Get(g.url + path)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Equal(t, want, reply.StatusCode, path)
	}
}
