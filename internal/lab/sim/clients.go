package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter/chartertest"
)

// clients holds everything that was ever asked of the group.
type clients struct {
	requests  []*withdrawal
	byScript  map[string]*version // each version has an address of its own, so an output names its request
	made      [manyTreasuries]int // each treasury counts its own ids, so all use the same ones
	batches   []*request.Batch
	shortages []shortage    // the answers that left an id open for a lack of funds
	probedAt  time.Duration // when every signer was last asked at once
	resumed   uint64        // the latest version of the rules for which operators have approved a resume
	cancelled []uint64      // the versions of the rules under which operators have approved a cancel
	offered   bool          // operators have approved a policy that lists lateKey
}

// withdrawal is one id, and what the checks know of it.
type withdrawal struct {
	treasury  uint32
	requester string // qualified
	id        string
	madeAt    time.Duration
	versions  []*version        // more than one is a conflict
	deposited bitcoin.Amount    // on the ledger, when it was made
	keys      map[[32]byte]bool // that have signed it
	pause     uint64            // the version of the rules, if payouts were paused then

	status    request.Status   // the furthest that any honest signer has told
	chosen    *version         // the one that was told or signed
	output    bitcoin.Outpoint // likewise
	number    uint64           // likewise
	refusal   request.Code
	bound     feeBound
	leftOpen  string // the last reason given for not deciding it
	signed    bool
	paid      bool          // the ledger holds a payment
	bookedAt  time.Duration // when a stream of events first showed it confirmed
	late      bool          // it was made, or turned away, after the group closed
	abandoned bool          // see [world.abandoned]
	pauses    []uint64      // how many requests were on record, at each that may have held it: see [world.notePause]
	control
}

func (r *withdrawal) ref() request.Ref { return request.Refs(r.requester, r.id)[0] }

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
	n, serial := w.anyTreasury(), len(w.clients.requests)
	if w.hasMany() {
		serial = w.clients.made[n]
		w.clients.made[n]++
	}
	r := &withdrawal{
		treasury: n, requester: request.Qualify(n, chartertest.RequesterName), id: fmt.Sprintf("w%d.", serial), madeAt: w.now, deposited: w.funded(n),
	}
	if rules := w.rules(); rules.Paused && n == 0 {
		r.pause = rules.Version
	}
	r.late = w.rules().Closed
	w.clients.requests = append(w.clients.requests, r)
	return w.newVersion(r)
}

func (w *world) newVersion(r *withdrawal) *version {
	v := &version{withdrawal: r, script: addressOf(fmt.Sprint(r.id, len(r.versions)))}
	if r.treasury > 0 {
		v.script = addressOf(fmt.Sprint(r.requester, r.id, len(r.versions)))
	}
	if w.hasMany() && w.oneIn(4) {
		w.payInside(v)
	}
	if v.amount = bitcoin.Amount(w.between(1000, 100_000)); w.oneIn(10) {
		v.amount = bitcoin.Amount(w.between(100_000, 1e8))
	}
	if w.stormy && w.oneIn(20) {
		w.shorten(v)
	}
	r.versions, w.clients.byScript[string(v.script)] = append(r.versions, v), v
	return v
}

// shorten makes v a payment to the shortest script, of about what one coin leaves after the fee. With
// no change, that transaction would be too small to relay.
func (w *world) shorten(v *version) {
	entry := pick(w, w.ledger.feed...)
	serial, deposits := len(w.clients.byScript), entry.PaidTo(0, 0)
	v.script = []byte{0x52, 2, byte(serial >> 8), byte(serial)}
	if len(deposits) > 0 {
		fee := w.ledger.feeRate * bitcoin.Amount(w.group.Charter.Wallet().VSize(1, []bitcoin.Output{{Script: v.script}}))
		v.amount = max(pick(w, deposits...).Amount-fee-bitcoin.Amount(w.rng.IntN(200)), 1000)
	}
}

