package sim

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// screensDeposits reports whether every policy has screen_deposits. That is so in the last fortieth of each million seeds,
// except where the group begins under an earlier plan.
func (w *world) screensDeposits() bool { return w.Seed%1e6 >= 975_000 && !w.upgrades() }

var (
	screenerKey  = chartertest.Key("screener")
	returnScript = append([]byte{0, 20}, bytes.Repeat([]byte{9}, 20)...)
)

// screening is what the checks know of the deposits from outside, by the ledger's feed and by what people have sent.
type screening struct {
	read     int // entries of the feed
	list     []*outsider
	byCoin   map[bitcoin.Outpoint]*outsider
	tainted  map[bitcoin.TxID]bool // the approver releases none of their coins, unless by mistake
	credited [mostTreasuries]bitcoin.Amount
}

type outsider struct {
	bitcoin.Outpoint
	treasury                         uint32
	released, voted, credited, spent bool // the first two say only that it was sent
}

// drawScreening lists the operators as approvers too, so that reviews go on as without it.
func (w *world) drawScreening(c *charter.Charter) {
	if !w.screensDeposits() {
		return
	}
	w.screening = screening{byCoin: map[bitcoin.Outpoint]*outsider{}, tainted: map[bitcoin.TxID]bool{}}
	c.Policy.ScreenDeposits = true
	c.Policy.Approvers = []charter.Approver{{Name: "screener", Key: screenerKey.Public().(ed25519.PublicKey)}}
	for _, m := range c.Members {
		c.Policy.Approvers = append(c.Policy.Approvers, charter.Approver{Name: m.Name, Key: m.Identity})
	}
}

func (w *world) outsiders() []*outsider {
	s := &w.screening
	for ; w.screensDeposits() && s.read < len(w.ledger.feed); s.read++ {
		e := &w.ledger.feed[s.read]
		for _, d := range e.Deposits {
			if d.From != ledger.Outside || e.Position <= w.group.Charter.Opening.Position {
				continue
			}
			for _, c := range d.Coins {
				o := &outsider{Outpoint: c.Outpoint, treasury: d.Treasury}
				s.list, s.byCoin[c.Outpoint] = append(s.list, o), o
			}
		}
	}
	return s.list
}

// outsider returns nil for a coin that is not screened.
func (w *world) outsider(coin bitcoin.Outpoint) *outsider {
	w.outsiders()
	return w.screening.byCoin[coin]
}

func (w *world) isFrozen(coin bitcoin.Outpoint) bool {
	o := w.outsider(coin)
	return o != nil && !o.credited && !w.isUncredited(coin)
}

// startScreening has tainted deposits arrive. Operators vote to send some back, and now and then the approver races them.
func (w *world) startScreening() {
	w.duringStorm(5, w.releaseClean)
	w.duringStorm(20, func() {
		coins := w.mint(1+w.rng.IntN(3), 300, pick[time.Duration](w, 3000, 1e7, 1e9))
		w.screening.tainted[coins[0].TxID] = true
		if w.hasMany() {
			w.ledger.depositAt(w.anyPlace(), coins)
		} else {
			w.ledger.deposit(coins)
		}
	})
	w.duringStorm(12, func() {
		open := slices.DeleteFunc(slices.Clone(w.outsiders()), func(o *outsider) bool { return !w.screening.tainted[o.TxID] || o.spent })
		if len(open) == 0 {
			return
		}
		o := pick(w, open...)
		w.voteToReturn(o)
		if w.oneIn(4) {
			w.after(w.upTo(w.rounds(6)), func() { w.sendReleases(o.treasury, screenerKey, o) })
		}
		if w.oneIn(4) {
			w.sendReleases(o.treasury, w.group.Requester, o)
		}
	})
}

func (w *world) voteToReturn(o *outsider) {
	change := charter.Change{Action: charter.SendBack, Treasury: o.treasury}
	change.Returns = charter.Return{Coin: o.Outpoint, To: bitcoin.FormatAddress(bitcoin.Regtest, returnScript)}
	for _, p := range w.honestPlans() {
		p.peek(func() {
			_, version, _ := p.replica.Treasury().PolicyOf(o.treasury) // without it, the vote may be in vain
			change.Version = max(change.Version, version)
		})
	}
	o.voted = true
	w.putToOperators(change)
}

