package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// fearsTheft reports whether the operators keep following the runbook for a stolen key. Random changes of
// the rules seldom remove a key in a pause while its requests wait.
func (w *world) fearsTheft() bool { return w.Seed%7 == 4 || w.closesOnThief() }

// followRunbook takes the next step: pause, remove the charter's key, resume, and list it again. Under
// every other seed, they first cancel what is held.
func (w *world) followRunbook() {
	rules := w.rules()
	if rules.Policy == nil {
		return
	}
	policy := w.withBothKeys(*rules.Policy)
	_, listed := rules.Policy.Requester(policy.Requesters[0].Key)
	cancel := charter.Change{Action: charter.Cancel, Version: rules.Version, Cancels: &charter.Selection{}}
	switch {
	case listed && !rules.Paused:
		w.changeRules(charter.Pause)
		return
	case listed:
		policy.Requesters = policy.Requesters[1:]
	case w.cancels() && w.preview(cancel).Requests > 0:
		w.clients.cancelled = append(w.clients.cancelled, rules.Version)
		w.putToOperators(cancel)
		return
	case rules.Paused:
		w.changeRules(charter.Resume)
		return
	case w.closesOnThief() && w.held() > 0:
		return
	}
	w.putToOperators(charter.Change{Action: charter.SetPolicy, Version: rules.Version, Policy: &policy})
}

func (w *world) cancels() bool { return w.Seed/7%2 == 1 }

func (w *world) withBothKeys(policy charter.Policy) charter.Policy {
	chartered := w.group.Charter.Policy.Requesters
	policy.Requesters = append(slices.Clone(chartered), charter.Requester{Name: chartered[0].Name, Key: lateKey.Public().(ed25519.PublicKey)})
	return policy
}

// held returns the most that an honest signer knows to be held, and that could still be released.
func (w *world) held() (most bitcoin.Amount) {
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar == nil && n.process != nil }) {
		if t := n.process.replica.Treasury(); t != nil && !t.Rules().Closed {
			most = max(most, t.Summary().Held)
		}
	}
	return most
}

// release lists every key again, and then makes up the funds that others have taken meanwhile.
func (w *world) release(rules treasury.Rules, held bitcoin.Amount) {
	policy := w.withBothKeys(w.group.Charter.Policy)
	if slices.Equal(rules.Policy.Append(nil), policy.Append(nil)) {
		w.count("held: deposit made")
		w.ledger.deposit(w.mint(1, time.Duration(held)+1e6, time.Duration(held)+2e6))
		return
	}
	w.count("held: key listed again")
	w.putToOperators(charter.Change{Action: charter.SetPolicy, Version: rules.Version, Policy: &policy})
}

// outwaitVolume lets the volume limit's window pass, and reports whether that released held requests.
func (w *world) outwaitVolume() bool {
	held, window := w.held(), w.group.Charter.Policy.VolumeWindow
	if held == 0 || window == 0 {
		return false
	}
	w.count("held: waited for volume")
	w.play(window)
	w.payEverything()
	return w.held() < held
}