// recent draws one of the last few requests.
func (w *world) recent() *withdrawal {
	return pick(w, w.clients.requests[max(len(w.clients.requests)-12, 0):]...)
}

// startClients makes requests, retries, conflicts, reads and deposits for as long as the storm lasts.
// New work stops while much is open, which keeps a run short when the group stands still.
func (w *world) startClients() {
	if w.hasMany() {
		w.startMany()
	}
	if w.aged() {
		w.duringStorm(30, func() { w.askOld(pick(w, w.nodes...), func() {}) })
		w.duringStorm(200, w.harmArchive)
	}
	if w.makeRequests(1); w.hasControls() {
		w.startControls()
	}
	if w.screensDeposits() {
		w.startScreening()
	}
	if w.movesCoins() {
		w.startMoves()
	}
	if w.hasBumps() {
		w.duringStorm(6, w.bumpAny)
	}
	w.duringStorm(pick(w, 4, 12, 30), func() {
		if w.open() < 20 {
			w.makeRequests(1 + w.rng.IntN(3))
		}
	})
	w.duringStorm(20, func() { w.read(pick(w, w.nodes...), w.recent(), pick(w, w.clients.requests...)) })
	w.duringStorm(60, func() { w.readBalance(pick(w, w.nodes...)) })
	w.duringStorm(100, func() { w.chase() })
	w.duringStorm(60, func() {
		if w.open() < 20 {
			w.ledger.deposit(w.mint(1+w.rng.IntN(5), 300, 1e7))
		}
		if w.ledger.feeRate != spikeRate {
			w.ledger.advise(pick[bitcoin.Amount](w, 1, 2, 2, 5, 20))
		}
	})
}

