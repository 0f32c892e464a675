package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store/memstore"
)

func TestALastingStateIsFrozenOnlyOnceItIsWritten(t *testing.T) {
	s, now := &Server{disk: memstore.New().Disk}, time.Unix(1e9, 0)
	s.Stored(now, 1, true, true)
	require.Empty(t, s.recent.states)
	s.Stored(now, 1, true, false)
	require.Len(t, s.recent.states, 1)

	s.Stored(now.Add(recentLife/4), 2, true, true)
	require.Len(t, s.recent.states, 2, "the next may replace it before it is written")
	s.Stored(now.Add(2*recentLife), 3, true, true)
	require.Len(t, s.recent.states, 2)
}
