package treasury_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

func cancel(w *treasurytest.World, name string, ids ...string) {
	enact(w, charter.Change{Action: charter.Cancel, Cancels: &charter.Selection{Requester: name, IDs: ids}})
}

// holdingWorld holds "a" of 5,000 satoshis and "b" of 7,000.
func holdingWorld() *treasurytest.World {
	w := gatheringWorld()
	answer(w, "a", 5000)
	answer(w, "b", 7000)
	followRunbook(w)
	return w
}

func wantCancelled(t *testing.T, w *treasurytest.World, id string, amount bitcoin.Amount) {
	t.Helper()
	if a := ask(w, id, amount); a.Status != request.Refused || a.Refusal != request.CodeCancelled || !a.Retry || a.Waiting != "" || a.TxID != (bitcoin.TxID{}) {
		t.Fatalf("%q is %+v", id, a)
	}
	if !slices.Contains(list(t, w.Treasury, request.Refused), id) || slices.Contains(list(t, w.Treasury, request.Received), id) {
		t.Fatalf("%q is in the wrong list", id)
	}
}

func TestACancelIsForGood(t *testing.T) {
	w := holdingWorld()
	approve(w, charter.Change{Action: charter.Cancel, Version: w.Rules().Version, Cancels: &charter.Selection{}}, 1000, 0, 1, 2, 3)
	cancel(w, "another")
	wantHeld(t, w, "a", "removed")
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 100, time.Second })
	answer(w, "waits", 9000)
	cancel(w, requester, "a", "unheard of", "waits")
	for id, amount := range map[string]bitcoin.Amount{"a": 5000, "unheard of": 1000, "waits": 9000} {
		wantCancelled(t, w, id, amount)
	}
	wantHeld(t, w, "b", "removed")
	if s := w.Summary(); s.Held != 7000 || s.HeldRequests != 1 || s.Totals.Refused != 3 || s.Totals.Received != 1 {
		t.Fatalf("%+v", s)
	}
	listKeys(w, spare, stolen)
	w.Settle(2000)
	cancel(w, "")
	if wantCancelled(t, w, "a", 5000); w.Summary().Totals.Paid != 7000 {
		t.Fatalf("%+v", w.Summary())
	}
	events, _, err := w.Events(0, w.Cursor(), treasury.Filter{Statuses: 0xff}, 100)
	check(err)
	var story []string
	for _, e := range events {
		if e.Record.ID == "a" {
			story = append(story, e.Record.Status.String()+" "+string(e.Record.Refusal))
		}
	}
	if !slices.Equal(story, []string{"received ", "refused cancelled"}) {
		t.Errorf("its events are %q", story)
	}
}

func TestAPolicyMustSayWhatItReleases(t *testing.T) {
	payee := []string{bitcoin.FormatAddress(bitcoin.Regtest, treasurytest.Payee)}
	for name, bar := range map[string]func(*charter.Policy){
		"key":     func(p *charter.Policy) { p.Requesters = keysOf(spare) },
		"address": func(p *charter.Policy) { p.Deny = payee },
		"amount":  func(p *charter.Policy) { p.MaxAmount = 4000 },
		"volume":  func(p *charter.Policy) { p.VolumeLimit, p.VolumeWindow = 4000, time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			w := holdingWorld()
			open := *w.Policy()
			open.Requesters = keysOf(stolen, spare)
			barred := open
			bar(&barred)
			put := func(p *charter.Policy, releases charter.Sum) bool {
				version := w.Rules().Version
				approveAsItIs(w, charter.Change{Action: charter.SetPolicy, Version: version, Policy: p, Releases: releases}, 1000, 0, 1, 2, 3, 4, 5, 6)
				return bytes.Equal(w.Policy().Append(nil), p.Append(nil))
			}
			enact(w, charter.Change{Action: charter.SetPolicy, Policy: &barred})
			unrelated := barred
			if unrelated.ShareUpTo = 7; !put(&unrelated, charter.Sum{}) {
				t.Fatal("a policy that releases nothing took no effect")
			}
			if put(&open, charter.Sum{}) || put(&open, charter.Sum{Requests: 1, Amount: 12_000}) || put(&open, charter.Sum{Requests: 2, Amount: 11_999}) {
				t.Fatal("a policy took effect that understates what it releases")
			}
			wantHeld(t, w, "a", "")
			put(&open, charter.Sum{Requests: 2, Amount: 12_000})
			wantAllPaid(t, w)
		})
	}
}

func TestAPolicyDoesNotReleaseWhatWasHeldAfterItsApprovals(t *testing.T) {
	w := gatheringWorld()
	both := w.Policy()
	answer(w, "a", 5000)
	listKeys(w, spare)
	version := w.Rules().Version
	relist := charter.Change{Action: charter.SetPolicy, Version: version, Policy: both}
	approveAsItIs(w, relist, 1000, 0, 1, 2, 3)
	decide(w, charter.Pause)
	approveAsItIs(w, relist, 1000, 4)
	relist.Version++ // as if they had signed ahead for the next version
	approveAsItIs(w, relist, 1000, 0, 1, 2, 3, 4)
	decide(w, charter.Resume)
	wantHeld(t, w, "a", "removed")
}

func TestAReleaseWaitsForCoinsThatKeepItWithinItsBound(t *testing.T) {
	w := treasurytest.New(memstore.New().State, slices.Values(slices.AppendSeq([]bitcoin.Amount{1e6}, treasurytest.Coins(1000, 1000))))
	setPolicy(w, func(p *charter.Policy) { p.ShareUpTo, p.ShareWait = 100, time.Second })
	answer(w, "a", 50_000)
	followRunbook(w)
	answer(w, "takes the coin", 999_000)
	w.Settle(2000)
	listKeys(w, spare, stolen)
	wantHeld(t, w, "a", "fee_limit")
	restart(w)
	w.Deposit(60_000)
	wantAllPaid(t, w)
}

func TestAHandoverCarriesCancelsAndNeverChanges(t *testing.T) {
	w := holdingWorld()
	cancel(w, requester, "a")
	answer(w, "late", 9000)
	decide(w, charter.Pause)
	decide(w, charter.Close)
	wantCancelledIn(t, w, 0, "b")
	listKeys(w, "third")
	if _, unsettled := w.Handover(); unsettled != 1 {
		t.Fatalf("%d are unsettled", unsettled)
	}
	cancel(w, "")
	if _, unsettled := w.Handover(); unsettled != 0 {
		t.Fatalf("%d are unsettled", unsettled)
	}
	file, predecessor := closeAndExport(t, w)
	next := treasurytest.Successor(memstore.New().State, treasurytest.Coins(1, 1e8), bytes.NewReader(file), func(c *charter.Charter) {
		c.Threshold, c.Predecessor = 4, predecessor
	})
	wantCancelled(t, next, "a", 5000)
	wantCancelled(t, next, "late", 9000)
	wantCancelledIn(t, next, 0, "b")
}
