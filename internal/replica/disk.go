package replica

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"time"

	"quorate/internal/bitcoin"
	"quorate/internal/catchup"
	"quorate/internal/charter"
	"quorate/internal/codec"
	"quorate/internal/cosign"
	"quorate/internal/order"
	"quorate/internal/store"
	"quorate/internal/treasury"
)

// The replica's keys in the state. Their formats are covered by the data folder's version.
var (
	keyOwner    = []byte("\x00replica/owner")    // the charter's fingerprint and the member's number
	keyWitness  = []byte("\x00replica/witness")  // absent from an emptied disk until it has recovered
	keyMark     = []byte("\x00replica/mark")     // the signer's own Content.Mark
	keyTransfer = []byte("\x00replica/transfer") // present while a snapshot is incomplete
	keyProgress = []byte(catchup.FirstKey + "progress")
	keyEnd      = []byte("\xff\xff")
)

// pinnedHistory is how much more history is kept while a peer takes a snapshot. The snapshot is of no
// use unless the peer can then replay what was ordered during the download.
const pinnedHistory = 2 << 30

// ErrFounded is returned by [Found] for a disk that a signer has already used.
var ErrFounded = errors.New("the data folder is already in use by this group")

// storage tracks how far the disk trails memory. The log of blocks is what makes an epoch durable;
// the state follows at leisure, and is brought up to date from that log at a restart.
type storage struct {
	record    []byte // scratch
	batch     store.Batch
	flushed   uint64 // the state in the store is that before this epoch
	synced    uint64 // and the last checkpoint began at this one
	flushedAt time.Time
	syncedAt  time.Time
	adopted   bool // epochs came from peers since the last sync, so the log of blocks lacks them
}

func member(cfg Config) (int, error) {
	self, ok := cfg.Charter.Member(cfg.Identity.Public().(ed25519.PublicKey))
	if !ok {
		return 0, errors.New("these keys belong to no member of the charter")
	}
	return self, nil
}

// Found writes the state with which a group begins, importing the charter's opening coins, which
// may be nil if there are none. It is the only way to start a history: an empty disk never does.
func Found(disk store.Disk, c *charter.Charter, coins func(each func([]bitcoin.Coin) error) error) error {
	for _, key := range [][]byte{keyProgress, keyTransfer} {
		if value, err := disk.State.Get(key); err != nil {
			return err
		} else if value != nil {
			return ErrFounded
		}
	}
	var batch store.Batch
	batch.DeleteRange([]byte{0}, keyEnd) // what an interrupted import left
	if err := disk.State.Write(&batch); err != nil {
		return err
	}
	if err := treasury.Found(disk.State, c, coins); err != nil {
		return err
	}
	fingerprint := c.Fingerprint()
	batch.Reset()
	batch.Set(keyOwner, fingerprint[:])
	batch.Set(keyWitness, []byte{1})
	batch.Set(keyProgress, order.Genesis().Append(nil))
	if err := disk.State.Write(&batch); err != nil {
		return err
	}
	return disk.State.Sync()
}

func (r *Replica) get(key []byte) []byte {
	value, err := r.disk.State.Get(key)
	r.ok(err)
	return value
}

func (r *Replica) owner() []byte { return codec.AppendInt(bytes.Clone(r.parser.Group.ID[:]), r.self) }

// open claims the disk for this signer, and continues from whatever it holds.
func (r *Replica) open(now time.Time) {
	if owner := r.get(keyOwner); !bytes.HasPrefix(r.owner(), owner) {
		r.ok(errors.New("the data folder belongs to another member, or to a group with another charter"))
	} else if len(owner) < len(r.owner()) && r.err == nil {
		var batch store.Batch
		batch.Set(keyOwner, r.owner())
		r.ok(r.disk.State.Write(&batch))
	}
	r.witness = r.get(keyWitness) != nil
	if transfer := r.get(keyTransfer); transfer != nil {
		r.resumeTransfer(now, transfer)
	} else {
		r.load(now)
	}
}

