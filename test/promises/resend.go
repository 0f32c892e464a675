package main

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"
)

// pollLimit is the least time after which the manual lets a signer give up its poll, and go through the order.
const pollLimit = 250 * time.Millisecond

// idleResends sends settled requests again to every signer of an idle group, which must answer them without
// a round. A try in which some call was slow enough to have given up its poll shows nothing, and is repeated.
func (f *faults) idleResends() {
	var items []item
	for range 20 {
		items = append(items, item{N: f.book.reserve()})
	}
	f.send(items, f.api.requester, confirmed)
	f.await("no resends are answered promptly", func() bool {
		before := f.restingRounds()
		e := entry{Kind: kindResent, Call: f.rec.now()}
		for i := range 5 * signers {
			body, began := f.tag.body(items[i/signers:]), time.Now()
			_, ans, _ := f.api.call(f.ctx, i%signers, "withdrawals", body, f.api.sign(f.api.requester, "withdrawals", body))
			if time.Since(began) >= pollLimit {
				return false
			}
			e.Items, e.Results = append(e.Items, items[i/signers:]...), append(e.Results, ans.Results...)
		}
		e.After, e.Cursor, e.Return = slices.Max(before), slices.Max(f.restingRounds()), f.rec.now()
		f.rec.add(e)
		return true
	})
}

// restingRounds returns each signer's round, once none has moved for longer than a chore may wait.
func (f *faults) restingRounds() (rounds []uint64) {
	f.await("an idle group runs rounds", func() bool {
		before := rounds
		rounds = nil
		for signer := range signers {
			rounds = append(rounds, f.askHealth(f.ctx, signer).Round)
		}
		return slices.Equal(before, rounds) || !sleep(f.ctx, 1100*time.Millisecond)
	})
	return rounds
}

// resendUnderRemovedKey has the operators remove a key while one signer is cut off, and sends that signer
// settled requests under it.
func (f *faults) resendUnderRemovedKey(o *operators, items []item, key ed25519.PrivateKey) {
	const outsider = 0
	f.split([]int{outsider}, []int{1, 2, 3, 4, 5, 6})
	o.enact(o.quorum(), "rules", "propose", o.write(policy{}))
	ctx, cancel := context.WithTimeout(f.ctx, retryAfter)
	defer cancel()
	e, body := entry{Kind: kindRemoved, Signer: outsider, Call: f.rec.now()}, f.tag.body(items)
	_, ans, _ := f.api.call(ctx, outsider, "withdrawals", body, f.api.sign(key, "withdrawals", body))
	e.Return, e.Results = f.rec.now(), ans.Results
	f.rec.add(e)
	f.heal()
}

func (j *judge) addResend(e *entry) {
	served := slices.ContainsFunc(e.Results, func(r result) bool { return parseStatus(r.Status) > unknown })
	switch {
	case e.Kind == kindRemoved && served:
		j.violate(unlistedKey, "signer %d, which was cut off, served a removed key at %v", e.Signer, e.Return)
	case e.Kind == kindResent && (len(e.Results) != len(e.Items) || !all(e.Results, confirmed)):
		j.violate(resendQueued, "%d confirmed requests were sent again from %v, and got %+v", len(e.Items), e.Call, e.Results)
	case e.Kind == kindResent && e.Cursor != e.After:
		j.violate(resendQueued, "resends of confirmed requests from %v took an idle group from round %d to %d", e.Call, e.After, e.Cursor)
	}
}
