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
	"quorate/internal/core/cosign"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// The replica's keys in the state. Their formats are covered by the data folder's version.
var (
	keyOwner    = []byte("\x00replica/owner")   // the charter's fingerprint and the member's number
	keyWitness  = []byte("\x00replica/witness") // a Witness; absent for NoWitness. While there are gaps, their bounds follow.
	keyMark     = []byte("\x00replica/mark")    // the signer's own Content.Mark
	keyNoticed  = []byte("\x00replica/noticed") // the ledger's point at its last Notice
	keyProgress = []byte(checkpoint.FirstKey + "progress")
	keyEnd      = []byte("\xff\xff")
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

// FoundFrom is [Found] for a charter that may name a predecessor, with that group's handover file.
func FoundFrom(disk store.Disk, c *charter.Charter, coins treasury.Coins, handover io.Reader) error {
	status, _, statusErr := checkpoint.ReadStatus(disk.State)
	progress, progressErr := disk.State.Get(keyProgress)
	transfer, err := disk.State.Get(keyTransfer)
	if err := errors.Join(treasury.CheckCharter(c), statusErr, progressErr, err); err != nil {
		return err
	}
	if status != checkpoint.Unindexed || progress != nil || transfer != nil {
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
	batch.Set(keyWitness, []byte{byte(Intact)})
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
	r := &Replica{
		outbox: new(outbox), cfg: &cfg, self: self, peers: order.Everyone(size).Without(self),
		parser: NewParser(cfg.Charter), disk: disk, fetches: make([]rate.Limiter, size), lookout: lookout{trouble: unready},
		leisure: MinLeisure,
	}
	catching := catchup.Config{
		Group: r.parser.Group, Verifier: r.parser.verifier, ChunkSize: cfg.Limits.ChunkSize, CheckpointEpochs: cfg.Limits.CheckpointEpochs,
	}
	r.server, r.transfer = catchup.NewServer(catching, disk, r.certified), newTransfer(catching, disk.State, cfg.Life)
	if r.ok(reviewGaps(disk.State)) {
		r.ok(reviewSalvage(disk.State, r.parser))
	}
	r.claimDisk()
	r.recovery = newRecovery(cfg.Charter, self, r.get(keyWitness), cfg.Life)
	r.repairer = repairer{
		outbox: r.outbox, disk: disk.State, log: cfg.Log, damaged: map[string]checkpoint.Harm{},
		mender: catchup.NewMender(catching, disk.State, cfg.Life+1<<61),
	}
	r.scrubber, r.lastPoll = readScrubber(r.get(keyScrub)), Poll(cfg.Life)
	r.resume(now)
	r.repair(now)
	if r.err != nil {
		return nil, r.err
	}
	return r, nil
}

func (r *Replica) get(key []byte) []byte {
	value, err := r.disk.State.Get(key)
	r.ok(err)
	return value
}

func (r *Replica) set(key, value []byte) bool {
	var batch store.Batch
	batch.Set(key, value)
	return r.err == nil && r.ok(r.disk.State.Write(&batch))
}

func (r *Replica) claimDisk() {
	owner, own := r.get(keyOwner), codec.AppendInt(bytes.Clone(r.parser.Group.ID[:]), r.self)
	if !bytes.HasPrefix(own, owner) {
		r.ok(errors.New("the data folder belongs to another member, or to a group with another charter"))
	} else if len(owner) < len(own) {
		r.set(keyOwner, own)
	}
}

// prepareState completes an interrupted installation, or migrates a folder of format 1. It reports
// whether the disk then holds a whole state.
func (r *Replica) prepareState() bool {
	status, _, err := checkpoint.ReadStatus(r.disk.State)
	switch {
	case !r.ok(err):
		return false
	case status == checkpoint.Installing:
		return r.ok(checkpoint.Resume(r.disk.State))
	case status != checkpoint.Unindexed:
		return status == checkpoint.Whole
	case r.get(keyProgress) == nil || r.get(keyTransfer) != nil || r.err != nil:
		return false
	}
	// The flush rewrites the pages whose format has changed, so that all signers index the same bytes.
	t, err := treasury.Open(r.disk.State, r.cfg.Charter)
	return r.ok(err) && r.ok(t.Flush(nil)) && r.ok(checkpoint.Index(r.disk.State))
}

// load opens the whole state on the disk, and brings it up to the stored history and blocks.
func (r *Replica) load(now time.Time) {
	c := r.cfg.Charter
	x, err := openExecutor(now, r.outbox, r.cfg, r.parser, r.self, r.disk)
	if !r.ok(err) {
		return
	}
	s := &state{executor: x, roster: cosign.NewRoster(c.Size()), intake: newIntake(c.Size()), meter: meter{movedAt: now, countedAt: now}}
	s.cosigner = cosign.New(cosign.Config{
		Self: r.self, Size: c.Size(), Threshold: c.Threshold, Liars: c.Liars(), Workers: r.cfg.Workers, Owner: x.treasury.Payer,
	}, s.roster)
	s.confirmations = newConfirmations(r.outbox, r.parser.verifier, x.treasury)
	s.follower = &follower{outbox: r.outbox, treasury: x.treasury, cosigner: s.cosigner, confirmations: s.confirmations}
	s.answerer = &answerer{executor: x, quorum: c.Quorum(), marks: make([]uint64, c.Size()), sureIn: make([]uint64, c.Size())}
	s.index = &readIndex{answerer: s.answerer, self: r.self, follower: s.follower, intake: s.intake, last: &r.lastPoll}
	s.waiters = &waiters{executor: x, confirmations: s.confirmations}
	s.answerer.marks[r.self], _ = binary.Uvarint(r.get(keyMark))
	if stored := r.get(keyNoticed); len(stored) == 40 {
		s.follower.noticed = ledger.Point{Position: binary.BigEndian.Uint64(stored), Hash: [32]byte(stored[8:])}
	}
	r.state, r.recovery.stage, r.recovery.questions.open = s, levelling, nil
	r.order.SetPace(minPace)

	// After a crash, as opposed to a power loss, the disk may show records that were never synced.
	// They are about to be counted, and served to peers.
	if r.emptyCellar() && r.ok(r.disk.Blocks.Sync()) && r.ok(r.disk.History.Sync()) {
		r.restoreHistory(now)
		r.restoreBlocks(now)
	}
	if r.err == nil {
		r.disk.Blocks.Note(r.order.Last())
	}
}

// restoreHistory plans the stored epochs again. Those that came from peers are in no stored block.
func (r *Replica) restoreHistory(now time.Time) {
	r.ok(r.disk.History.Read(r.order.Next()-1, func(epoch uint64, data []byte) bool {
		if certificate, ok := catchup.StoredCertificate(data); ok {
			r.hearAll(&certificate)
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

func (r *Replica) restoreBlocks(now time.Time) {
	if r.err != nil {
		return
	}
	r.ok(r.disk.Blocks.Read(r.order.Oldest(), func(_ uint64, data []byte) bool {
		b, err := r.parser.decodeBlock(data)
		if r.ok(corrupt("a stored block", err)) {
			r.order.Restore(now, b)
			r.note(b)
			r.execute(now)
			r.tidyCellar()
		}
		return r.err == nil
	}))
}
