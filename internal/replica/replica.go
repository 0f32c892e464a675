package replica

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/catchup"
	"quorate/internal/cosign"
	"quorate/internal/ledger"
	"quorate/internal/order"
	"quorate/internal/store"
	"quorate/internal/treasury"
)

// ErrDiverged means that this signer derives something else from the order than its peers do.
// Its state can't be trusted: the caller sets the disk aside, and starts again with an empty one.
var ErrDiverged = errors.New("this signer's votes differ from the quorum's")

// Replica is one signer's state. It is for use by one goroutine.
type Replica struct {
	cfg    Config
	self   int
	peers  order.Set
	parser *Parser
	disk   store.Disk
	server *catchup.Server

	*state // nil while the disk is empty or holds part of a snapshot
	recovery
	fetches []catchup.Throttle // by peer
	calls   []*call            // every client call that may still be open, oldest first

	checkpointing bool          // the caller is running one
	distance      time.Duration // to the ledger and back

	out Effects
	err error // the first fatal one
}

// state is everything that rests on the replicated state, and goes when a snapshot replaces that.
type state struct {
	order     *order.Orderer
	treasury  *treasury.Treasury
	tally     *cosign.Tally
	roster    *cosign.Roster
	cosigner  *cosign.Cosigner
	committed treasury.Mark // by the votes that have arrived
	marks     []uint64      // by signer: the highest Content.Mark in its accepted blocks

	intake
	answers
	follower
	storage
	meter
}

// Outgoing is a message for one peer.
type Outgoing struct {
	Peer int
	Bulk bool // catch-up traffic, which must not delay the rest
	Data []byte
}

// Effects is what the caller of [Replica.Advance] must do. Any of it may fail or be delayed, but
// every job and task must be handed back in the end.
type Effects struct {
	Send   []Outgoing
	Sign   []*cosign.Job   // hand back to [Replica.Signed]
	Submit []*cosign.Job   // hand back to [Replica.Submitted]
	Check  []*cosign.Job   // hand back to [Replica.Checked]
	Serve  []*catchup.Task // hand back to [Replica.Served]
	// Checkpoint is disk work that would hold up a round. Hand its result to [Replica.Checkpointed].
	Checkpoint *Checkpoint
	// Confirmed lists templates that clients may be told are confirmed, before the order says so.
	// Read them with [Replica.Confirmation] before the next call of Advance.
	Confirmed []treasury.Span
	EndStream bool      // end the present stream of the ledger's feed, if there is one
	Wake      time.Time // call Advance again by then
}

// Open continues from what disk holds, which may be nothing.
func Open(now time.Time, cfg Config, disk store.Disk) (*Replica, error) {
	self, err := member(cfg)
	if err != nil {
		return nil, err
	}
	size := cfg.Charter.Size()
	r := &Replica{
		cfg: cfg, self: self, peers: order.Everyone(size).Without(self), parser: NewParser(cfg.Charter), disk: disk,
		server:  catchup.NewServer(size, disk.History, cfg.Limits.ChunkSize),
		fetches: make([]catchup.Throttle, size),
		recovery: recovery{
			standings: make([]Standing, size), fetchPeer: self,
			transfer: transfer{inquirer: catchup.NewInquirer(self, size, cfg.Charter.Vouchers(), cfg.Life)},
		},
	}
	if r.open(now); r.err != nil {
		return nil, r.err
	}
	return r, nil
}

// Close fails the open calls and saves the state, so that the next start has little to redo.
func (r *Replica) Close() error {
	r.failCalls(errStopping)
	if r.state != nil && r.err == nil {
		r.checkpoint(time.Time{})
	}
	return errors.Join(r.err, r.server.Close())
}

// ok keeps the first error, which stops the replica, and reports whether there is none so far.
// After a failed write or sync nothing on the disk can be relied on, so nothing more may go out.
func (r *Replica) ok(err error) bool {
	if r.err == nil {
		r.err = err
	}
	return r.err == nil
}

func (r *Replica) send(peer int, m Message) {
	r.out.Send = append(r.out.Send, Outgoing{Peer: peer, Data: Encode(m)})
}