// load opens the replicated state, if there is one, and brings it up to the stored blocks.
func (r *Replica) load(now time.Time) {
	stored := r.get(keyProgress)
	if stored == nil || r.err != nil {
		return
	}
	reader := codec.NewReader(stored)
	progress := r.parser.Group.ReadProgress(reader)
	t, err := treasury.Open(r.disk.State, r.cfg.Charter)
	if !r.ok(errors.Join(err, corrupt("the order's progress", reader.Close()))) {
		return
	}
	c := r.cfg.Charter
	roster := cosign.NewRoster(c.Size())
	r.state = &state{
		order: order.New(r.parser.Group, r.self, r.cfg.Identity, progress), treasury: t,
		tally: cosign.NewTally(c.Size(), c.Quorum(), c.Liars()), roster: roster,
		cosigner: cosign.New(cosign.Config{
			Self: r.self, Size: c.Size(), Threshold: c.Threshold, Liars: c.Liars(), Workers: r.cfg.Workers,
		}, roster),
		marks:   make([]uint64, c.Size()),
		storage: storage{flushed: progress.Next, flushedAt: now, syncedAt: now},
		meter:   meter{movedAt: now, countedAt: now},
	}
	r.marks[r.self], _ = binary.Uvarint(r.get(keyMark))
	r.order.SetPace(minPace)
	// After a crash, as opposed to a power loss, the disk may show records that were never synced.
	// They are about to be counted, and served to peers.
	if !r.ok(r.disk.Blocks.Sync()) {
		return
	}
	r.ok(r.disk.Blocks.Read(r.order.Oldest(), func(_ uint64, record []byte) bool {
		b, err := r.parser.decodeBlock(record)
		if r.ok(corrupt("a stored block", err)) {
			r.order.Restore(now, b)
			r.note(b)
			r.execute(now)
		}
		return r.err == nil
	}))
}

// storeAccepted appends the newly accepted blocks to the log. The signer's next block syncs them.
func (r *Replica) storeAccepted() {
	for _, b := range r.order.Accepted() {
		if r.ok(r.disk.Blocks.Append(b.Round, b.Bytes)) {
			r.note(b)
		}
	}
}

// flush writes the state as it stands between two epochs.
func (r *Replica) flush(now time.Time) bool {
	r.flushed, r.flushedAt = r.order.Next(), now
	r.batch.Reset()
	r.batch.Set(keyProgress, r.order.Progress().Append(nil))
	r.batch.Set(keyMark, binary.AppendUvarint(nil, r.marks[r.self]))
	return r.err == nil && r.ok(r.treasury.Flush(&r.batch))
}

// Checkpoint makes a flushed state durable, and only then drops the blocks that led to it.
type Checkpoint struct {
	disk         store.Disk
	oldest       uint64 // the round of the oldest block that the state needs
	historyBytes int64
}

// Run does the disk work. It may run in any goroutine.
func (c *Checkpoint) Run() error {
	// History goes first, so that a power loss seldom leaves a gap in it. A gap costs only time: a
	// peer that needs those epochs gets them elsewhere, or takes a snapshot.
	if err := c.disk.History.Sync(); err != nil {
		return err
	}
	if err := c.disk.State.Sync(); err != nil {
		return err
	}
	return errors.Join(c.disk.Blocks.Prune(c.oldest), c.disk.History.Trim(c.historyBytes))
}

// Checkpointed takes the result of [Checkpoint.Run].
func (r *Replica) Checkpointed(err error) {
	r.checkpointing = false
	r.ok(err)
}

func (r *Replica) newCheckpoint(now time.Time) *Checkpoint {
	r.synced, r.syncedAt = r.order.Next(), now
	r.flush(now)
	c := &Checkpoint{disk: r.disk, oldest: r.order.Oldest(), historyBytes: r.cfg.Limits.HistoryBytes}
	if r.server.Pinning() {
		c.historyBytes += pinnedHistory
	}
	return c
}

// checkpoint makes the present state durable before it returns.
func (r *Replica) checkpoint(now time.Time) bool {
	c := r.newCheckpoint(now)
	r.adopted = false
	return r.err == nil && r.ok(c.Run())
}

// tidy flushes and checkpoints when that is due.
func (r *Replica) tidy(now time.Time) {
	next := r.order.Next()
	if next != r.synced && !r.checkpointing && r.reached(now, r.syncedAt.Add(r.cfg.Limits.SyncEvery)) {
		r.out.Checkpoint, r.checkpointing = r.newCheckpoint(now), true
	}
	if next != r.flushed && r.reached(now, r.flushedAt.Add(r.cfg.Limits.FlushEvery)) {
		r.flush(now)
	}
}

// pin freezes the present state for the peers that asked for it.
func (r *Replica) pin(now time.Time) {
	r.ok(r.server.Pin(now, r.order.Next(), func() (store.Snapshot, error) {
		if !r.flush(now) {
			return nil, r.err
		}
		return r.disk.State.Snapshot(), nil
	}))
}
