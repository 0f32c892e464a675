package cut

import (
	"cmp"
	"slices"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/identity/charter"
	"quorate/internal/past/convert"
	"quorate/internal/past/oldchange"
	"quorate/internal/past/plan"
)

// The first plans whose epochs are linked in a chain, and whose trees of outcomes have a leaf for each batch.
const (
	firstChained     = 2
	firstWithBatches = 3
)

// keyTransfer is in a folder of release 0.1.0 whose state is only a part of a peer's.
var keyTransfer = []byte("\x00replica/transfer")

// application is the [group.Application] of the old order.
type application struct {
	charter *charter.Charter
	self    int
	filters *ids.Cache
	facts   store.Facts
	machine *machine // nil while no state is loaded
	mark    uint64   // the highest in the signer's own blocks
}

// Prepare rewrites the pages of release 0.1.0 whose format has changed since.
func (a *application) Prepare(state store.KV) (whole bool, err error) {
	if partial, err := state.Get(keyTransfer); partial != nil || err != nil {
		return false, err
	}
	t, err := plan.Open(state, a.charter)
	if err != nil {
		return false, err
	}
	return true, t.Flush(nil)
}

func (a *application) Open(_ time.Time, s *group.State, pages *checkpoint.Store) (group.Machine, error) {
	m := &machine{application: a, state: s, pages: pages}
	base, ended, err := group.Ended(pages)
	if m.last = base; err == nil && !ended {
		m.last = s.Rounds().Next() - 1
		m.plan, err = plan.Open(pages, a.charter)
	}
	if err != nil {
		return nil, err
	}
	if m.plan != nil && a.filters != nil {
		m.plan.KeepFilters(a.filters)
	}
	s.SetPace(pace)
	s.AwaitCertificate(true)
	a.machine, a.mark = m, max(a.mark, s.StoredMark())
	return m, nil
}

func (a *application) Distrust(segment string) error {
	if a.filters == nil || segment != group.AllSegments && !plan.IndexesIDs(segment) {
		return nil
	}
	return a.filters.Drop()
}

// machine derives from each epoch exactly what release 0.4.0 did, since stored history and attestations cover that.
type machine struct {
	*application
	state *group.State
	pages *checkpoint.Store
	plan  *plan.Treasury // nil from the cut on
	last  uint64         // the last epoch that the old rules planned

	firstCut uint64 // the lowest round with a block of the cut, or 0
}

func (m *machine) Accept(b *order.Block, _ *receipt.Statement) {
	if content(b).Payload == nil {
		m.firstCut = min(cmp.Or(m.firstCut, b.Round), b.Round)
	}
	if b.Author == m.self {
		m.mark = max(m.mark, content(b).Mark)
	}
}

func (m *machine) Apply(_ time.Time, e order.Epoch, _ bool) (group.Result, error) {
	if m.plan == nil {
		return group.Result{}, nil
	}
	var inputs []plan.Input
	for b := range e.Kept() {
		if content(b).Payload == nil {
			if err := m.noteUntagged(); err != nil {
				return group.Result{}, err
			}
			return group.Result{Checkpoint: true}, m.cut()
		}
		inputs = append(inputs, plan.Input{Author: b.Author, Payload: content(b).Payload})
	}
	if m.leavesPlan1(inputs) {
		passOver(inputs)
	}
	recorded := m.plan.Requests()
	outcome, err := m.plan.Apply(e.Round, inputs)
	if err != nil {
		return group.Result{}, err
	}
	m.last = e.Round
	facts, err := m.factsAfter(recorded, inputs)
	return group.Result{Vote: m.plan.Vote().Hash, Facts: facts, Checkpoint: outcome.Overruled}, err
}

// cut converts the state, and ends the era. No client was answered for a block of this epoch or a later one, so
// passing those over loses nothing.
func (m *machine) cut() error {
	if err := m.plan.Flush(nil); err != nil {
		return err
	}
	m.plan = nil
	if err := convert.State(m.pages, m.charter); err != nil {
		return err
	}
	return group.MarkEnd(m.pages, m.last)
}

// leavesPlan1 reports whether an epoch is under plan 1, but holds or follows a block of a later release. Those
// releases pass over its requests and changes of policy.
func (m *machine) leavesPlan1(inputs []plan.Input) bool {
	if !m.Unchained() {
		return false
	}
	for member := range m.charter.Size() {
		if m.plan.Speaks(member) >= firstChained {
			return true
		}
	}
	return slices.ContainsFunc(inputs, func(in plan.Input) bool { return in.Payload.Speaks >= firstChained })
}

func passOver(inputs []plan.Input) {
	setsPolicy := func(a *oldchange.Approval) bool { return a.Change.Action == oldchange.SetPolicy }
	for i := range inputs {
		payload := *inputs[i].Payload
		payload.Batches, payload.Approvals = nil, slices.DeleteFunc(slices.Clone(payload.Approvals), setsPolicy)
		inputs[i].Payload = &payload
	}
}

// factsAfter returns the tree over the requests with numbers above the given one, and over the batches that held them.
func (m *machine) factsAfter(number uint64, inputs []plan.Input) (receipt.Tree, error) {
	leaves := make([]receipt.Hash, m.plan.Requests()-number)
	err := m.plan.OutcomeLeaves(leaves, number)
	if len(leaves) > 0 && m.plan.Version() >= firstWithBatches {
		for _, in := range inputs {
			for _, b := range in.Payload.Batches {
				leaves = append(leaves, receipt.BatchLeaf(b.Signature))
			}
		}
	}
	return receipt.NewTree(leaves), err
}

func (m *machine) Unchained() bool { return m.plan != nil && m.plan.NextVersion() < firstChained }

func (m *machine) Flush(b *store.Batch) error {
	if m.plan == nil {
		return m.pages.Write(b)
	}
	return m.plan.Flush(b)
}

func (m *machine) Figures() any {
	if m.plan == nil {
		return plan.Extent{}
	}
	return m.plan.Extent()
}

func (m *machine) KeptBy(later store.KV) (bool, error) {
	base, ended, err := group.Ended(later)
	kept := ended && base >= m.last
	if err == nil && !ended && m.plan != nil {
		var extent plan.Extent
		extent, err = plan.ReadExtent(later)
		kept = extent.Covers(m.agreed())
	}
	if store.IsBadValue(err) { // the installation leaves it to be mended
		return true, nil
	}
	return kept, err
}

// agreed returns how much a quorum is known to have derived with this signer.
func (m *machine) agreed() plan.Extent {
	chain := m.state.Outcomes()
	link := chain.At(max(chain.Attested(), m.plan.Committed().Epoch))
	return cmp.Or(link, chain.Links()[0]).Data.Figures.(plan.Extent)
}

func (m *machine) Trial(order.Epoch) (vote receipt.Hash, ok bool) { return vote, false }
func (m *machine) Mark() uint64                                   { return m.mark }
func (m *machine) Close()                                         { m.machine = nil }
