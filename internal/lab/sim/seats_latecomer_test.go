package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/group"
	"quorate/internal/core/replica"
)

// Signer 0 misses two eras, and can't reach its peers' API ports. One peer shows it the first of those before it hears of the second.
func TestALatecomerThatHearsAnEarlierEraFirstStillCatchesUp(t *testing.T) {
	for name, stale := range map[string]bool{"control": false, "earlier era first": true} {
		t.Run(name, func(t *testing.T) {
			c := newCalm(t, 1, 1000)
			c.payNew(1)
			n, founders := c.nodes[0], c.group.Committee
			c.keepDown(0)
			c.endEra()
			first := c.nodes[1].parser().Era
			c.play(2 * time.Second)
			c.replace(6, willing)
			c.play(3 * time.Second)
			n.known = founders // no poll has got through
			sent := false
			c.setScript(func(_ *node, to int, m replica.Message) replica.Message {
				if _, era := m.(group.Era); era && to == 0 && stale && !sent {
					sent = true
					return first
				}
				return m
			})
			c.bringUp(0)
			c.play(time.Minute)
			require.NoError(t, c.Err)
			require.True(t, c.report(0).Ready, "it is %s in era %d", c.report(0).Phase, c.report(0).Era)
		})
	}
}
