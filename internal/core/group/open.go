package group

import (
	"errors"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/base/rate"
	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// The member's keys in the state. Their formats are covered by the data folder's version.
var (
	keyProgress  = []byte(checkpoint.FirstKey + "progress")
	keyDistances = []byte("\x00replica/distances")
	keyEnd       = []byte("\xff\xff")
)

// ErrFounded is returned by [Found] for a disk that a signer has already used.
var ErrFounded = errors.New("the data folder is already in use by this group")

// Used reports whether disk holds a history, or a part of one.
func Used(disk store.Disk) (bool, error) {
	status, _, statusErr := checkpoint.ReadStatus(disk.State)
	progress, progressErr := disk.State.Get(keyProgress)
	var err error
	used := status != checkpoint.Unindexed || progress != nil
	for _, log := range []store.Log{disk.Blocks, disk.History} {
		err = errors.Join(err, log.Read(0, func(uint64, []byte) bool { used = true; return false }))
	}
	return used, errors.Join(statusErr, progressErr, err)
}

// Found has write store the state with which a group begins. It is the only way to start a history: an empty disk never does.
func Found(disk store.Disk, write func(state store.KV) error) error {
	used, err := Used(disk)
	if err != nil {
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
	if err := write(disk.State); err != nil {
		return err
	}
	if err := disk.Facts.Put(store.Changes{factIntegrity: {byte(Intact)}}); err != nil {
		return err
	}
	batch.Reset()
	batch.Set(keyProgress, order.Genesis().Append(nil))
	if err := disk.State.Write(&batch); err != nil {
		return err
	}
	if err := checkpoint.Index(disk.State); err != nil {
		return err
	}
	return disk.State.Sync()
}

// Open continues from what disk holds, which may be nothing. The application may be opened before it returns.
func Open(now time.Time, cfg Config, disk store.Disk, app Application, out *Outbox) (*Member, error) {
	self, err := cfg.Self()
	if err != nil {
		return nil, err
	}
	size := cfg.Charter.Size()
	facts := &stagedFacts{disk: disk.Facts}
	disk.Facts = facts
	e := &env{Outbox: out, facts: facts, cfg: &cfg, self: self, peers: order.Everyone(size).Without(self), parser: cfg.Parser, disk: disk}
	m := &Member{env: e, app: app, fetches: make([]rate.Limiter, size)}
	e.backing = newBacking(e, &m.recovery)
	m.stateless = stateless{recovery: &m.recovery, transfer: &m.transfer, repairer: &m.repairer}
	m.ending = ending{env: e, endorsements: make([]*receipt.Statement, size)}
	m.prober = prober{env: e, recovery: &m.recovery, transfer: &m.transfer}
	catching := catchup.Config{
		Group: m.parser.Group, Verifier: m.parser.Verifier, ChunkSize: cfg.Limits.ChunkSize, CheckpointEpochs: cfg.Limits.CheckpointEpochs,
	}
	if m.parser.Era.Number > 0 {
		catching.First = m.parser.Era.firstProof()
	}
	m.transfer = newTransfer(e, catching, func() catchup.Certified { return m.mode().certified() })

	m.OK(e.reviewDamage())
	e.quarantine = e.readQuarantine()
	m.recovery = newRecovery(cfg.Charter, self, disk.Facts.Get(factIntegrity), cfg.Incarnation)
	m.recovery.copying = readCopying(disk.Facts.Get(store.Copied))
	m.repairer = repairer{
		env: e, recovery: &m.recovery, damaged: map[string]checkpoint.Harm{},
		mender: catchup.NewMender(catching, disk.State, cfg.Incarnation+1<<61),
	}
	m.archivist, out.recalls = newArchivist(e, catching), &m.archivist
	m.scrubber = readScrubber(m.get(keyScrub))

	m.resume(now)
	m.repair(now)
	if m.err != nil {
		return nil, m.err
	}
	return m, nil
}

// prepareState completes an interrupted installation or founding. It reports whether the disk then holds a whole state.
func (m *Member) prepareState() bool {
	status, _, err := checkpoint.ReadStatus(m.disk.State)
	switch {
	case !m.OK(err):
		return false
	case status == checkpoint.Installing:
		return m.OK(checkpoint.Resume(m.disk.State))
	case status != checkpoint.Unindexed:
		return status == checkpoint.Whole
	case m.get(keyProgress) == nil || m.err != nil:
		return false
	}
	if p, ok := m.app.(Preparer); ok {
		if whole, err := p.Prepare(m.disk.State); !m.OK(err) || !whole {
			return false
		}
	}
	return m.OK(checkpoint.Index(m.disk.State))
}

// openState opens the whole state on the disk, as of its checkpoint.
func (m *Member) openState(now time.Time) (*State, error) {
	pages, err := checkpoint.Open(m.disk.State)
	if err != nil {
		return nil, err
	}
	pages.Recalled, m.archivist.custody.surveyed, m.archivist.custody.surveyAt = &m.archivist.recalled, false, now
	progress, err := m.parser.readProgress(pages)
	if err != nil {
		return nil, err
	}
	o := order.New(m.parser.Group, m.self, m.cfg.Identity, progress)
	st, err := openStorage(now, m.env, pages, o)
	if err != nil {
		return nil, err
	}
	st.distances, _ = m.disk.State.Get(keyDistances) // it can do without them, and meets a failed disk in the next read
	o.RecallDistances(st.distances)
	st.absences = newAbsences(m.cfg.Charter.Size(), &m.cfg.Limits)
	s := m.assemble(now, o, st)
	if s.standing.base, s.standing.ended, err = Ended(pages); err != nil {
		return nil, err
	}
	if s.machine, err = m.app.Open(now, s, pages); err != nil {
		return nil, err
	}
	s.outcomes.Links()[0].Data.Figures = s.machine.Figures()
	return s, nil
}

func (p *Parser) readProgress(pages store.Reader) (order.Progress, error) {
	stored, err := pages.Get(keyProgress)
	if err != nil {
		return order.Progress{}, err
	}
	reader := codec.NewReader(stored)
	progress := p.Group.ReadProgress(reader)
	return progress, corrupt("the order's progress", reader.Close())
}

// load opens the state, and brings it up to the stored history and blocks.
func (m *Member) load(now time.Time) {
	invariant.Assert(m.state == nil, "one state at a time is loaded")
	s, err := m.openState(now)
	if m.OK(err); err != nil {
		return
	}
	m.state, m.recovery.stage, m.recovery.questions.open = s, Levelling, nil
	// After a crash, as opposed to a power loss, the disk may show records that were never synced.
	// They are about to be counted, and served to peers.
	if s.stowed.clear() && m.OK(m.disk.Blocks.Sync()) && m.OK(m.disk.History.Sync()) {
		s.restoreHistory(now)
		s.restoreBlocks(now)
	}
	if m.err == nil {
		m.disk.Blocks.Note(s.order.Last())
		m.backing.spared.last, s.durable = s.order.Last(), s.signed
		m.recovery.noteExtent(s.order)
	}
}

// restoreHistory applies the stored epochs again. Those that came from peers are in no stored block. It stores checkpoints
// as it goes, since a backup can have more of them than fit in memory.
func (s *State) restoreHistory(now time.Time) {
	s.OK(s.disk.History.Read(s.order.Next()-1, func(epoch uint64, data []byte) bool {
		if certificate, ok := catchup.StoredCertificate(data); ok {
			s.attester.hearCertified(catchup.Certified{Epoch: epoch, Certificate: certificate})
			s.storage.commit(now, s.outcomes, s.machine.Mark())
			s.storage.awaitWrite()
		}
		if !catchup.IsRecord(data) || epoch != s.order.Next() {
			return s.err == nil
		}
		record, err := catchup.DecodeRecord(s.parser.Group, data)
		if s.OK(corrupt("a stored epoch", err)) {
			s.adopt(now, record)
		}
		return s.err == nil
	}))
}

func (s *State) restoreBlocks(now time.Time) {
	if s.err != nil {
		return
	}
	s.OK(s.disk.Blocks.Read(s.order.Oldest(), func(_ uint64, data []byte) bool {
		b, err := s.parser.decodeUnless(data, s.order.Settled)
		if s.OK(corrupt("a stored block", err)) {
			s.order.Restore(now, b)
			s.noteSigned(b)
			s.note(b)
			s.Execute(now)
			s.storage.awaitWrite()
			s.stowed.tidy()
		}
		return s.err == nil
	}))
}
