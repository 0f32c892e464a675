package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/charter"
	"quorate/internal/charter/chartertest"
	"quorate/internal/request"
	"quorate/internal/treasury"
)

// clients holds everything that was ever asked of the group.
type clients struct {
	requests []*withdrawal
	byScript map[string]*version // each version has an address of its own, so an output names its request
	batches  []*request.Batch
	probedAt time.Duration // when every signer was last asked at once
}

// withdrawal is one id, and what the checks know of it.
type withdrawal struct {
	id       string
	madeAt   time.Duration
	versions []*version // more than one is a conflict

	status request.Status // the furthest that any honest signer has told
	chosen *version       // the one that was told or signed
	txID   bitcoin.TxID   // likewise
	signed bool
	paid   bool // the ledger holds a payment
}

type version struct {
	*withdrawal
	script []byte
	amount bitcoin.Amount
}

func addressOf(label string) []byte {
	hash := sha256.Sum256([]byte(label))
	return append([]byte{0, 20}, hash[:20]...)
}

func (w *world) newRequest() *version {
	r := &withdrawal{id: fmt.Sprintf("w%d.", len(w.clients.requests)), madeAt: w.now}
	w.clients.requests = append(w.clients.requests, r)
	return w.newVersion(r)
}

func (w *world) newVersion(r *withdrawal) *version {
	v := &version{withdrawal: r, script: addressOf(fmt.Sprint(r.id, len(r.versions)))}
	if v.amount = bitcoin.Amount(w.between(1000, 100_000)); w.oneIn(10) {
		v.amount = bitcoin.Amount(w.between(100_000, 1e8))
	}
	r.versions, w.clients.byScript[string(v.script)] = append(r.versions, v), v
	return v
}

// recent draws one of the last few requests.
func (w *world) recent() *withdrawal {
	return pick(w, w.clients.requests[max(len(w.clients.requests)-12, 0):]...)
}

// startClients makes requests, retries, conflicts, reads and deposits for as long as the storm lasts.
// New work stops while much is open, which keeps a run short when the group stands still.
func (w *world) startClients() {
	w.makeRequests(1)
	w.duringStorm(pick(w, 4, 12, 30), func() {
		if w.open() < 20 {
			w.makeRequests(1 + w.rng.IntN(3))
		}
	})
	w.duringStorm(20, func() { w.read(pick(w, w.nodes...), w.recent(), pick(w, w.clients.requests...)) })
	w.duringStorm(100, func() { w.chase() })
	w.duringStorm(60, func() {
		if w.open() < 20 {
			w.ledger.deposit(w.mint(1+w.rng.IntN(5), 300, 1e7))
			w.ledger.feeRate = pick[bitcoin.Amount](w, 1, 2, 2, 5, 20)
		}
	})
}

// open counts the requests that are not final.
func (w *world) open() (n int) {
	for _, r := range w.clients.requests {
		if !r.status.Final() {
			n++
		}
	}
	return n
}

func (w *world) makeRequests(n int) {
	items := []*version{w.newRequest()}
	for len(items) < n {
		switch w.rng.IntN(8) {
		case 0:
			items = append(items, w.newVersion(w.recent()))
		case 1, 2:
			items = append(items, pick(w, w.recent().versions...))
		default:
			items = append(items, w.newRequest())
		}
	}
	w.submit(items, w.someNodes(pick(w, 1, 1, 1, 2, maxNodes)).All())
}

func (w *world) signBatch(key ed25519.PrivateKey, items []*version) *request.Batch {
	var body request.Body
	for _, v := range items {
		body.Add(v.id, bitcoin.FormatAddress(bitcoin.Regtest, v.script), v.amount)
	}
	text := body.Bytes()
	b, err := request.Parse(bitcoin.Regtest, [32]byte(key.Public().(ed25519.PublicKey)),
		request.Sign(key, w.group.Charter.Address(), text), text)
	must(err)
	return b
}

// submit sends one batch to each of the given nodes.
func (w *world) submit(items []*version, nodes func(func(int) bool)) {
	b := w.signBatch(w.group.Requester, items)
	w.clients.batches = append(w.clients.batches, b)
	before := make([]request.Status, len(items))
	for i, v := range items {
		before[i] = v.status
	}
	for i := range nodes {
		n := w.nodes[i]
		n.call(func(p *process, now time.Time) {
			p.replica.Submit(now, b, func(answers []request.Answer, err error) {
				if n.answers(err) {
					w.answered(n, items, answers, before)
				}
			})
		})
	}
}

// read asks a signer for the status of some requests.
func (w *world) read(n *node, requests ...*withdrawal) {
	before, records := make([]request.Status, len(requests)), make([]request.Record, len(requests))
	for i, r := range requests {
		before[i] = r.status
	}
	view := func(t *treasury.Treasury) (err error) {
		for i := 0; i < len(requests) && err == nil; i++ {
			records[i], err = t.Lookup(chartertest.RequesterName, requests[i].id)
			records[i].ID = requests[i].id
		}
		return err
	}
	n.call(func(p *process, now time.Time) {
		p.replica.Read(now, view, func(err error) {
			if n.answers(err) {
				w.count("status: read")
				for i, record := range records {
					w.told(n, record, before[i])
				}
			}
		})
	})
}

func (n *node) call(do func(*process, time.Time)) {
	if p := n.process; p != nil {
		p.after(0, func(now time.Time) { do(p, now) })
	}
}

// answers reports whether a call's outcome is one that the promises cover.
func (n *node) answers(err error) bool {
	if refusal, ok := err.(*request.Error); ok && !refusal.Final() && refusal.RetryAfter > 0 {
		n.w.count("turned away: " + string(refusal.Code))
	} else if err != nil {
		n.w.fail("%v ended a call with %v", n, err)
	}
	return err == nil && n.liar == nil
}

// chase does what a patient client does, and reports whether every request is final. It never sends
// an acknowledged request again, so one that the group loses stays unpaid.
func (w *world) chase() bool {
	var unknown []*version
	for _, r := range w.clients.requests {
		if r.status == request.Unknown {
			unknown = append(unknown, r.versions[0])
		}
	}
	up := w.nodesWhere(func(n *node) bool { return n.process != nil && n.liar == nil })
	if len(unknown) > 0 && len(up) > 0 {
		n := pick(w, up...)
		w.submit(unknown[:min(len(unknown), request.MaxBatch)], func(yield func(int) bool) { yield(n.index) })
	}
	return w.open() == 0
}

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
		policy := w.group.Charter.Policy
		policy.MaxAmount, policy.MinFeeRate = pick[bitcoin.Amount](w, 0, 50_000), pick[bitcoin.Amount](w, 1, 3)
		if w.oneIn(2) {
			policy.VolumeLimit, policy.VolumeWindow = 500_000, time.Minute
		}
		change.Policy = &policy
	}
	w.putToOperators(change)
}

func (w *world) putToOperators(change charter.Change) {
	for _, member := range w.rng.Perm(w.size)[:w.quorum] {
		n, approval := pick(w, w.nodes...), w.approve(member, change)
		n.call(func(p *process, now time.Time) { p.replica.Approve(now, approval, func(err error) { n.answers(err) }) })
	}
}

func (w *world) approve(member int, change charter.Change) *charter.Approval {
	expires := firstDay.Add(w.now + maxSkew + time.Hour)
	approval, err := w.group.Charter.Approve(w.group.Keys[member].Identity, change, expires)
	must(err)
	return approval
}
