package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/rate"
	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// The replica's keys in the state. Their formats are covered by the data folder's version.
var (
	keyOwner     = []byte("\x00replica/owner")   // the charter's fingerprint and the member's number
	keyIntegrity = []byte("\x00replica/witness") // an Integrity; absent, it is NotIntact. While there are gaps, their bounds follow.
	keyMark      = []byte("\x00replica/mark")    // the signer's own Content.Mark
	keyNoticed   = []byte("\x00replica/noticed") // the ledger's point at its last Notice, and the templates that it attested
	keyProgress  = []byte(checkpoint.FirstKey + "progress")
	keyEnd       = []byte("\xff\xff")
	// keyTransfer is present in a folder of format 1 whose state is only part of a peer's.
	keyTransfer = []byte("\x00replica/transfer")
)

// ErrFounded is returned by [Found] for a disk that a signer has already used.
var ErrFounded = errors.New("the data folder is already in use by this group")

// Found writes the state with which a group begins, importing the charter's opening coins, which
// may be nil if there are none. It is the only way to start a history: an empty disk never does.
func Found(disk store.Disk, c *charter.Charter, coins treasury.Coins) error {
	return FoundFrom(disk, c, coins, nil)
}

// Used reports whether disk holds a history, or a part of one.
func Used(disk store.Disk) (bool, error) {
	status, _, statusErr := checkpoint.ReadStatus(disk.State)
	progress, progressErr := disk.State.Get(keyProgress)
	transfer, err := disk.State.Get(keyTransfer)
	used := status != checkpoint.Unindexed || progress != nil || transfer != nil
	for _, log := range []store.Log{disk.Blocks, disk.History} {
		err = errors.Join(err, log.Read(0, func(uint64, []byte) bool { used = true; return false }))
	}
	return used, errors.Join(statusErr, progressErr, err)
}

// FoundFrom is [Found] for a charter that may name a predecessor, with that group's handover file.
func FoundFrom(disk store.Disk, c *charter.Charter, coins treasury.Coins, handover io.Reader) error {
	used, err := Used(disk)
	if err := errors.Join(treasury.CheckCharter(c), err); err != nil {
		return err
	}
	if used {
		return ErrFounded
	}
	var batch store.Batch
	batch.DeleteRange([]byte{0}, keyEnd) // what an interrupted import left
	if err := disk.State.Write(&batch); err != nil {
		return err
	}
	if err := treasury.FoundFrom(disk.State, c, coins, handover); err != nil {
		return err
	}
	fingerprint := c.Fingerprint()
	batch.Reset()
	batch.Set(keyOwner, fingerprint[:])
	batch.Set(keyIntegrity, []byte{byte(Intact)})
	batch.Set(keyProgress, order.Genesis().Append(nil))
	if err := disk.State.Write(&batch); err != nil {
		return err
	}
	if err := checkpoint.Index(disk.State); err != nil {
		return err
	}
	return disk.State.Sync()
}

// Open continues from what disk holds, which may be nothing.
func Open(now time.Time, cfg Config, disk store.Disk) (*Replica, error) {
	self, err := cfg.member()
	if err := errors.Join(err, treasury.CheckCharter(cfg.Charter)); err != nil {
		return nil, err
	}
	size := cfg.Charter.Size()
	e := &env{outbox: new(outbox), cfg: &cfg, self: self, peers: order.Everyone(size).Without(self), parser: NewParser(cfg.Charter), disk: disk}
	r := &Replica{env: e, fetches: make([]rate.Limiter, size), monitor: monitor{env: e, trouble: unready}, timing: timing{idleDelay: MinIdleDelay}}
	r.stateless = stateless{recovery: &r.recovery, transfer: &r.transfer, repairer: &r.repairer}
	r.prober = prober{env: e, recovery: &r.recovery, transfer: &r.transfer, monitor: &r.monitor}
	catching := catchup.Config{
		Group: r.parser.Group, Verifier: r.parser.verifier, ChunkSize: cfg.Limits.ChunkSize, CheckpointEpochs: cfg.Limits.CheckpointEpochs,
	}
	r.transfer = newTransfer(e, catching, func() catchup.Certified { return r.mode().certified() })
	if r.ok(reviewGaps(disk.State)) {
		r.ok(reviewSalvage(disk.State, r.parser))
	}
	r.claimDisk()
	e.quarantine = e.readQuarantine()
	r.recovery = newRecovery(cfg.Charter, self, r.get(keyIntegrity), cfg.Incarnation)
	r.repairer = repairer{
		env: e, recovery: &r.recovery, damaged: map[string]checkpoint.Harm{},
		mender: catchup.NewMender(catching, disk.State, cfg.Incarnation+1<<61),
	}
	r.scrubber, r.lastPoll = readScrubber(r.get(keyScrub)), Poll(cfg.Incarnation)
	r.resume(now)
	r.repair(now)
	if r.err != nil {
		return nil, r.err
	}
	return r, nil
}

