package cut

import (
	"io"
	"slices"
	"time"

	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/identity/charter"
	"quorate/internal/past/plan"
)

// pace is the least time between two blocks of a signer. The cut takes a few rounds.
const pace = 25 * time.Millisecond

// Pending reports whether a signer in that era has yet to go through the cut.
//
// The first era of an old charter is always the old order, even on a disk that is empty or was founded by this
// program. Its peers' folders may be of any release, and all must end in one state.
func Pending(c *charter.Charter, e group.Era) bool {
	return e.Number == 0 && c.PlanVersion <= plan.Version
}

// Found writes the state with which an old charter's group begins, as the old releases did.
func Found(disk store.Disk, c *charter.Charter, coins plan.Coins, handover io.Reader) error {
	return group.Found(disk, func(state store.KV) error { return plan.Found(state, c, coins, handover) })
}

// Config says who a signer is. [Open] sets the Parser.
type Config struct {
	group.Config
	Filters *ids.Cache // nil keeps the id index's filters in memory only
	// Draft says that the disk is a copy of a folder on which an old release could still be started. That one
	// would not know of the signer's blocks, and sign their rounds again. So a draft signs none.
	Draft bool
	Word  string // the operator's: [NeverRestored], the name of a state that it believes (see second.go), both or neither
}

// Signer is one member's part in the cut. It is for use by one goroutine.
type Signer struct {
	*group.Member
	app             *application
	draft           bool
	incarnation     uint64
	doubt           doubt
	word            string
	suspect, spared bool      // see [Suspect]
	halted          order.Set // the peers whose last status said so
}

// Open continues from what disk holds, which may be nothing.
func Open(now time.Time, cfg Config, disk store.Disk) (*Signer, error) {
	cfg.Parser = NewParser(cfg.Charter)
	self, err := cfg.Self()
	if err != nil {
		return nil, err
	}
	doubt, err := readDoubt(disk.State)
	if err != nil {
		return nil, err
	}
	word, err := takeWord(disk.Facts, cfg.Word)
	if err != nil {
		return nil, err
	}
	app := &application{charter: cfg.Charter, self: self, filters: cfg.Filters, facts: disk.Facts}
	member, err := group.Open(now, cfg.Config, disk, app, new(group.Outbox))
	if err != nil {
		return nil, err
	}
	s := &Signer{Member: member, app: app, draft: cfg.Draft, incarnation: cfg.Incarnation, doubt: doubt, word: word}
	if base, suspect := suspectedAt(disk); suspect && s.goesBeyond(base) {
		s.spared = true
		s.TakeForOriginal()
	} else {
		s.suspect = suspect
	}
	s.tellTrouble()
	return s, nil
}

// Receive is [group.Member.Receive].
func (s *Signer) Receive(now time.Time, from int, m group.Message) {
	if status, ok := m.(group.PeerStatus); ok {
		if s.halted = s.halted.Without(from); status.Trouble == group.HasHalted {
			s.halted = s.halted.With(from)
		}
	}
	s.Member.Receive(now, from, m)
}

// Advance does all the work that the events so far allow. An error is final.
func (s *Signer) Advance(now time.Time) (group.Effects, error) {
	if era, ok := s.NextEra(); ok && s.lostIn(era) {
		s.ForgetDesertedEra()
	}
	s.Decide(now)
	s.tellTrouble()
	if state := s.State(); state != nil {
		s.second(state)
		if state.Due(now, s.wantsRound()) {
			c := &Content{Incarnation: s.incarnation}
			state.Propose(now, group.Proposal{Payload: c.Append(nil), Content: c})
		}
		state.Recover(now)
		if !s.draft && s.Plan() == nil && !s.awaitsWord() {
			s.Endorse()
		}
	}
	return s.Finish(now)
}

// wantsRound reports whether the signer should make a block. Past the cut it still joins the rounds that others
// begin, since they may need its blocks to get there.
func (s *Signer) wantsRound() bool {
	return !s.draft && (s.Plan() != nil || s.State().Rounds().Active()) && !s.awaitsUpgraded()
}

