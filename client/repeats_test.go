package client

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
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
		w.must(w.connect(Config{Key: chartertest.Key("clerk")}).Repeats(w.Context(), list, func(places []int) {
			found, reads = append(found, places...), reads+1
		}))
		if slices.Sort(found); !slices.Equal(found, []int{7, 1000}) || reads != 6 {
			w.Errorf("it found %v, and told of %d reads", found, reads)
		}
	})
}
