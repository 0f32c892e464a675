package sim

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// firstClosing is the first of the seeds whose group closes in a storm, hands over, and sweeps its funds.
const firstClosing = 1_000_000_000_000

// firstManyClosing is the first of those whose group has several treasuries.
const firstManyClosing = 1_100_000_000_000

// heir is the successor that such a group sweeps to.
var heir = sync.OnceValue(func() *charter.Charter { return chartertest.New(2, 2).Charter })

// successorScript has the form of a treasury's.
var successorScript = append([]byte{0, 32}, bytes.Repeat([]byte{7}, 32)...)

// succession is what the checks know of a group's end.
type succession struct {
	file   []byte                      // the first handover that an honest signer gave
	handed map[handedID]request.Record // its requests
}

type handedID struct {
	treasury uint32
	id       string
}

func (w *world) closes() bool { return w.Seed >= firstClosing }

func (w *world) closesMany() bool { return w.Seed >= firstManyClosing }

// closesOnThief reports whether the operators wait with the close until a stolen key's requests are held.
// Those are then mostly waiting to share a transaction.
func (w *world) closesOnThief() bool { return w.closes() && w.Seed%13 < 4 }

// startSuccession has the operators close the group at some point of the storm. Some don't wait for the
// handover before they vote for the sweep.
func (w *world) startSuccession(lastEpoch int) {
	from, hasty := len(w.check.epochs)+w.rng.IntN(lastEpoch-len(w.check.epochs)), w.oneIn(2)
	if w.closesOnThief() {
		from = lastEpoch - 20
	}
	w.duringStorm(10, func() {
		if w.held() > 0 {
			from = 0
		}
		if len(w.check.epochs) < from {
			return
		}
		if rules := w.rules(); !rules.Closed || hasty || w.succession.file != nil {
			w.voteForSuccession(rules)
		}
		w.readHandover(pick(w, w.nodes...), func() { w.count("succession: handover in a storm") })
	})
}

// voteForSuccession puts the next of the two votes to the operators.
func (w *world) voteForSuccession(rules treasury.Rules) {
	switch {
	case w.closesMany():
		w.voteForGroupSuccession(w.groupRules())
	case !rules.Closed:
		w.putToOperators(charter.Change{Action: charter.Close, Version: rules.Version})
	case rules.Successor == "":
		w.putToOperators(charter.Change{Action: charter.Sweep, Version: rules.Version, Successor: bitcoin.FormatAddress(bitcoin.Regtest, successorScript)})
	}
}

func (w *world) voteForGroupSuccession(rules treasury.Rules) {
	switch {
	case !rules.Closed && w.grow():
		w.putToOperators(charter.Change{Action: charter.Close, Treasury: charter.Group, Version: rules.Version})
	case rules.Closed && rules.Successor == "":
		w.putToOperators(charter.Change{Action: charter.Sweep, Treasury: charter.Group, Version: rules.Version, Successor: heir().Address(), Heir: heir().AsHeir()})
	}
}

// finishSuccession does what the storm left undone, with the signers that it left.
func (w *world) finishSuccession() {
	if w.rules().Closed {
		w.count("succession: closed in a storm")
	}
	if !w.retryUntil(func() bool {
		w.voteForSuccession(w.rules())
		return w.rules().Successor != ""
	}) {
		w.fail("succession: the operators can't close and sweep\n%s", w.describe())
	}
	w.makeRequests(2)
	w.ledger.deposit(w.mint(1+w.rng.IntN(200), 1e5, 1e6))
	if !w.payEverything() {
		w.fail("succession: requests are still open\n%s", w.describe())
	}
	if !w.retryUntil(func() bool {
		w.reopen() // a pause stops the sweep
		return w.allSwept()
	}) {
		w.fail("succession: %d coins are left on the ledger\n%s", len(w.ledger.unspent), w.describe())
	}
}

// allSwept reports whether what is left would not pay for a transaction at the highest rate.
func (w *world) allSwept() bool {
	wallet, rate := w.group.Charter.Wallet(), w.ledger.highestRate()
	worth := -rate*bitcoin.Amount(wallet.VSize(1, []bitcoin.Output{{Script: successorScript}})) - bitcoin.Dust(successorScript)
	for coin, amount := range w.ledger.unspent {
		if w.isFrozen(coin) && w.screening.tainted[coin.TxID] || w.mayBeGivenUp(w.ledger.places[coin]) {
			continue
		}
		worth += max(amount-2*rate*bitcoin.Amount(wallet.InputVSize()), 0)
	}
	return worth < 0 && w.ledger.idle()
}

func isSweep(t *bitcoin.Template) bool {
	if len(t.Outputs) != 1 {
		return false
	}
	return t.Outputs[0].Pays(successorScript) || t.Outputs[0].Pays(heir().Deriver().Script(bitcoin.Place{Treasury: t.Treasury}))
}

// abandoned reports whether a request will never be final, since the group has closed: it was turned away
// for that reason, or it is held.
func (w *world) abandoned(r *withdrawal) bool {
	if !w.closes() || r.abandoned || r.status != request.Received {
		return r.abandoned
	}
	for _, n := range w.nodesWhere(func(n *node) bool { return n.process != nil && n.liar == nil && !n.diverged }) {
		if t := n.process.replica.Treasury(); t != nil && t.Rules().Closed {
			record, _ := t.Lookup(r.requester, r.id) // a bad page says nothing
			if r.abandoned = record.Waiting == treasury.HeldForEver; r.abandoned {
				if w.count("succession: request held for ever"); len(r.pauses) == 0 && !w.reviewed(r) {
					w.fail("succession: %s is held for ever, though no pause met it without its key", r.id)
				}
				break
			}
		}
	}
	return r.abandoned
}

