package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// lateKey belongs to the same requester as the charter's key, once a policy lists it.
var lateKey = chartertest.Key("late")

// rules returns the newest rules that an honest signer knows.
func (w *world) rules() (newest treasury.Rules) {
	for _, n := range w.nodes {
		if p := n.process; p != nil && n.liar == nil && p.replica.Treasury() != nil {
			if rules := p.replica.Treasury().Rules(); rules.Version >= newest.Version {
				newest = rules
			}
		}
	}
	return newest
}

// changeRules has a quorum of operators approve a change, each through a random signer.
func (w *world) changeRules(action charter.Action) {
	change := charter.Change{Action: action, Version: w.rules().Version}
	if action == charter.SetPolicy {
		change.Policy = w.drawPolicy()
	}
	w.putToOperators(change)
}

// drawPolicy keeps a volume limit that the charter has, so that [world.checkVolume] can rely on it.
func (w *world) drawPolicy() *charter.Policy {
	policy := w.group.Charter.Policy
	policy.MaxAmount, policy.MinAmount = pick[bitcoin.Amount](w, 0, 50_000), pick[bitcoin.Amount](w, 0, 2000)
	policy.MinFeeRate = pick[bitcoin.Amount](w, 1, highestMinRate)
	if policy.VolumeLimit == 0 && w.oneIn(2) {
		policy.VolumeLimit, policy.VolumeWindow = votedLimit, time.Minute
	}
	w.drawSharing(&policy)
	first := policy.Requesters[0]
	late := charter.Requester{Name: first.Name, Key: lateKey.Public().(ed25519.PublicKey)}
	renamed := charter.Requester{Name: "renamed", Key: first.Key} // which the group must ignore
	policy.Requesters = pick(w, []charter.Requester{first}, []charter.Requester{first, late}, []charter.Requester{late}, []charter.Requester{renamed, late})
	if policy.Requesters[0].Name == renamed.Name {
		w.count("operators: key renamed")
	}
	return &policy
}

// reopen has the operators undo whatever keeps the charter's requester from being paid.
func (w *world) reopen() {
	w.releaseClean()
	rules, policy := w.rules(), w.group.Charter.Policy
	if rules.Paused {
		w.changeRules(charter.Resume)
	} else if held := w.held(); held > 0 {
		w.release(rules, held)
	} else if rules.Policy != nil && !slices.ContainsFunc(rules.Policy.Requesters, func(r charter.Requester) bool { return r.Key.Equal(policy.Requesters[0].Key) }) {
		w.putToOperators(charter.Change{Action: charter.SetPolicy, Version: rules.Version, Policy: &policy})
	}
}

func (w *world) putToOperators(change charter.Change) {
	change.Informed = change.Action == charter.SetPolicy
	if change.Action == charter.Resume && change.Treasury == 0 {
		w.clients.resumed = max(w.clients.resumed, change.Version)
	}
	if change.Policy != nil && change.Treasury == 0 { // no other holds requests
		_, listed := change.Policy.Requester(lateKey.Public().(ed25519.PublicKey))
		w.clients.offered = w.clients.offered || listed
		change.Releases = w.preview(change).Sum
	}
	for _, member := range w.rng.Perm(w.size)[:w.quorum] {
		n, approval := pick(w, w.nodes...), w.approve(member, change)
		n.call(func(p *process, now time.Time) {
			if w.believes(p, approval) {
				p.replica.Approve(now, approval, func(err error) { n.answers(err) })
			}
		})
	}
}

// believes is the API's check of an approval, which fails where either side has missed a change of its seat.
func (w *world) believes(p *process, a *charter.Approval) bool {
	return w.group.Committee.Era() == 0 || p.replica.Committee().VerifyApproval(a) == nil
}

// preview asks an honest signer that has the change's version of the rules what it would do to held requests.
func (w *world) preview(change charter.Change) (most treasury.Preview) {
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar == nil && n.process != nil }) {
		if t := n.process.replica.Treasury(); t != nil && t.RulesVersion() == change.Version {
			n.peek(func() {
				if p, err := t.Preview(change); err == nil && p.Covers(most.Sum) {
					most = p
				}
			})
		}
	}
	return most
}

// peek reads a signer's state from outside its process. A fault that waits for its next use of the disk stays armed.
func (n *node) peek(read func()) {
	hook := n.disk.Hook
	n.disk.Hook = nil
	read()
	n.disk.Hook = hook
}

// unlistedKeys returns the clients' keys that a policy lacks, and an earlier one may have listed.
func (w *world) unlistedKeys(policy *charter.Policy) (keys []ed25519.PublicKey) {
	for _, key := range []ed25519.PrivateKey{w.group.Requester, lateKey} {
		public := key.Public().(ed25519.PublicKey)
		if _, listed := policy.Requester(public); !listed && (w.clients.offered || !key.Equal(lateKey)) {
			keys = append(keys, public)
		}
	}
	return keys
}

func (w *world) approve(member int, change charter.Change) *charter.Approval {
	return w.approveIn(w.group.Committee, w.group.Keys[member].Identity, change)
}

func (w *world) approveIn(c *charter.Committee, identity ed25519.PrivateKey, change charter.Change) *charter.Approval {
	expires := firstDay.Add(w.now + maxSkew + time.Hour)
	approval, err := c.Approve(identity, change, expires)
	must(err)
	return approval
}

// pauseAndResume checks that operators can do both after the faults, and that the group's time is then
// no later than an honest clock.
func (w *world) pauseAndResume() {
	w.count("operators: pause checked")
	for _, action := range []charter.Action{charter.Pause, charter.Resume} {
		done := w.retryUntil(func() bool {
			if w.rules().Paused == (action == charter.Pause) {
				return true
			}
			w.changeRules(action)
			return false
		})
		if !done {
			w.fail("progress: the operators can't %v\n%s", action, w.describe())
		}
	}
	ahead := w.greatestSkew()
	for _, n := range w.nodesWhere(func(n *node) bool { return n.process != nil && !n.faulty() }) {
		// Where a group can't do without its liars, they can hold its time where wrong clocks left it.
		if t := n.process.replica.Treasury(); t != nil && t.Rules().Version == w.rules().Version && w.liars <= w.size-w.quorum && t.Time().After(firstDay.Add(w.now+ahead)) {
			w.fail("time: %v is stuck at %v", n, t.Time())
		}
	}
}

// greatestSkew returns how far the fastest honest clock is ahead.
func (w *world) greatestSkew() time.Duration {
	var skews []time.Duration
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar == nil }) {
		skews = append(skews, n.skew)
	}
	return slices.Max(skews)
}

// votedLimit is the volume limit that a vote may bring to a treasury that has none.
const votedLimit = 500_000