// open counts the requests that are not final.
func (w *world) open() (n int) {
	for _, r := range w.clients.requests {
		if !r.status.Final() && !w.abandoned(r) {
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
	signedFor := items[0].treasury
	for _, v := range items {
		if v.keys == nil {
			v.keys = map[[32]byte]bool{}
		}
		v.keys[[32]byte(key.Public().(ed25519.PublicKey))] = true
		if address := bitcoin.FormatAddress(bitcoin.Regtest, v.script); v.treasury == signedFor {
			body.Add(v.id, address, v.amount)
		} else {
			w.count("many: batch spans treasuries")
			body.AddTo(v.treasury, v.id, address, v.amount)
		}
	}
	return w.signBodyFor(signedFor, key, body.Bytes())
}

func (w *world) signBody(key ed25519.PrivateKey, text []byte) *request.Batch {
	return w.signBodyFor(0, key, text)
}

func (w *world) signBodyFor(number uint32, key ed25519.PrivateKey, text []byte) *request.Batch {
	if c := w.group.Charter; !c.Bound() {
		text = request.AppendTag(slices.Clone(text), c.Fingerprint())
	}
	b, err := request.ParseFor(number, bitcoin.Regtest, [32]byte(key.Public().(ed25519.PublicKey)),
		request.Sign(key, request.Audience(w.group.Charter.Audience(), number), text), text)
	must(err)
	return b
}

// submit sends one batch to each of the given nodes.
func (w *world) submit(items []*version, nodes func(func(int) bool)) {
	key := w.group.Requester
	if w.stormy && w.oneIn(10) {
		key = lateKey
	}
	b := w.signBatch(key, items)
	w.clients.batches = append(w.clients.batches, b)
	before := make([]request.Status, len(items))
	for i, v := range items {
		before[i] = v.status
	}
	for i := range nodes {
		n := w.nodes[i]
		n.call(func(p *process, now time.Time) {
			rules, began := p.rulesInForce(), w.now
			p.replica.Submit(now, b, func(answers []request.Answer, err error) {
				if n.answers(err) {
					p.checkLeftOpen(b, items, answers, rules)
					p.checkShortOfVolume(items, answers, rules, began)
					w.answered(n, items, answers, before)
					w.await(p, items, answers)
				}
			})
		})
	}
}

// await sometimes waits at the same signer for a status of the requests that it has acknowledged.
func (w *world) await(p *process, items []*version, answers []request.Answer) {
	var ids []string
	var refs []request.Ref
	for i, a := range answers {
		if a.Status != request.Unknown {
			ids, refs = append(ids, a.ID), append(refs, items[i].ref())
		}
	}
	if ids == nil || !w.stormy || w.oneIn(2) {
		return
	}
	want := pick(w, request.Committed, request.Submitted, request.Confirmed, request.Confirmed)
	if w.hasControls() && w.oneIn(3) {
		want = request.Received
	}
	p.after(w.upTo(w.rounds(10)), func(now time.Time) {
		p.awaiting[&ids] = true
		p.replica.Await(now, refs, want, func(records []request.Record, err error) {
			delete(p.awaiting, &ids)
			if p.answers(err) {
				w.count("status: awaited")
				for _, record := range records {
					w.told(p.node, record, want)
				}
			}
		})
	})
}

// read asks a signer for the status of some requests.
func (w *world) read(n *node, requests ...*withdrawal) {
	before, refs := make([]request.Status, len(requests)), make([]request.Ref, len(requests))
	for i, r := range requests {
		before[i], refs[i] = r.status, r.ref()
	}
	n.call(func(p *process, now time.Time) {
		p.replica.Lookup(now, refs, func(records []request.Record, err error) {
			if n.answers(err) {
				w.count("status: read")
				for i, record := range records {
					w.told(n, record, before[i])
				}
			}
		})
	})
}

// readBalance asks a signer for the treasury's figures. Unlike a lookup, that always takes rounds.
func (w *world) readBalance(n *node) {
	var summary treasury.Summary
	view := func(t *plan.View) error {
		summary = t.Summary()
		return nil
	}
	n.call(func(p *process, now time.Time) {
		p.replica.Read(now, view, func(err error) {
			if n.answers(err) {
				w.check.summaries = append(w.check.summaries, summary)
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
			w.makeAffordable(r)
		} else if r.status == request.Received && !w.stormy && w.heldByClosure(r, w.honestPlans()) {
			w.count("closures: held request cancelled")
			w.cancelOwn(r.chosen)
		} else if w.hasControls() && !w.stormy {
			w.giveUp(r)
		}
	}
	up := w.nodesWhere(func(n *node) bool { return n.process != nil && n.liar == nil })
	if len(unknown) > 0 && len(up) > 0 {
		n := pick(w, up...)
		w.submit(unknown[:min(len(unknown), request.MaxBatch)], func(yield func(int) bool) { yield(n.index) })
	}
	return w.open() == 0
}

// makeAffordable deposits a coin for a request that was left open for its fees or funds, once the faults are over.
// Its id must then be decided like any other.
func (w *world) makeAffordable(r *withdrawal) {
	short := strings.Contains(r.leftOpen, fundsTaken) || strings.Contains(r.leftOpen, fundsShort)
	if !w.stormy && (short || strings.Contains(r.leftOpen, "max_fee_percent")) {
		w.count("money: deposit made for a dear request")
		amount := time.Duration(r.versions[0].amount)
		if coins := w.mint(1, amount+1e6, amount+2e6); r.treasury == 0 {
			w.ledger.deposit(coins)
		} else {
			w.ledger.depositAt(bitcoin.Place{Treasury: r.treasury}.In(w.group.Committee.Open()), coins)
		}
		r.leftOpen = ""
	}
}

// cancelShortOfVolume gives up the requests that the volume limit has no room for. A cancel races with its request's
// copies, so that may still be paid.
func (w *world) cancelShortOfVolume() {
	for _, r := range w.clients.requests {
		if r.status == request.Unknown && (strings.Contains(r.leftOpen, volumeShort) || strings.Contains(r.leftOpen, feesTooLarge)) {
			w.count("money: cancelled for lack of volume")
			w.cancelOwn(r.versions[0])
		}
	}
}
