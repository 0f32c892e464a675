package cosign

import (
	"slices"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

const (
	submitInputs = 1024 // in one call to the ledger
	maxEarly     = 1 << 15
	distrustFor  = time.Minute
)

// Config describes the signer and its group.
type Config struct {
	Self, Size int
	Threshold  int // signatures in a transaction
	Liars      int
	Workers    int // signing jobs that can run at once
	// Owner names the requester that a template pays for, and how many requests. Owners share the signing equally.
	Owner func(template uint64) (owner string, requests int)
}

// Item is a template with the signatures that a job needs.
type Item struct {
	Number   uint64
	Template *bitcoin.Template
	// Signatures are by signer. A submission has exactly Threshold of them; a signing job has none.
	Signatures []Signatures
}

// Job is work for the caller, which hands the Job back with its result.
type Job struct {
	Items   []Item
	inputs  int
	started time.Time
}

// Parcel is shares for one peer.
type Parcel struct {
	Peer   int
	Shares []Share
	inputs int
}

// Effects is what the caller must do.
type Effects struct {
	Sign   []*Job // sign each template, then call Signed
	Submit []*Job // assemble and submit, then call Submitted
	Check  []*Job // verify each signature, then call Checked
	Send   []Parcel
}

// Stats counts a Cosigner's work.
type Stats struct {
	Signatures uint64 // inputs signed
	Widened    uint64 // timeouts
	Forged     uint64 // shares that failed their check
}

// Cosigner gathers signatures for the templates that the ledger has not shown yet.
type Cosigner struct {
	Config
	Stats
	roster *Roster

	entries entries
	planned uint64      // templates below this have been offered to Plan
	early   []Parcel    // by sender: shares of templates that are not planned here yet
	first   uint64      // those below this are settled
	ready   []*entry    // to submit
	shunned []time.Time // by signer: until when its shares are ignored
	doubts  []doubt     // by signer
	misses  []int       // by signer: see [Cosigner.Misses]
	cutOff  order.Set   // who may not hear all its peers
	silent  order.Set   // see [Cosigner.SetSilent]

	rejection *ledger.Result // the latest that no forged signature can have caused

	schedule
	workload
	out Effects
}

// entry is a template on its way to the ledger.
type entry struct {
	number     uint64
	template   *bitcoin.Template
	weight     int // in its queue's unsettled
	batch      *signingBatch
	own        Signatures
	others     []Signatures // by signer; nil until a share arrives
	have       order.Set
	result     ledger.Result // of its last submission; zero if there was no answer
	signing    bool          // queued or at work
	submitting bool          // from when it is ready until the ledger's verdict, and any check, is in
	done       bool
}

// New returns a Cosigner with nothing to do, which picks signing sets from roster.
func New(cfg Config, roster *Roster) *Cosigner {
	return &Cosigner{
		Config: cfg, roster: roster,
		early: make([]Parcel, cfg.Size), shunned: make([]time.Time, cfg.Size), doubts: make([]doubt, cfg.Size),
		misses: make([]int, cfg.Size),
	}
}

// Reset forgets all templates, because the ledger's mempool may be gone. Plan those in flight again.
func (c *Cosigner) Reset() {
	c.entries, c.planned, c.ready = entries{}, 0, nil
	c.schedule = schedule{ledgerTime: c.ledgerTime}
}

// SetCutOff names the signers that may not hear all their peers. The order goes around cut links, so
// the roster can't tell, but shares don't. A batch that one of them collects starts wide.
func (c *Cosigner) SetCutOff(signers order.Set) { c.cutOff = signers }

// Unsettled returns how many planned templates the ledger has not shown yet. A shared one counts for each request.
func (c *Cosigner) Unsettled() (n int) {
	for _, q := range c.queues {
		n += q.unsettled
	}
	return n
}

// UnsettledOf returns how many of those are one owner's.
func (c *Cosigner) UnsettledOf(owner string) int {
	if q := c.findQueue(owner); q != nil {
		return q.unsettled
	}
	return 0
}

// Holds reports whether the numbered template is one of those.
func (c *Cosigner) Holds(number uint64) bool { return c.entries.get(number) != nil }

// Seen stops the work on a template that is in the ledger's mempool, or confirmed.
func (c *Cosigner) Seen(number uint64) {
	if e := c.entries.get(number); e != nil {
		c.entries.remove(e)
		c.settle(e)
	}
}

// Receive merges a peer's shares. They are checked only if the ledger objects.
func (c *Cosigner) Receive(now time.Time, from int, shares []Share) {
	if now.Before(c.shunned[from]) {
		return
	}
	early := &c.early[from]
	for _, s := range shares {
		c.Forgive(from)
		if e := c.entries.get(s.Number); e != nil {
			c.merge(e, from, s.Signatures)
		} else if s.Number >= c.planned {
			if early.inputs += 1 + len(s.Signatures); early.inputs > maxEarly {
				*early = Parcel{}
			}
			early.Shares = append(early.Shares, s)
		}
	}
}

func (c *Cosigner) merge(e *entry, from int, signatures Signatures) {
	if e.have.Has(from) || len(signatures) != len(e.template.Inputs) {
		return
	}
	if from == c.Self {
		e.own = signatures
	} else {
		if e.others == nil {
			e.others = make([]Signatures, c.Size)
		}
		e.others[from] = signatures
	}
	if e.have = e.have.With(from); e.have.Len() == c.Threshold {
		c.offer(e)
	}
}

// offer queues e for the ledger if it has enough signatures.
func (c *Cosigner) offer(e *entry) {
	if !e.submitting && !e.done && e.have.Len() >= c.Threshold {
		e.submitting = true
		c.ready = append(c.ready, e)
	}
}

// share sends the signer's own signatures on e to the batch's collectors.
func (c *Cosigner) share(e *entry) {
	for peer := range e.batch.collectors.Without(c.Self).All() {
		i := slices.IndexFunc(c.out.Send, func(p Parcel) bool {
			return p.Peer == peer && p.inputs+len(e.own) <= maxShareSignatures
		})
		if i < 0 {
			i, c.out.Send = len(c.out.Send), append(c.out.Send, Parcel{Peer: peer})
		}
		p := &c.out.Send[i]
		p.Shares, p.inputs = append(p.Shares, Share{Number: e.number, Signatures: e.own}), p.inputs+len(e.own)
	}
}

// Submitted takes the ledger's results for a job, or nil if there was no answer. Whatever they
// say, only the ledger's feed ends the work on a template; a timeout submits it again.
func (c *Cosigner) Submitted(now time.Time, job *Job, results []ledger.Result) {
	if results != nil {
		c.ledgerTime += (now.Sub(job.started) - c.ledgerTime) / 4
	}
	var suspect Job
	oldest := c.oldest()
	for i, item := range job.Items {
		e := c.entries.get(item.Number)
		if e == nil {
			continue
		}
		e.result = ledger.Result{}
		if results != nil {
			e.result = results[i]
		}
		// A forged signature can draw any verdict, for instance by making the transaction longer.
		if e.result.Verdict == ledger.BadSignature || e.result.Verdict != ledger.Accepted && e == oldest && e.batch.level >= stuckLevel {
			suspect.Items = append(suspect.Items, item)
		} else {
			e.submitting = false
		}
	}
	if suspect.Items != nil {
		c.out.Check = append(c.out.Check, &suspect)
	}
}

// Checked takes, for each item of a job, the signers whose signatures are bad. It drops those,
// and for a while ignores their senders.
func (c *Cosigner) Checked(now time.Time, job *Job, bad []order.Set) {
	for i, item := range job.Items {
		for signer := range bad[i].Without(c.Self).All() {
			c.shunned[signer] = now.Add(distrustFor)
			c.Forged++
		}
		if e := c.entries.get(item.Number); e != nil {
			e.submitting = false
			if bad[i] == 0 {
				c.rejection = new(e.result)
			} else {
				e.result = ledger.Result{}
			}
			if e.have &^= bad[i]; bad[i].Without(c.Self) != 0 {
				c.offer(e)
			}
		}
	}
}

// Advance returns what to do now, and when to call again at the latest. Templates below committed
// may be signed. roundTime is how long a round of the order takes.
func (c *Cosigner) Advance(now time.Time, committed uint64, roundTime time.Duration) (Effects, time.Time) {
	c.retime(now, roundTime)
	c.queues = slices.DeleteFunc(c.queues, func(q *ownerQueue) bool { return q.unsettled == 0 })
	for _, q := range c.queues {
		c.openBatches(now, q, committed, roundTime)
	}
	c.startSigning(now, roundTime)
	c.startSubmitting(now)
	out := c.out
	c.out = Effects{}
	return out, c.due
}

func (c *Cosigner) startSubmitting(now time.Time) {
	var job *Job
	for _, e := range c.ready {
		if e.done || e.have.Len() < c.Threshold {
			e.submitting = false
			continue
		}
		if job == nil || job.inputs >= submitInputs {
			job = &Job{started: now}
			c.out.Submit = append(c.out.Submit, job)
		}
		job.add(Item{Number: e.number, Template: e.template, Signatures: c.choose(now, e)})
	}
	clear(c.ready)
	c.ready = c.ready[:0]
}

// choose picks exactly Threshold of e's signatures, leaving out shunned signers' where it can.
func (c *Cosigner) choose(now time.Time, e *entry) []Signatures {
	chosen := e.have
	for signer := range chosen.All() {
		if chosen.Len() > c.Threshold && now.Before(c.shunned[signer]) {
			chosen = chosen.Without(signer)
		}
	}
	for chosen.Len() > c.Threshold {
		chosen = chosen.Without(chosen.After(c.Self))
	}
	signatures := make([]Signatures, c.Size)
	for signer := range chosen.All() {
		if signatures[signer] = e.own; signer != c.Self {
			signatures[signer] = e.others[signer]
		}
	}
	return signatures
}

func (j *Job) add(item Item) {
	j.Items, j.inputs = append(j.Items, item), j.inputs+len(item.Template.Inputs)
}
