package main

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A stalledGroup answers for all signers. It says no-funds until it has paid cure requests.
type stalledGroup struct {
	list       []result
	cure, paid int
}

func (g *stalledGroup) pay() result {
	r := result{Status: confirmed.String()}
	g.list, g.paid = append(g.list, r), g.paid+1
	return r
}

func (g *stalledGroup) RoundTrip(r *http.Request) (*http.Response, error) {
	var body any
	switch {
	case path.Base(r.URL.Path) == "health" && g.paid < g.cure:
		body = health{Ready: true, Stalls: []stall{{Cause: "no-funds"}}}
	case path.Base(r.URL.Path) == "health":
		body = health{Ready: true}
	case r.Method == http.MethodPost:
		body = answer{Results: []result{g.pay()}}
	default:
		body = answer{Results: g.list}
	}
	w := httptest.NewRecorder()
	err := json.NewEncoder(w).Encode(body)
	return w.Result(), err
}

// falseAlarms has the checker await the group's health for real, and judges that record. The time is fake.
func (g *stalledGroup) falseAlarms(t *testing.T, load time.Duration, closingAct bool) int {
	file := filepath.Join(t.TempDir(), recordFile)
	rec, err := newRecorder(file, header{Version: recordVersion, Start: time.Now().Add(-time.Second)})
	if err != nil {
		t.Fatal(err)
	}
	s := &session{options: options{duration: load}, rec: rec, api: &api{
		group:   &group{signers: make([]endpoint, signers), audience: "", requester: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))},
		clients: slices.Repeat([]*http.Client{{Transport: g}}, signers),
	}}
	f := newFaults(t.Context(), s, nil)
	if closingAct {
		f.recorded = 1
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		f.awaitHealth()
	}()
	for running := true; running; { // the part of the load's clients, which send what the book expects
		select {
		case <-done:
			running = false
		case <-time.After(retryAfter):
			synctest.Wait()
			for _, it := range s.book.due(1) {
				s.book.heard(it.N, parseStatus(g.pay().Status))
			}
		}
	}
	j := newJudge(terms{within: promisedWait})
	if err := rec.close(); err != nil {
		t.Fatal(err)
	}
	if err := readRecord(file, func(e entry) {
		if e.Kind == kindWell {
			j.add(e)
		}
	}); err != nil || j.health.repairs != 1 {
		t.Fatalf("the record has %d repairs: %v", j.health.repairs, err)
	}
	return j.counts[falseAlarm]
}

func TestOnlyATrueStallForFundsGetsAPaymentAndMustEndWithIt(t *testing.T) {
	for name, c := range map[string]struct {
		refusals, cure int
		load           time.Duration
		paid, alarms   int
	}{
		"it ends":              {refusals: 10, cure: 1, paid: 1},
		"it outlasts one":      {refusals: 10, cure: 2, paid: 1, alarms: 1},
		"it was never true":    {refusals: 9, cure: 1, alarms: 1},
		"the load is not over": {refusals: 10, cure: 1, load: time.Hour, alarms: 1},
	} {
		t.Run(name, func(t *testing.T) {
			for _, closingAct := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					refused := result{Refusal: "insufficient_funds"}
					g := &stalledGroup{cure: c.cure, list: append([]result{refused, {}}, slices.Repeat([]result{refused}, c.refusals)...)}
					if alarms := g.falseAlarms(t, c.load, closingAct); alarms != c.alarms || g.paid != c.paid {
						t.Errorf("%d false alarms after %d payments (in a closing act: %v)", alarms, g.paid, closingAct)
					}
				})
			}
		})
	}
}
