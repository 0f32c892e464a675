package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/group"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/lab/knownbug"
)

// At some of these moments the era's last epoch lacks only one block. Signer 0 makes that on the fifth word, which is its
// own, and the era ends before the others hear of that word.
func TestOneWordFromEachOperatorServesThoughTheEraThenEnds(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `after five words and 1 eras, signer 0 is restored \(<nil>\)`)
	all := []int{0, 1, 2, 3, 4, 5, 6}
	for moment := 24 * time.Millisecond; moment < 40*time.Millisecond; moment += 2 * time.Millisecond {
		c := newCalm(t, 1, 100)
		c.play(time.Second)
		c.voteToEndEra()
		c.play(moment)
		c.keepDown(0, 1, 2)
		c.play(time.Second)
		c.startOnCopies(all...)
		c.vouch(1, 2, 3, 4)
		c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
			if s, ok := m.(group.PeerStatus); ok && from.index == 0 {
				s.Vouches = false
				return s
			}
			return m
		})
		c.vouch(0)
		c.setScript(nil)
		c.play(5 * time.Second)
		c.wantPhase(fmt.Sprintf("after five words and %d eras", len(c.eras)), "ready", all...)
	}
}

// The new wallet's coins could pay it, but at some of these moments it has a template on old ones and too few signatures.
func TestAPaymentOnOldCoinsOutlivesAnOutageAfterAKeyIsLost(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `only the later payment is confirmed`)
	for moment := 12 * time.Millisecond; moment < 30*time.Millisecond; moment += 4 * time.Millisecond {
		c := newCalm(t, 1, 300)
		c.replace(6, keyLost)
		c.rekey()
		c.ledger.depositAt(bitcoin.Place{}.In(1), c.mint(5, 2e8, 3e8))
		c.play(3 * time.Second)
		c.sendAmounts(50_000)
		c.play(moment)
		c.keepDown(4, 5)
		c.play(10 * time.Second)
		c.sendAmounts(60_000)
		c.play(10 * time.Second)
		require.NoError(t, c.Err)
		totals := c.nodes[2].process.replica.Status().Overview.Totals
		require.NotZero(t, totals.Confirmed)
		require.EqualValues(t, 2, totals.Confirmed, "only the later payment is confirmed")
	}
}

// All seven have read the ledger, and none stops. But each begins the next era as it would after a start.
func TestRequestsAreTakenThoughAnEraEndsWhileTheLedgerIsDown(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "in era 1, no request is acknowledged")
	c := newCalm(t, 1, 100)
	c.expectPayment()
	c.stopLedger()
	for range 2 {
		v := c.newRequest()
		v.amount = 50_000
		for range 5 {
			c.chase()
			c.play(time.Second)
		}
		require.NoError(t, c.Err)
		require.NotEqual(t, request.Unknown, v.status, "in era %d, no request is acknowledged", len(c.eras))
		c.endEra()
	}
}
