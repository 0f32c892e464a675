package signer_test

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/core/order"
	"quorate/internal/core/request"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

// Signing begins on forecasts, but a vote takes rounds.
func TestTheVoteStageLastsUntilTheCommit(t *testing.T) {
	g := signertest.Start(t)
	for n := range 5 {
		g.Withdraw(fmt.Sprint(n), request.Committed)
	}
	g.Await("every signer has timed a vote", order.Everyone(signertest.Size), func(h signer.Health) bool { return h.Waits["vote"] > time.Millisecond })
}
