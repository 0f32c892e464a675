package signer_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api"
	"quorate/internal/server/api/wire"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func lookUp(t *testing.T, g *signertest.Group, i int, id string) request.Record {
	t.Helper()
	for ctx := g.Context(); ; {
		records, err := g.Signer(i).Lookup(ctx, request.Refs(chartertest.RequesterName, id))
		if err == nil {
			return records[0]
		}
		if !sleep.For(ctx, 10*time.Millisecond) {
			t.Fatalf("looking up %s at signer %d: %v", id, i, err)
		}
	}
}

func approve(t *testing.T, g *signertest.Group, member int, change charter.Change) *charter.Approval {
	t.Helper()
	a, err := g.Committee.Approve(g.Keys[member].Identity, change, time.Now().Add(time.Hour))
	check(t, err)
	return a
}

func hasCode(err error, code request.Code) bool {
	e, ok := errors.AsType[*request.Error](err)
	return ok && e.Code == code
}

func TestAGroupRestartsFromItsDisks(t *testing.T) {
	g := signertest.Start(t)
	paid := g.Withdraw("first", request.Confirmed)
	for i := range signertest.Size {
		check(t, g.Signer(i).Stop())
	}
	_, err := g.Signer(0).Lookup(g.Context(), request.Refs(chartertest.RequesterName, "first"))
	if h := g.Signer(0).Health(); !hasCode(err, request.CodeUnavailable) || h.Ready || h.Phase != "stopped" {
		t.Errorf("a stopped signer answers %v, and is %+v", err, h)
	}
	for i := range signertest.Size {
		g.Run(i)
	}
	if again := g.Withdraw("first", request.Confirmed); again.TxID != paid.TxID {
		t.Errorf("paid by %s, and then by %s", paid.TxID, again.TxID)
	}
	g.Pay("second")
}

func TestLostAndDamagedDisksAreRebuiltFromPeers(t *testing.T) {
	for part, remedy := range map[string]string{"state": "salvaged damaged files", "blocks": "salvaged damaged files"} {
		t.Run(part, func(t *testing.T) { rebuildFromPeers(t, part, remedy) })
	}
}

// rebuildFromPeers has one signer lose its folder and another a part of it, and then needs both.
func rebuildFromPeers(t *testing.T, part, remedy string) {
	g := signertest.Start(t)
	paid := g.Withdraw("first", request.Confirmed)
	check(t, g.Signer(0).Stop())
	check(t, g.Signer(1).Stop())
	check(t, os.RemoveAll(g.Dirs[0]))
	check(t, os.RemoveAll(filepath.Join(g.Dirs[1], "current", part)))
	g.Run(0)
	g.Run(1)
	g.Await("both have recovered", order.Everyone(2), well)
	wantLoggedOnce(t, g, order.Set(0).With(1), remedy)
	check(t, g.Signer(5).Stop())
	check(t, g.Signer(6).Stop())
	g.Pay("by both")
	for i := range 2 {
		if got := lookUp(t, g, i, "first"); got.TxID.String() != paid.TxID {
			t.Errorf("signer %d has %+v", i, got)
		}
	}
}

func TestALedgerRestoredFromAnOldCopyHaltsTheSigners(t *testing.T) {
	g := signertest.Start(t)
	settle(g)
	restore := g.Ledger.Backup()
	g.Pay("undone")
	g.Await("all have applied the payment", everyone, func(h signer.Health) bool { return h.Summary.Totals.Confirmed == 2 })
	restore()
	for _, when := range []string{"as they run", "after a restart"} {
		g.Await("they halt "+when, everyone, stalled(replica.Halted, "restored from a backup"))
		for i := range signertest.Size {
			records, err := g.Signer(i).Lookup(g.Context(), request.Refs(chartertest.RequesterName, "undone"))
			if !hasCode(err, request.CodeHalted) {
				t.Errorf("%s, signer %d answers %+v, %v", when, i, records, err)
			}
		}
		for i := range signertest.Size {
			check(t, g.Signer(i).Stop())
		}
		for i := range signertest.Size {
			g.Run(i)
		}
	}
}

// post delivers an approval to an API, and returns the answer.
func post(ctx context.Context, g *signertest.Group, handler http.Handler, a *charter.Approval) *httptest.ResponseRecorder {
	body, _ := json.Marshal(wire.Approval{Approval: a.Append(nil)})
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, wire.Prefix+g.Charter.Address()+"/approvals", bytes.NewReader(body)))
	return w
}

// Anyone who holds an unexpired approval can post it and hang up. The votes' wait is counted in rounds,
// of which a second has over thirty at the slowest pace.
func TestReplayedApprovalsDoNotKeepAPauseOut(t *testing.T) {
	const (
		flood  = 12_000
		rounds = 30
	)
	g := signertest.Start(t)
	s := g.Signer(0)
	handler := api.Handler(func(string) (api.Group, bool) { return s, true })
	replays := []*charter.Approval{approve(t, g, 6, charter.Change{Action: charter.Resume, Version: 99})}
	for member := range 3 { // the voters' own
		replays = append(replays, approve(t, g, member, charter.Change{Action: charter.Resume}))
	}
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	ctx, stop := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer stop()
	flooded := make(chan struct{})
	flooding.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			post(gone, g, handler, replays[n%len(replays)])
			if n == flood {
				close(flooded)
			}
		}
	})
	<-flooded
	for member := range 3 {
		before := s.Health().Round
		w := post(g.Context(), g, handler, approve(t, g, member, charter.Change{Action: charter.Pause}))
		if took := s.Health().Round - before; w.Code != http.StatusOK || took > rounds {
			t.Errorf("vote %d took %d rounds: %s", member, took, strings.TrimSpace(w.Body.String()))
		}
	}
	if !s.Health().Paused {
		t.Error("the group is not paused")
	}
}