// notePause marks the requests that a pause may hold. The checks excuse a group from paying only those.
func (w *world) notePause(t *treasury.Treasury) {
	rules := t.Rules()
	if !rules.Paused {
		return
	}
	for _, key := range w.unlistedKeys(rules.Policy) {
		for _, r := range w.clients.requests {
			if r.keys[[32]byte(key)] && !slices.Contains(r.pauses, t.Requests()) {
				r.pauses = append(r.pauses, t.Requests())
			}
		}
	}
}

// heldForEver speaks of treasury 0.
func (w *world) heldForEver(id string) bool {
	return w.succession.handed[handedID{0, id}].Status == request.Received
}

// readHandover asks a signer for the handover as an operator would, and calls given if there is one.
func (w *world) readHandover(n *node, given func()) {
	var file []byte
	view := func(t *plan.View) (err error) {
		file, err = w.exportFrom(n, t)
		return err
	}
	n.call(func(p *process, now time.Time) {
		p.replica.ReadStatuses(now, view, func(err error) {
			if n.answers(err) && file != nil {
				w.handedOver(n, file)
				given()
			}
		})
	})
}

// exportFrom returns nothing until the signer says that its list is final. An error is the disk's.
func (w *world) exportFrom(n *node, t *plan.View) ([]byte, error) {
	header, unsettled := t.Handover()
	if !t.Closed() || unsettled > 0 {
		return nil, nil
	}
	var file bytes.Buffer
	out := handover.NewWriter(&file, header)
	for number := uint32(0); number < header.Treasuries; number++ {
		page, err := t.Bequests(number)
		if err != nil || page[0].Unsettled {
			return nil, err
		}
		_ = out.Bequeath(handover.ReadBequest(codec.NewReader(page[0].Content))) // Close repeats it
	}
	for number := range header.Requests {
		record, err := t.Request(number + 1)
		if err != nil {
			return nil, err
		}
		_ = out.Add(&record) // Close repeats it
	}
	if _, err := out.Close(); err != nil && n.liar == nil {
		w.fail("succession: %v calls its list final, but %v", n, err)
	}
	return file.Bytes(), nil
}

// handedOver checks that all honest signers give one file, and that it is true from the first moment.
func (w *world) handedOver(n *node, file []byte) {
	s := &w.succession
	if s.file == nil {
		s.file, s.handed = file, map[handedID]request.Record{}
		in, err := handover.NewReader(bytes.NewReader(file))
		if err == nil {
			_, err = in.Each(func(r *request.Record) error {
				if _, twice := s.handed[handedID{r.Treasury(), r.ID}]; twice {
					return errors.New("its id came before")
				}
				r.Script = bytes.Clone(r.Script)
				s.handed[handedID{r.Treasury(), r.ID}] = *r
				w.told(n, *r, request.Unknown)
				return nil
			})
		}
		if err != nil {
			w.fail("succession: %v gives a bad handover: %v", n, err)
		}
	}
	if !bytes.Equal(file, s.file) {
		w.fail("succession: %v gives another handover than was given before", n)
	}
	w.checkHanded()
}

// checkHanded holds the handover against all that was ever told, signed or paid, also after it was given.
func (w *world) checkHanded() {
	for _, r := range w.clients.requests {
		handed := w.succession.handed[handedID{r.treasury, r.id}]
		confirmed := handed.Status == request.Confirmed
		if handed.Status != r.status || handed.Refusal != r.refusal || r.signed != confirmed || r.paid != confirmed {
			w.fail("succession: %s is handed over as %v; it is %v, signed: %v, paid: %v", r.id, handed.Status, r.status, r.signed, r.paid)
		}
		if r.late && handed.Status != request.Unknown {
			w.fail("succession: %s was recorded after the close", r.id)
		}
	}
}

// auditSuccession runs on a group that is whole. Every honest signer must give the handover, and a
// successor that is founded on it must know each id as it was handed over.
func (w *world) auditSuccession() {
	for _, n := range w.nodesWhere(func(n *node) bool { return n.liar == nil && !n.diverged }) {
		given := false
		if !w.retryUntil(func() bool {
			if !given {
				w.readHandover(n, func() { given = true })
			}
			return given
		}) {
			w.fail("succession: %v gives no handover\n%s", n, w.describe())
			return
		}
	}
	w.fallSilent()
	w.checkHanded()
	successor := w.foundSuccessor(w.succession.file)
	for _, r := range w.clients.requests {
		got, err := successor.Lookup(r.requester, r.id)
		must(err)
		if got.Status != r.status || got.Number != r.number || (bitcoin.Outpoint{TxID: got.TxID, Index: got.Vout}) != r.output {
			w.fail("succession: the successor has %s as %+v; it was %v", r.id, got, r.status)
		}
	}
}

func (w *world) foundSuccessor(file []byte) *treasury.Treasury {
	in, err := handover.NewReader(bytes.NewReader(file))
	must(err)
	predecessor, err := in.Each(func(*request.Record) error { return nil })
	must(err)
	c := chartertest.New(2, 2, func(c *charter.Charter) { c.PlanVersion, c.Predecessor = treasury.Version, predecessor }).Charter
	state := w.newDisk().State
	must(treasury.Found(state, c, nil, bytes.NewReader(file)))
	t, err := treasury.Open(state, c.Founding())
	must(err)
	return t
}
