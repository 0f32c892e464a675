package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGroupWithEnoughAddressesNeedsNoVotes(t *testing.T) {
	for name, c := range map[string]struct {
		watched, used []uint32
		raised        map[uint32]uint32
	}{
		"divided alike":     {watched: []uint32{6, 3, 1}, used: []uint32{6, 3, 1}},
		"more everywhere":   {watched: []uint32{9, 9, 9}, used: []uint32{6, 3, 1}},
		"divided otherwise": {watched: []uint32{2, 8, 0}, used: []uint32{2, 8, 0}},
		"too few":           {watched: []uint32{2, 4, 0}, used: []uint32{6, 3, 1}, raised: map[uint32]uint32{0: 6, 2: 1}},
		"a new group":       {watched: []uint32{0}, used: []uint32{6, 3, 1}, raised: map[uint32]uint32{0: 6}},
	} {
		t.Run(name, func(t *testing.T) {
			s := spread{addresses: []uint32{6, 3, 1}, planned: []int64{60, 30, 10}}
			raised := s.fit(c.watched, func(number uint32) int { return int(number) })
			require.Len(t, raised, len(c.raised))
			for number, addresses := range c.raised {
				require.Equal(t, addresses, raised[number])
			}
			for treasury, want := range c.used {
				_, used := s.of(treasury)
				require.Equal(t, want, used, "treasury %d", treasury)
			}
		})
	}
}
