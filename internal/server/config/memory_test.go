package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALargeHostGetsMoreMemoryByDefault(t *testing.T) {
	for host, want := range map[uint64]int64{0: 900, 1 << 30: 900, 2 << 30: 900, 3 << 30: 1228, 4 << 30: 1600, 1 << 40: 1600} {
		require.Equal(t, want, defaultMemoryMiB(host), "with %d bytes", host)
	}
	require.Positive(t, hostMemory())
}
