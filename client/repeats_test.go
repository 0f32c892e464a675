package client

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/lab/knownbug"
)

func TestRepeatsOfTheLongestIDsAreFoundAmongManyRequesters(t *testing.T) {
	calmly(t, nil, func(w *world) {
		policy := w.group.Charter().Policy
		for _, name := range []string{"a", "b", "c", "clerk"} {
			policy.Requesters = append(slices.Clip(policy.Requesters), charter.Requester{Name: name, Key: chartertest.Key(name).Public().(ed25519.PublicKey)})
		}
		w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
		var list []Withdrawal
		for i := range 1001 {
			list = append(list, withdrawal(fmt.Sprintf("%04d%s", i, strings.Repeat(`"`, 124)), 1000))
		}
		w.submit(list[7], list[1000])
		var found []int
		reads := 0
		_, err := w.connect(Config{Key: chartertest.Key("clerk")}).Repeats(w.Context(), list, func(places []int) {
			found, reads = append(found, places...), reads+1
		})
		w.must(err)
		if slices.Sort(found); !slices.Equal(found, []int{7, 1000}) || reads != 6 {
			w.Errorf("it found %v, and told of %d reads", found, reads)
		}
	})
}

func TestAGuardedWithdrawalStopsAtAnothersThatCameAfterTheSearch(t *testing.T) {
	calmly(t, nil, func(w *world) {
		policy, key := w.group.Charter().Policy, chartertest.Key("clerk")
		policy.Requesters = append(slices.Clip(policy.Requesters), charter.Requester{Name: "clerk", Key: key.Public().(ed25519.PublicKey)})
		w.group.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
		clerk := w.connect(Config{Key: key})
		list := []Withdrawal{withdrawal("same", 1000), withdrawal("larger", 1001), withdrawal("cancelled", 1000), withdrawal("further", 1000)}
		for len(list) < MaxTogether { // the field must fit beside the longest ids
			list = append(list, withdrawal(fmt.Sprintf("%04d%s", len(list), strings.Repeat(`"`, 124)), 1000))
		}
		guard, err := clerk.Repeats(w.Context(), list, func([]int) {})
		w.must(err)
		w.submit(list[0], withdrawal("larger", 1000), list[3])
		_, err = w.client.Cancel(w.Context(), "cancelled")
		w.must(err)

		var sendings []Sending
		codes := make([]chan Code, len(list))
		for i := range list {
			codes[i] = make(chan Code, 2)
			sendings = append(sendings, Sending{Withdrawal: list[i], StopIfRepeat: guard && i != 3, Progress: func(_ Result, err error) { codes[i] <- codeOf(err) }})
		}
		clerk.SendTogether(w.Context(), sendings)
		for i := range list {
			if got := <-codes[i]; i == 0 && got != CodeAmbiguous || i > 0 && got != "" {
				w.Errorf("%.9s gets %q", list[i].ID, got)
			}
		}
	})
}

func TestAGuardOutlastsChangesOfRequesters(t *testing.T) {
	calmly(t, nil, func(w *world) {
		alone, key := w.group.Charter().Policy, chartertest.Key("clerk")
		alone.Requesters = alone.Requesters[:1:1]
		both := alone
		both.Requesters = append(both.Requesters, charter.Requester{Name: "clerk", Key: key.Public().(ed25519.PublicKey)})
		w.group.Create(&alone)
		w.group.DepositTo(1, 0, 3, 1e8)
		rent := withdrawal("rent", 1000)
		guard, err := w.client.Treasury(1).Repeats(w.Context(), []Withdrawal{rent}, func([]int) {})
		w.must(err)

		w.group.Change(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: &both})
		_, err = w.connect(Config{Key: key, Treasury: 1}).Withdraw(w.Context(), rent, Received)
		w.must(err)
		w.group.Change(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: &alone})

		answers := make(chan error, 2)
		w.client.SendTogether(w.Context(), []Sending{{Withdrawal: rent, Treasury: 1, StopIfRepeat: guard, Progress: func(_ Result, err error) { answers <- err }}})
		if err := <-answers; codeOf(err) != CodeAmbiguous {
			w.Errorf("the copy gets %v", err)
		}
	})
}

func TestWhatTheKeyHasSentInOtherTreasuriesIsFound(t *testing.T) {
	const others = 40
	h := startMany(t, others)
	h.pay(0, "row-3")
	h.pay(7, "row-0")
	h.pay(7, "row-4")
	h.pay(7, fmt.Sprint("row-", sampledLookUps/others)) // the one that the sample lacks
	h.pay(others, "row-1")
	h.pay(others, "row-2")
	for rows, want := range map[int]map[int]uint32{
		5:                         {0: 7, 1: others, 4: 7},
		sampledLookUps/others + 1: {0: 7, 1: others, 4: 7, sampledLookUps / others: 7},
	} {
		var list []Withdrawal
		for i := range rows {
			list = append(list, withdrawal(fmt.Sprint("row-", i), 50_000))
		}
		list[2].Amount++
		list[4].Address = strings.ToUpper(list[4].Address)
		got := map[int]uint32{}
		h.must(h.SentElsewhere(t.Context(), list, func(found map[int]uint32) { maps.Copy(got, found) }))
		if !maps.Equal(got, want) {
			t.Errorf("among %d rows it finds %v", rows, got)
		}
	}
}

// Nothing may tell a key of the requests in a treasury that doesn't list it.
func TestACopyThatAnotherKeyPaidFromAnotherTreasuryIsFound(t *testing.T) {
	knownbug.Expect(t, "nothing stops the copy")
	h := start(t)
	policy, key := h.Charter().Policy, chartertest.Key("clerk")
	policy.Requesters = []charter.Requester{{Name: "clerk", Key: key.Public().(ed25519.PublicKey)}}
	h.group.Create(&policy)
	h.pay(0, "rent")
	clerk, list, found := h.another(func(c *Config) { c.Key, c.Treasury = key, 1 }), []Withdrawal{withdrawal("rent", 50_000)}, 0
	h.group.DepositTo(1, 0, 3, 1e8)
	guard, err := clerk.Repeats(h.ctx, list, func(places []int) { found += len(places) })
	h.must(err)
	h.must(clerk.SentElsewhere(h.ctx, list, func(treasuries map[int]uint32) { found += len(treasuries) }))
	answers := make(chan error, 2)
	clerk.SendTogether(h.ctx, []Sending{{Withdrawal: list[0], Treasury: 1, StopIfRepeat: guard, Progress: func(_ Result, err error) { answers <- err }}})
	if found == 0 && <-answers == nil {
		t.Error("nothing stops the copy")
	}
}