func (r *Replica) sendBulk(peer int, m Message) {
	r.out.Send = append(r.out.Send, Outgoing{Peer: peer, Bulk: true, Data: Encode(m)})
}

func (r *Replica) wake(at time.Time) { r.out.Wake = order.Earliest(r.out.Wake, at) }

// reached reports whether at has come, and otherwise asks to be woken then.
func (r *Replica) reached(now, at time.Time) bool {
	if now.Before(at) {
		r.wake(at)
		return false
	}
	return true
}

// Receive takes a message from [Parser.Parse].
func (r *Replica) Receive(now time.Time, from int, m Message) {
	switch m := m.(type) {
	case Standing:
		r.hear(now, from, m)
	case catchup.Query:
		r.serve(r.server.Ask(now, from, m))
	case catchup.Reply:
		r.inquirer.Receive(from, m)
	}
	if r.state == nil {
		return
	}
	switch m := m.(type) {
	case *order.Block:
		if !r.order.Add(now, from, m) {
			r.outrun = true
		}
	case Shares:
		r.cosigner.Receive(now, from, m)
	case Fetch, FetchSince:
		r.answerFetch(now, from, m)
	}
}

func (r *Replica) serve(t *catchup.Task) {
	if t != nil {
		r.out.Serve = append(r.out.Serve, t)
	}
}

// Served takes the result of [catchup.Task.Run].
func (r *Replica) Served(now time.Time, t *catchup.Task, reply catchup.Reply, err error) {
	if r.ok(err) {
		r.sendBulk(t.Peer, reply)
		r.serve(r.server.Done(now, t))
	}
}

// Signed takes the signer's signatures for each item of a job.
func (r *Replica) Signed(job *cosign.Job, signatures []cosign.Signatures) {
	if r.state != nil {
		r.cosigner.Signed(job, signatures)
	}
}

// Submitted takes the ledger's result for each item of a job, or nil if it didn't answer.
func (r *Replica) Submitted(now time.Time, job *cosign.Job, results []ledger.Result) {
	if r.state == nil {
		return
	}
	for i, result := range results {
		if result.Verdict == ledger.Rejected {
			r.cfg.Log.Error("the ledger rejects a committed transaction",
				"txid", job.Items[i].Template.ID(), "reason", result.Reason)
			break
		}
	}
	r.cosigner.Submitted(now, job, results)
}

// Checked takes, for each item of a job, the signers whose signatures are bad.
func (r *Replica) Checked(now time.Time, job *cosign.Job, bad []order.Set) {
	if r.state != nil {
		r.cosigner.Checked(now, job, bad)
	}
}

// Advance does all the work that the events so far allow. Clients' callbacks run inside it.
// An error is final: the caller closes the replica, and sends nothing more.
func (r *Replica) Advance(now time.Time) (Effects, error) {
	if r.state != nil {
		r.execute(now)
	}
	r.catchUp(now)
	if r.state != nil {
		r.follow(now)
		for r.propose(now) {
			r.execute(now)
		}
		r.release(now)
		r.cosign(now)
		r.fetch(now)
		r.tidy(now)
	}
	r.probe(now)
	r.expireCalls(now)
	again, err := r.server.Expire(now)
	if r.wake(again); !r.ok(err) {
		return Effects{}, r.err
	}
	out := r.out
	r.out = Effects{}
	return out, nil
}

// cosign lets the signer work on committed templates, once it has made sure that the ledger holds
// no spend that it can't account for.
func (r *Replica) cosign(now time.Time) {
	if !r.signing() {
		return
	}
	out, again := r.cosigner.Advance(now, r.committed.Templates, r.order.RoundTime())
	r.wake(again)
	r.out.Sign, r.out.Submit, r.out.Check = out.Sign, out.Submit, out.Check
	for _, p := range out.Send {
		r.send(p.Peer, Shares(p.Shares))
	}
}

func (r *Replica) signing() bool { return r.recovered && r.vetted && r.halted == "" }

func corrupt(what string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s: %w", store.ErrCorrupt, what, err)
}