// awaitsUpgraded reports whether the top round lacks the blocks of a quorum of upgraded signers.
//
// The last old signers may have begun that round, with calls that they took after the group had lost its quorum. If
// each signer went on from those blocks and its own, only the old ones would commit. Their calls would then be judged by
// the old rules, which can pay a retry again, or a removed key. With a block of the cut committed beside them, they never are.
func (s *Signer) awaitsUpgraded() bool {
	rounds, upgraded := s.State().Rounds(), 0
	top := rounds.Frontier().Top
	if s.Plan() == nil || top != s.app.machine.firstCut {
		return false
	}
	for member := range s.app.charter.Size() {
		if rounds.Latest(member) >= top && (member == s.app.self || s.PeerStatus(member).Frontier.Next > 0) {
			upgraded++
		}
	}
	return upgraded < s.app.charter.Quorum() && rounds.Last() >= top
}

// Plan returns the old plan's state, or nil if the signer has none or is past the cut.
func (s *Signer) Plan() *plan.Treasury {
	if s.app.machine == nil {
		return nil
	}
	return s.app.machine.plan
}

// Step is what the caller must do to the folder after a turn.
type Step int

// The steps. For the last two the caller first closes the signer, and puts a draft in the old folder's place.
const (
	Wait   Step = iota
	Commit      // open the signer again
	Begin       // convert the folder with [Signer.Begin], and open a replica
)

// Step says what is due.
func (s *Signer) Step() Step {
	if era, ok := s.NextEra(); ok {
		if s.lostIn(era) {
			return Wait
		}
		return Begin
	}
	state := s.State()
	if s.holdsBack() || !s.draft || state == nil {
		return Wait
	}
	if s.Plan() == nil || state.Standing().Stage() >= group.Settling && s.level().Len() >= s.app.charter.Quorum() {
		return Commit
	}
	return Wait
}

// level returns the members that hold all that this signer does. The cut needs a quorum of those, so a signer that
// gave up its old folder with fewer might have no way on, and none back.
func (s *Signer) level() order.Set {
	members, own := order.Set(0).With(s.app.self), s.State().Rounds().Frontier().Level()
	for member := range s.app.charter.Size() {
		if status := s.PeerStatus(member); status.Integrity != group.NotIntact && status.Trouble != abstains && status.Frontier.Level() >= own {
			members = members.With(member)
		}
	}
	return members
}

// lostIn reports whether an era lacks epochs that this signer has planned. Only a quorum that was restored from
// older backups signs such an era. Following it would drop the one record of those epochs.
func (s *Signer) lostIn(era group.Era) bool { return s.goesBeyond(era.Base) }

func (s *Signer) goesBeyond(epoch uint64) bool {
	return s.app.machine != nil && s.app.machine.last > epoch
}

// Begin is [group.Begin] for the era that the signer has found certified.
func (s *Signer) Begin(disk store.Disk) error {
	era, ok := s.NextEra()
	invariant.Assert(ok, "an era begins only with its certificate")
	if s.spared { // each opening of the disk suspects it anew
		if err := Acquit(disk); err != nil {
			return err
		}
	}
	if s.forgotSigning(era) {
		if err := disk.Facts.Put(store.Changes{store.Copied: {}}); err != nil {
			return err
		}
	}
	return group.Begin(disk, era, s.app.mark)
}

// forgotSigning reports whether an era bears this member's signature, though its disk is from before that. The disk
// is then a backup, and its original may have gone on in the era. An old release's folder has no other sign of that.
func (s *Signer) forgotSigning(era group.Era) bool {
	signed := slices.ContainsFunc(era.Certificate.Statements, func(st receipt.Statement) bool { return st.Member == s.app.self })
	return signed && (s.draft || s.Plan() != nil)
}

// Convert returns what the signer's own disk decides, as the live plan's state. It is for reading the folder of a
// group that will never have a quorum again. Nothing reaches the disk, and the signer can then only be closed.
// The result is nil if the disk holds no whole state.
func (s *Signer) Convert() (*treasury.Treasury, error) {
	m := s.app.machine
	if m == nil {
		return nil, nil
	}
	if m.plan != nil {
		if err := m.cut(); err != nil {
			return nil, err
		}
	}
	return treasury.Open(m.pages, m.charter.Founding())
}
