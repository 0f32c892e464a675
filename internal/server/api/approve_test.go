package api

import (
	"context"
	"net/http"
	"testing"
	"time"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// slowTime is a group whose time is far behind the clock of the signer that serves it.
type slowTime struct {
	Group
	state *treasury.Treasury
}

func (g slowTime) View(_ context.Context, read func(*plan.View) error) error {
	return plan.Look(g.state, read)
}

func TestOneSignersClockRefusesNoApproval(t *testing.T) {
	h := start(t)
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6))
	h.served = slowTime{h.Group, w.Treasury}
	resume := charter.Change{Action: charter.Resume}
	ok[struct{}](h, h.approval(0, resume, w.Time().Add(time.Hour)))
	h.refused(h.approval(0, resume, w.Time()), http.StatusBadRequest, request.CodeInvalidApproval, "approval")
}
