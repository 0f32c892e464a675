package treasurytest

import (
	"iter"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/past/convert"
	"quorate/internal/past/oldchange"
	"quorate/internal/past/plan"
)

// Founded is like [New] for a group that an earlier release founded. Its signers speak plan 1.
//
// Until Speaks is past [plan.Version], the frozen plan applies the epochs, and kv holds what a cut after
// the last one would leave.
func Founded(kv store.KV, opening iter.Seq[bitcoin.Amount], edits ...func(*charter.Charter)) *World {
	w := newWorld(kv)
	w.Speaks, w.old = 1, &oldPlan{kv: memstore.New().State}
	coins := w.charter(opening, edits)
	check(plan.Found(w.old.kv, w.Group.Charter, coins, nil))
	var err error
	w.old.Treasury, err = plan.Open(w.old.kv, w.Group.Charter)
	check(err)
	w.cut()
	return w
}

type oldPlan struct {
	*plan.Treasury
	kv store.KV
}

// Copy replaces all that one store holds with what another does.
func Copy(to, from store.KV) {
	var b store.Batch
	b.DeleteRange([]byte{0}, []byte{0xff})
	check(from.Scan(nil, nil, func(key, value []byte) bool {
		b.Set(key, value)
		return true
	}))
	check(to.Write(&b))
}

func (w *World) cut() {
	check(w.old.Flush(nil))
	Copy(w.KV, w.old.kv)
	check(convert.State(w.KV, w.Group.Charter))
	w.Reopen()
}

func (w *World) apply(in []treasury.Input) (treasury.Outcome, error) {
	if w.Applier != nil {
		return w.Applier(w.Epoch, in)
	}
	if w.old == nil || w.Speaks > plan.Version {
		w.old = nil
		return w.Apply(w.Epoch, in)
	}
	var inputs []plan.Input
	for _, block := range in {
		inputs = append(inputs, plan.Input{Author: block.Author, Payload: oldPayload(block.Payload), Answer: block.Answer})
	}
	out, err := w.old.Apply(w.Epoch, inputs)
	w.cut()
	return treasury.Outcome{Answers: out.Answers, Planned: treasury.Span(out.Planned)}, err
}

var oldActions = map[charter.Action]oldchange.Action{
	charter.SetPolicy: oldchange.SetPolicy, charter.Pause: oldchange.Pause, charter.Resume: oldchange.Resume,
	charter.Close: oldchange.Close, charter.Sweep: oldchange.Sweep,
}

func oldPayload(p *treasury.Payload) *plan.Payload {
	old := &plan.Payload{
		Speaks: p.Speaks, Clock: p.Clock, FeeRate: p.FeeRate, Vote: plan.Vote(p.Vote), View: plan.View(p.View),
		Batches: p.Batches, Submitted: oldSpans(p.Submitted),
	}
	for _, l := range p.SecondLooks {
		old.MarkSecondLook(l.Batch, l.First)
	}
	for _, r := range p.Reports {
		old.Reports = append(old.Reports, plan.Report{Position: r.Position, Confirmed: oldSpans(r.Confirmed), Deposits: r.Deposits})
	}
	for _, a := range p.Approvals {
		change := oldchange.Change{Action: oldActions[a.Change.Action], Version: a.Change.Version, Policy: a.Change.Policy, Successor: a.Change.Successor}
		old.Approvals = append(old.Approvals, &oldchange.Approval{Member: a.Member, Change: change, Expires: a.Expires})
	}
	return old
}

func oldSpans(spans []treasury.Span) (old []plan.Span) {
	for _, s := range spans {
		old = append(old, plan.Span(s))
	}
	return old
}
