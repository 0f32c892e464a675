package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/client"
)

func TestARowThatWaitsOutTheCallLeavesTheOthersTheirFigures(t *testing.T) {
	for took, undated := range map[time.Duration]bool{itemizeGrace / 2: false, 2 * itemizeGrace: true} {
		synctest.Test(t, func(t *testing.T) {
			s := &server{bills: make(chan bill), running: t.Context()}
			spent, cancel := context.WithTimeout(t.Context(), 0)
			defer cancel()
			go func() {
				b := <-s.bills
				time.Sleep(took)
				b.filled <- []client.Result{{Number: 1, ReceivedAt: time.Now()}}
			}()
			require.Equal(t, undated, s.itemize(spent, []client.Result{{Number: 1}})[0].Undated)
			time.Sleep(took)
		})
	}
}
