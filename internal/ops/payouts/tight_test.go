package payouts

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
)

func TestATightRowIsSentOnlyIfItIsJudgedWithThoseBeforeIt(t *testing.T) {
	for _, c := range []struct {
		rows        int
		waits, sent bool
	}{{client.MaxTogether, false, true}, {client.MaxTogether, true, false}, {client.MaxTogether + 1, false, false}} {
		var text strings.Builder
		for i := range c.rows {
			fmt.Fprintf(&text, "pay-%d,$B,%d\n", i, 1000+i)
		}
		file, err := load("id,address,amount\n"+text.String(), Statement{})
		require.NoError(t, err)
		g := newFakeGroup()
		g.tight, g.waits = true, c.waits
		plan, err := Prepare(t.Context(), g, g.sender(), file, func(int64) {})
		if !c.sent {
			require.ErrorContains(t, err, "nothing was sent: whether row 2 can be paid depends on")
			continue
		}
		require.NoError(t, err)
		plan.Pay(t.Context(), client.Confirmed, func(int) {})
		require.Equal(t, []int{c.rows, c.rows, c.rows}, []int{g.together, g.sends, plan.Tally().Confirmed})
	}
}

func TestATightRowUnderReviewIsSent(t *testing.T) {
	file, err := load("id,address,amount\npay-1,$A,2000\npay-2,$B,20000\n", Statement{})
	require.NoError(t, err)
	g := newFakeGroup()
	g.tight, g.waits = true, true
	g.rules.Policy.ReviewAbove, g.rules.Policy.DelayMS = 1000, 2000
	_, err = Prepare(t.Context(), g, g.sender(), file, func(int64) {})
	require.NoError(t, err)
}
