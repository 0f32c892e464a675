package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPrefetchJoinsNeighboursAndTakesTheNewestFirst(t *testing.T) {
	t.Parallel()
	at := func(volume, offset, size uint32) pointer { return pointer{volume: volume, offset: offset, size: size} }
	const far = 1 << 20
	values := []pointer{at(1, 0, 500), at(2, prefetchGap, 500), at(2, 0, 500), at(2, far, maxExtent), at(2, far+maxExtent, 300)}
	all := []pointer{at(2, 0, prefetchGap+500), at(2, far, maxExtent), at(2, far+maxExtent, 300), at(1, 0, 500)}
	require.Equal(t, all, extentsOf(values, far))
	require.Equal(t, all[:2], extentsOf(values, maxExtent))
}
