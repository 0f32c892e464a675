package plan_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/past/oldchange"
	"quorate/internal/past/plan/plantest"
)

const (
	requester     = chartertest.RequesterName
	stolen, spare = requester, "spare"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// ask runs an epoch with one withdrawal.
func ask(w *plantest.World, id string, amount bitcoin.Amount) request.Answer {
	w.Withdraw(id, amount)
	return w.Step().Answers[0][0]
}

// answer asks, and once more if the first look decides nothing.
func answer(w *plantest.World, id string, amount bitcoin.Amount) request.Answer {
	a := ask(w, id, amount)
	if undecided(a) {
		return ask(w, id, amount)
	}
	return a
}

func undecided(a request.Answer) bool { return code(a) == request.CodeUndecided }

// code returns an answer's error or refusal, or "" for a request that will be paid.
func code(a request.Answer) request.Code {
	if a.Err != nil {
		return a.Err.Code
	}
	return a.Refusal
}

func put(kv store.KV, key, value string) {
	var b store.Batch
	b.Set([]byte(key), []byte(value))
	check(kv.Write(&b))
}

func dump(t *testing.T, kv store.KV) map[string]string {
	t.Helper()
	all := map[string]string{}
	if err := kv.Scan(nil, nil, func(key, value []byte) bool { all[string(key)] = string(value); return true }); err != nil {
		t.Fatal(err)
	}
	return all
}

func restart(w *plantest.World) {
	check(w.Flush(nil))
	w.Reopen()
}

// approve runs an epoch with the members' approvals, which last for so many epochs, and those that a change then needs. It restarts after each.
func approve(w *plantest.World, change oldchange.Change, epochs uint64, members ...int) (made []*oldchange.Approval) {
	expires := time.UnixMilli(int64(w.Epoch+1+epochs) * plantest.EpochMillis)
	for _, m := range members {
		a := must(oldchange.Sign(w.Group.Charter, w.Group.Keys[m].Identity, change, expires))
		w.Approve(a)
		made = append(made, a)
	}
	w.Step()
	for restart(w); w.ChangeIsDue(); restart(w) {
		w.Step()
	}
	return made
}

// enact has five members approve a change of the present rules.
func enact(w *plantest.World, change oldchange.Change) {
	change.Version = w.Rules().Version
	approve(w, change, 1e6, 0, 1, 2, 3, 4)
}

func decide(w *plantest.World, action oldchange.Action) {
	approve(w, oldchange.Change{Action: action, Version: w.Rules().Version}, 1000, 0, 1, 2, 3, 4)
}

func setPolicy(w *plantest.World, edit func(*charter.Policy)) {
	policy := *w.Rules().Policy
	edit(&policy)
	approve(w, oldchange.Change{Action: oldchange.SetPolicy, Version: w.Rules().Version, Policy: &policy}, 1000, 0, 1, 2, 3, 4)
}

func keysOf(labels ...string) (keys []charter.Requester) {
	for _, label := range labels {
		keys = append(keys, charter.Requester{Name: requester, Key: chartertest.Key(label).Public().(ed25519.PublicKey)})
	}
	return keys
}

// listKeys gives the requester these keys and no others, and signs with the last from now on.
func listKeys(w *plantest.World, labels ...string) {
	w.Group.Requester = chartertest.Key(labels[len(labels)-1])
	setPolicy(w, func(p *charter.Policy) { p.Requesters = keysOf(labels...) })
}

// listKey makes the key with that label the only requester, and signs with it from now on.
func listKey(w *plantest.World, name, label string) {
	w.Group.Requester = chartertest.Key(label)
	setPolicy(w, func(p *charter.Policy) {
		p.Requesters = []charter.Requester{{Name: name, Key: w.Group.Requester.Public().(ed25519.PublicKey)}}
	})
}

func followRunbook(w *plantest.World) {
	decide(w, oldchange.Pause)
	listKeys(w, spare)
	decide(w, oldchange.Resume)
}

func upgradeTo(w *plantest.World, version int) {
	w.Speaks = version
	w.Step()
	w.Step()
	restart(w)
}

// closeAndExport closes the group, lets it pay what it has admitted, and returns its handover.
func closeAndExport(t *testing.T, w *plantest.World) ([]byte, charter.Predecessor) {
	t.Helper()
	enact(w, oldchange.Change{Action: oldchange.Close})
	w.Settle(5000)
	header, unsettled := w.Handover()
	if unsettled != 0 || !w.Rules().Closed {
		t.Fatalf("%d requests are unsettled under %+v", unsettled, w.Rules())
	}
	var file bytes.Buffer
	out := handover.NewWriter(&file, handover.Header{Fingerprint: header.Fingerprint, Address: header.Address, Requests: header.Requests, Names: header.Names})
	for n := range w.Requests() {
		check(out.Add(new(must(w.Request(n + 1)))))
	}
	predecessor := must(out.Close())
	return file.Bytes(), predecessor
}

// succeed closes a group and returns its successor, funded and resumed. Another threshold gives that another address.
func succeed(t *testing.T, w *plantest.World, threshold int, edits ...func(*charter.Charter)) *plantest.World {
	t.Helper()
	file, predecessor := closeAndExport(t, w)
	next := plantest.Successor(memstore.New().State, plantest.Coins(10, 1e8), bytes.NewReader(file), append(edits, func(c *charter.Charter) {
		c.Threshold, c.Predecessor, c.PlanVersion = threshold, predecessor, w.Speaks
	})...)
	next.Applied = w.Applied
	if a := answer(next, "too early", 5000); code(a) != request.CodePaused {
		t.Fatalf("before the successor is resumed: %+v", a)
	}
	enact(next, oldchange.Change{Action: oldchange.Resume})
	return next
}