// releaseClean has the approver release each deposit that is not tainted, and that it has not seen credited.
func (w *world) releaseClean() {
	w.releaseWhere(func(o *outsider) bool { return !w.screening.tainted[o.TxID] })
}

func (w *world) releaseWhere(wanted func(*outsider) bool) {
	var due [mostTreasuries][]*outsider
	for _, o := range w.outsiders() {
		if !o.credited && wanted(o) && len(due[o.treasury]) < request.MaxBatch {
			due[o.treasury] = append(due[o.treasury], o)
		}
	}
	for number, some := range due {
		if len(some) > 0 {
			w.sendReleases(uint32(number), screenerKey, some...)
		}
	}
}

// sendReleases counts only for the approver's key. Liars may replay the batch at any later time.
func (w *world) sendReleases(number uint32, key ed25519.PrivateKey, some ...*outsider) {
	var body request.Body
	for _, o := range some {
		body.AddRelease(o.Outpoint)
		o.released = o.released || key.Equal(screenerKey)
	}
	b, n := w.signBodyFor(number, key, body.Bytes()), pick(w, w.nodes...)
	w.clients.batches = append(w.clients.batches, b)
	n.call(func(p *process, now time.Time) {
		p.replica.Submit(now, b, func(answers []request.Answer, err error) {
			if n.answers(err) {
				w.count("screening: answered " + string(answers[0].Err.Code))
			}
		})
	})
}

// noteCredit takes the first telling of a deposit's event.
func (w *world) noteCredit(n *node, d *treasury.Deposit) {
	w.screening.credited[d.Treasury] += d.Amount
	if o := w.outsider(d.Outpoint); o != nil {
		if !o.released || o.credited {
			w.fail("screening: %v credits %s, which was not released, or was credited before", n, d.Text())
		}
		w.count("screening: deposit credited")
		o.credited = true
	}
}

// funded returns what a treasury was surely able to spend by now.
func (w *world) funded(number uint32) bitcoin.Amount {
	if w.screensDeposits() {
		return w.screening.credited[number]
	}
	return w.ledger.deposited[number]
}

func isReturn(t *bitcoin.Template) bool {
	return len(t.Inputs) == 1 && len(t.Outputs) == 1 && t.Outputs[0].Pays(returnScript)
}

// checkScreened checks that a template spends a deposit from outside only after its release, or alone after the vote to return it.
func (w *world) checkScreened(n *node, t *bitcoin.Template) {
	for _, in := range t.Inputs {
		switch o := w.outsider(in.Outpoint); {
		case isReturn(t) && (o == nil || !o.voted || o.credited):
			w.fail("screening: %v signed the return of %s, which was credited or not voted for", n, in.Text())
		case o == nil:
		case !isReturn(t) && !o.released:
			w.fail("screening: %v signed %v, which spends the frozen deposit %s", n, t.ID(), in.Text())
		default:
			o.spent = true
		}
	}
}

// auditScreening compares what a signer has frozen with the ledger, and each deposit's fate with what was seen of it.
func (w *world) auditScreening(n *node, a treasury.Account, number uint32, statement bitcoin.Amount) {
	var want bitcoin.Amount
	for _, o := range w.outsiders() {
		if o.treasury != number || w.isUncredited(o.Outpoint) {
			continue
		}
		found, err := a.FindScreened(o.Outpoint)
		must(err)
		amount, unspent := w.ledger.unspent[o.Outpoint]
		if len(found) != 1 || (found[0].Fate == treasury.Released) != o.credited || (found[0].Fate == treasury.Returned) != (!o.credited && !unspent) {
			w.fail("screening: %v ends with %+v, though it was %+v, and unspent: %v", n, found, o, unspent)
			return
		}
		w.count("screening: ends " + found[0].Fate.String())
		if !o.credited {
			want += amount
		}
	}
	if got := a.Summary().Frozen; got != want || statement != want {
		w.fail("screening: %v has %d frozen in treasury %d, its statement %d, and the ledger %d", n, got, number, statement, want)
	}
}