func (e *env) claimDisk() {
	owner, own := e.get(keyOwner), codec.AppendInt(bytes.Clone(e.parser.Group.ID[:]), e.self)
	if !bytes.HasPrefix(own, owner) {
		e.ok(errors.New("the data folder belongs to another member, or to a group with another charter"))
	} else if len(owner) < len(own) {
		e.set(keyOwner, own)
	}
}

// prepareState completes an interrupted installation, or migrates a folder of format 1. It reports
// whether the disk then holds a whole state.
func (e *env) prepareState() bool {
	status, _, err := checkpoint.ReadStatus(e.disk.State)
	switch {
	case !e.ok(err):
		return false
	case status == checkpoint.Installing:
		return e.ok(checkpoint.Resume(e.disk.State))
	case status != checkpoint.Unindexed:
		return status == checkpoint.Whole
	case e.get(keyProgress) == nil || e.get(keyTransfer) != nil || e.err != nil:
		return false
	}
	// The flush rewrites the pages whose format has changed, so that all signers index the same bytes.
	t, err := treasury.Open(e.disk.State, e.cfg.Charter)
	return e.ok(err) && e.ok(t.Flush(nil)) && e.ok(checkpoint.Index(e.disk.State))
}

// load opens the whole state on the disk, and brings it up to the stored history and blocks.
func (r *Replica) load(now time.Time) {
	assert(r.running == nil, "one state at a time is loaded")
	x, err := openExecutor(now, r.env)
	if !r.ok(err) {
		return
	}
	s := r.assemble(now, x)
	s.answerer.marks[r.self], _ = binary.Uvarint(r.get(keyMark))
	s.follower.noticed = r.readNoticed()
	r.running, r.recovery.stage, r.recovery.questions.open = s, levelling, nil
	s.order.SetPace(minPace)

	// After a crash, as opposed to a power loss, the disk may show records that were never synced.
	// They are about to be counted, and served to peers.
	if s.stowed.clear() && r.ok(r.disk.Blocks.Sync()) && r.ok(r.disk.History.Sync()) {
		s.restoreHistory(now)
		s.restoreBlocks(now)
	}
	if r.err == nil {
		r.disk.Blocks.Note(s.order.Last())
	}
}

// restoreHistory plans the stored epochs again. Those that came from peers are in no stored block.
func (r *running) restoreHistory(now time.Time) {
	r.ok(r.disk.History.Read(r.order.Next()-1, func(epoch uint64, data []byte) bool {
		if certificate, ok := catchup.StoredCertificate(data); ok {
			r.hearCertified(catchup.Certified{Epoch: epoch, Certificate: certificate})
		}
		if !catchup.IsRecord(data) || epoch != r.order.Next() {
			return true
		}
		record, err := catchup.DecodeRecord(r.parser.Group, data)
		if r.ok(corrupt("a stored epoch", err)) {
			r.adopt(now, record)
		}
		return r.err == nil
	}))
}

func (r *running) restoreBlocks(now time.Time) {
	if r.err != nil {
		return
	}
	r.ok(r.disk.Blocks.Read(r.order.Oldest(), func(_ uint64, data []byte) bool {
		b, err := r.parser.decodeBlock(data)
		if r.ok(corrupt("a stored block", err)) {
			r.order.Restore(now, b)
			r.note(b)
			r.execute(now)
			r.stowed.tidy()
		}
		return r.err == nil
	}))
}
