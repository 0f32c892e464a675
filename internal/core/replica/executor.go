package replica

import (
	"errors"
	"sort"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/core/attest"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// executor plans the ordered epochs, and links what it derives into the chain of outcomes.
//
// Invariant: the order, the treasury and the chain are all at the same epoch.
type executor struct {
	*env
	group     *order.Group
	verifier  *receipt.Verifier
	limits    *Limits
	order     *order.Orderer
	treasury  *treasury.Treasury
	outcomes  *attest.Chain[figures]
	storage   storage
	forecasts forecasts

	epochs, bytes int    // ordered since the last checkpoint
	shown         uint64 // the cursor up to which events may be shown
	horizon       uint64 // see trim
	statement     *receipt.Statement
	replayed      catchup.Certified // of the last history that was adopted; its statements may be of later epochs
	statedAt      time.Time
}

// figures are the treasury's after one epoch.
type figures struct {
	treasury.Summary
	requests uint64
	digest   [32]byte // that of a true [Forecast] of the epoch; zero at the start of a chain
}

func openExecutor(now time.Time, e *env) (*executor, error) {
	cfg, p := e.cfg, e.parser
	states, err := checkpoint.Open(e.disk.State)
	if err != nil {
		return nil, err
	}
	stored, progressErr := states.Get(keyProgress)
	t, err := treasury.Open(states, cfg.Charter)
	if err := errors.Join(progressErr, err); err != nil {
		return nil, err
	}
	if cfg.Filters != nil {
		t.KeepFilters(cfg.Filters)
	}
	reader := codec.NewReader(stored)
	progress := p.Group.ReadProgress(reader)
	if err := reader.Close(); err != nil {
		return nil, corrupt("the order's progress", err)
	}
	x := &executor{env: e, group: p.Group, verifier: p.verifier, limits: &cfg.Limits, treasury: t, order: order.New(p.Group, e.self, cfg.Identity, progress)}
	x.horizon, x.forecasts.heard = progress.Next, make([][keptForecasts]Forecast, cfg.Charter.Size())
	x.order.Keep(x.horizon)
	x.storage, err = openStorage(now, e.outbox, e.disk, states, x.order, e.self)
	if err != nil {
		return nil, err
	}
	x.storage.absences = newAbsences(cfg.Charter.Size(), x.limits)
	proof := &x.storage.stored.StateProof
	x.outcomes = attest.NewChain(receipt.Outcomes, p.verifier, proof.Head(p.Group.ID), x.figures())
	x.hearAll(&proof.Certificate)
	return x, nil
}

func (x *executor) figures() figures {
	return figures{Summary: x.treasury.Summary(), requests: x.treasury.Requests()}
}

func (x *executor) hearAll(c *receipt.Certificate) {
	for i := range c.Statements {
		x.outcomes.Hear(&c.Statements[i])
	}
}

// hearCertified takes the checked certificate of an epoch that the signer has planned. The chain can't count statements
// of later epochs yet, and where a certificate takes every member it has no others.
func (x *executor) hearCertified(c catchup.Certified) {
	if x.hearAll(&c.Certificate); c.Epoch > x.replayed.Epoch && c.Epoch < x.order.Next() {
		x.replayed = c
	}
}

// chained reports whether the next epoch is linked in the chain.
func (x *executor) chained() bool { return true }

// plan applies an epoch that the order has just passed, and returns its link in the chain too.
func (x *executor) plan(now time.Time, e order.Epoch, inputs []treasury.Input) (treasury.Outcome, catchup.Step) {
	previous, chained, recorded := x.outcomes.Head(), x.chained(), x.treasury.Requests()
	assert(e.Round == previous.Height+1 && e.Round+1 == x.order.Next(), "the order, the plan and the chain are at one epoch")
	outcome, err := x.treasury.Apply(e.Round, inputs)
	if !x.ok(err) {
		return outcome, catchup.Step{}
	}
	if !chained {
		proof := x.storage.addCheckpoint(now, x.treasury, x.order, catchup.StateProof{Epoch: e.Round})
		x.outcomes.Rebase(proof.Head(x.group.ID), x.figures())
		return outcome, proof.Step
	}
	tree := x.outcomesAfter(recorded, inputs)
	proof := catchup.StateProof{Epoch: e.Round, Previous: previous.Hash}
	proof.Step = catchup.Step{Order: catchup.OrderHash(e), Vote: x.treasury.Vote().Hash, Facts: tree.Root()}
	if x.endsCheckpoint(e) {
		proof = x.storage.addCheckpoint(now, x.treasury, x.order, proof)
	}
	if x.err != nil {
		return outcome, catchup.Step{}
	}
	figures := x.figures()
	figures.digest = forecastDigest(previous, proof.Order, x.treasury.Vote())
	x.outcomes.Extend(now, tree, proof.Context(x.group.ID), figures)
	x.countForecasts(e.Round)
	return outcome, proof.Step
}

// endsCheckpoint counts an epoch, and reports whether it is a checkpoint. Signers only ever start
// from one, so they all count alike.
func (x *executor) endsCheckpoint(e order.Epoch) bool {
	x.epochs++
	for _, b := range e.Blocks {
		x.bytes += len(b.Payload)
	}
	if x.epochs < x.limits.CheckpointEpochs && x.bytes < x.limits.CheckpointBytes {
		return false
	}
	x.epochs, x.bytes = 0, 0
	return true
}

// outcomesAfter returns the tree over the requests with numbers above the given one, and over the
// batches of the epoch that recorded them.
func (x *executor) outcomesAfter(number uint64, inputs []treasury.Input) receipt.Tree {
	const usualBatches = 16
	recorded := x.treasury.Requests() - number
	leaves := make([]receipt.Hash, recorded, recorded+min(recorded, usualBatches))
	x.ok(x.treasury.OutcomeLeaves(leaves, number))
	if len(leaves) > 0 {
		for _, in := range inputs {
			for _, b := range in.Payload.Batches {
				leaves = append(leaves, receipt.BatchLeaf(b.Signature))
			}
		}
	}
	return receipt.NewTree(leaves)
}

// agreed returns the last epoch that a quorum is known to derive as this signer does. Attestations show
// that first. The treasury's commit point rests on ordered votes, and shows it after a restart.
func (x *executor) agreed() uint64 { return max(x.outcomes.Attested(), x.treasury.Committed().Epoch) }

// signable returns how many templates a quorum has derived.
func (x *executor) signable() uint64 {
	templates := x.treasury.Committed().Templates
	if attested := x.outcomes.Attested(); attested > x.treasury.Committed().Epoch && x.outcomes.At(attested) != nil {
		templates = x.outcomes.At(attested).Data.Totals.Templates
	}
	return max(templates, x.forecasts.templates)
}

// cursor returns the cursor after the events that a quorum has derived.
func (x *executor) cursor() uint64 {
	agreed := x.agreed()
	if agreed >= x.treasury.Vote().Epoch {
		x.shown = x.treasury.Cursor()
	} else if l := x.outcomes.At(agreed); l != nil {
		x.shown = max(x.shown, l.Data.Cursor)
	}
	return x.shown
}

// proveOutcome returns the proof that a request was admitted or refused, if its link is still kept.
func (x *executor) proveOutcome(r *request.Record) receipt.Proof {
	links := x.outcomes.Links()
	i := sort.Search(len(links), func(i int) bool { return links[i].Data.requests >= r.Number })
	if i == 0 || i == len(links) {
		return receipt.Proof{}
	}
	return receipt.Proof{Source: links[i].Source, Index: int(r.Number - links[i-1].Data.requests - 1)}
}

// proven returns the last epoch of which the signer can give a peer a certificate, and whether it can.
func (x *executor) proven() (uint64, bool) {
	if x.replayed.Epoch > max(x.outcomes.Vouched(), x.storage.stored.Epoch) {
		return x.replayed.Epoch, true
	}
	if vouched := x.outcomes.Vouched(); vouched > 0 && (vouched >= x.storage.stored.Epoch || !x.storage.stored.certified()) {
		return vouched, true
	}
	return x.storage.stored.Epoch, x.storage.stored.certified()
}

// attestation returns the signer's statement of a recent epoch, outside any block. Like a block it
// stands for all that came before being on the disk, so it costs a sync, and is seldom renewed.
func (x *executor) attestation(now time.Time) *receipt.Statement {
	head := x.outcomes.Head()
	if x.statement != nil && (x.statement.Heads[receipt.Outcomes] == head || now.Sub(x.statedAt) < probeInterval/2) {
		return x.statement
	}
	if x.storage.syncLogs() {
		s := x.attest(receipt.Heads{receipt.Outcomes: head})
		x.statement, x.statedAt = s, now
		x.outcomes.Hear(s)
	}
	return x.statement
}

func (x *executor) attest(heads receipt.Heads) *receipt.Statement {
	return x.verifier.Sign(x.self, x.cfg.Identity, heads)
}

// trim drops old links, and the blocks that no peer needs: it can have history up to the last epoch
// that has a certificate, and must decide the rest for itself. An epoch that stands alone counts without
// a certificate, since a peer can have its evidence: see [fetcher.showEvidence].
func (x *executor) trim(now time.Time) {
	proven, _ := x.proven()
	x.horizon = max(x.horizon, proven+1)
	x.order.Keep(x.horizon)
	x.outcomes.Trim(now, min(proven, x.storage.oldestPending()))
}

// certified returns the signer's latest certificate, for a peer that asks for history.
func (x *executor) certified() (c catchup.Certified) {
	if x.replayed.Epoch > max(x.outcomes.Vouched(), x.storage.stored.Epoch) {
		return x.replayed
	}
	if stored := &x.storage.stored; stored.Epoch > x.outcomes.Vouched() && stored.certified() {
		return catchup.Certified{Epoch: stored.Epoch, Certificate: stored.Certificate}
	}
	c.Epoch = x.outcomes.Vouched()
	c.Certificate, _ = x.outcomes.Certify(c.Epoch)
	return c
}

// storeCertificate adds the latest certificate to the history. The signer's next block syncs it.
func (x *executor) storeCertificate() {
	if c := x.certified(); len(c.Statements) > 0 && x.err == nil {
		x.storage.adopted = x.ok(c.Store(x.disk.History))
	}
}
