package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/client"
)

// The rules can't be read between two eras, so a word that counted once ended in a timeout.
func TestAWordIsReportedWhateverPhaseFollowsIt(t *testing.T) {
	for _, then := range []client.Health{{Phase: "ready", Ready: true}, {Phase: "restored"}, {Phase: "halted"}, {Phase: "recovering"}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got, err := awaitOutcome(t.Context(), time.Minute, func(ctx context.Context) (client.Health, error) {
				if time.Since(began) < time.Second {
					return client.Health{Phase: "recovering", Detail: "the era has ended"}, nil
				}
				return then, ctx.Err()
			})
			require.NoError(t, err)
			require.Equal(t, then, got)
			require.Equal(t, then.Phase == "recovering", time.Since(began) >= time.Minute)
		})
	}
}
