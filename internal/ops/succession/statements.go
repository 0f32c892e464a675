package succession

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
)

// Statements is the signed checks of one successor's handover.
//
// Every decision of the old group is on a quorum's disks. So among more members than a quorum leaves out, one has each
// decision in its folder, and with those ended the rest are no quorum. But that one may lie, so it takes as many more
// as may: see [Originals]. Each must have its original folder, since a copy may be from before any decision.
//
// A salvage [charter.InDoubt] doesn't count on having every decision. It needs no originals to spare for the liars, or may
// instead have checks from as many members as can spend, with whatever folders those have.
type Statements struct {
	// Stuck has [Statements.CheckCurrent] pass over unconfirmed transactions. It is for a move, and never for a resume.
	Stuck bool
	// Final says that the successor [IsFinal], so as few checks are enough as in a salvage in doubt. It too is only for a move:
	// to hold coins back would no longer get anyone a better handover.
	Final bool

	successor *charter.Charter
	old       *charter.Committee // the latest that is known; nil without the old group's charter
	all       []Statement        // that count
	former    int                // how many don't, since former members signed them

	folders, fewFolders, spenders int // how many are enough; known from the first statement on
}

// ErrUnconfirmed means that a stopped group has transactions that are on their way.
var ErrUnconfirmed = errors.New("unconfirmed")

// Originals returns how many of a group's original folders must be checked, for an honest one to have each decision.
func Originals(c *charter.Charter) int { return c.Absentees() + c.WeakQuorum() }

// NewStatements returns none, for a salvaged group's successor. old is the salvaged group's committee, as far as the
// reader's files tell. It may be nil if that group's members never changed.
func NewStatements(successor *charter.Charter, old *charter.Committee) *Statements {
	return &Statements{successor: successor, old: old}
}

// Add takes a file, or says why it doesn't count.
func (ss *Statements) Add(file []byte) error {
	s, witness, err := readStatement(file)
	switch c := ss.successor; {
	case err != nil:
		return err
	case bitcoin.FormatAddress(c.Network, bitcoin.P2WSH(witness)) != c.Predecessor.Address:
		return errors.New("it is another group's")
	case s.Digest != c.Predecessor.Digest:
		return errors.New("it is of another handover")
	case s.identity != nil:
		if err := ss.seat(&s); err != nil {
			return err
		}
	}
	threshold, keys, _ := bitcoin.ParseMultisig(witness)
	old := charter.Charter{Threshold: threshold, Members: make([]charter.Member, len(keys))}
	ss.folders, ss.fewFolders, ss.spenders = Originals(&old), max(old.Absentees()+1, 1), max(threshold, old.Absentees()+1)
	read := len(ss.all) + 1
	ss.all = slices.DeleteFunc(append(ss.all, s), ss.byFormerMember)
	ss.former += read - len(ss.all)
	return nil
}

// Committee returns the salvaged group's last, as far as the reader's files and the checks tell. It may be nil.
func (ss *Statements) Committee() *charter.Committee { return ss.old }

// HasOriginalOf reports whether a member has signed one for its original folder, and that has the handover's rules.
func (ss *Statements) HasOriginalOf(own *keys.Signer) bool {
	return slices.ContainsFunc(ss.all, func(s Statement) bool { return s.Original && !s.Outdated && s.isBy(own) })
}

// CheckNewer fails unless so many members have checked the handover with original folders from after an epoch that one of them is
// honest. A folder of that epoch may then pass over a difference in the rules: the group went on to those of the handover.
func (ss *Statements) CheckNewer(epoch uint64, old *charter.Charter) error {
	newer := map[bitcoin.PublicKey]bool{}
	for _, s := range ss.all {
		if s.Original && s.Epoch > epoch {
			newer[s.key] = true
		}
	}
	if len(newer) < old.WeakQuorum() {
		return fmt.Errorf("it takes the checks of %d original folders from after epoch %d to show that this one is older, and there are %d", old.WeakQuorum(), epoch, len(newer))
	}
	return nil
}

// Enough fails unless enough members have signed.
func (ss *Statements) Enough() error {
	if len(ss.all) == 0 {
		return errors.New("no old operator's signed check of this handover was found" + ss.formerNote())
	}
	return ss.enough(ss.all)
}

func (ss *Statements) enough(some []Statement) error {
	members, withFolder := map[bitcoin.PublicKey]bool{}, map[bitcoin.PublicKey]bool{}
	for _, s := range some {
		if members[s.key] = true; s.Original {
			withFolder[s.key] = true
		}
	}
	folders, otherwise := ss.folders, "; if fewer originals are left, salvage again with --few-folders, and found the successor from that handover, "+
		"with keys that no group has used. If this successor has funds already, keep it paused, stop it, and salvage it in turn with --few-folders"
	fewer := ss.Final || ss.successor.Predecessor.Salvage == charter.InDoubt
	if fewer {
		folders, otherwise = ss.fewFolders, fmt.Sprintf(", or %d in all", ss.spenders)
	}
	if len(withFolder) >= folders || fewer && len(members) >= ss.spenders {
		return nil
	}
	return fmt.Errorf("%d old operators have signed a check of this handover, %d of them with an original data folder, and it takes %d such%s%s",
		len(members), len(withFolder), folders, otherwise, ss.formerNote())
}

// Cover widens e to all the addresses that any check knew of.
func (ss *Statements) Cover(e *ledger.Extent) {
	for _, s := range ss.all {
		for n, t := range s.Treasuries {
			e.Cover(uint32(n), t.Addresses)
		}
	}
}

// CheckCurrent fails unless enough checks have seen every payment of the predecessor. Since then its coins may only
// have gone to the successor. It calls progress with the number of transactions read so far.
func (ss *Statements) CheckCurrent(ctx context.Context, old OldLedger, progress func(read int64)) (Current, error) {
	c, now := ss.successor, Current{of: ss, old: old}
	var err error
	now.script, err = bitcoin.ParseAddress(c.Network, c.Predecessor.Address)
	if err = errors.Join(err, ss.Enough()); err != nil {
		return now, err
	}
	if now.books, err = ReadBooks(ctx, old, now.script); err != nil { // first, so that no coin is spent unseen meanwhile
		return now, err
	}
	totals, err := old.Totals(ctx, now.script)
	switch {
	case err != nil:
		return now, err
	case totals.Head == 0 && slices.ContainsFunc(ss.all, func(s Statement) bool { return s.OnLedger }):
		return now, fmt.Errorf("the ledger has no history of the predecessor, %s; list that treasury in the directory", c.Predecessor.Address)
	case totals.Mempool > 0 && !ss.Stuck:
		return now, fmt.Errorf("the predecessor has %d %w transactions; wait for those", totals.Mempool, ErrUnconfirmed)
	case totals.Head == 0:
		now.checks = ss.all
		return now, nil
	}
	var last bitcoin.TxID
	if now.checks, last, err = ss.current(ctx, old, now.script, totals.Head, progress); err != nil || ss.enough(now.checks) == nil {
		return now, err
	} else if last == (bitcoin.TxID{}) {
		return now, errors.New("the ledger lacks transactions that the checks have seen; check the directory's ledger, and that node's data")
	}
	return now, fmt.Errorf("too few checks have seen the predecessor's transaction %v; have the old operators check again, with --successor", last)
}

// current returns the statements after whose last transaction nobody but the successor was paid, and the latest
// transaction that outdates any other.
func (ss *Statements) current(ctx context.Context, old ledger.History, script []byte, head uint64, progress func(int64)) (current []Statement, outdating bitcoin.TxID, err error) {
	homes, read := map[string]bool{}, int64(0)
	for _, home := range Homes(ss.successor, ss.successor.Predecessor.Treasuries) {
		homes[home] = true
	}
	reach := func(id bitcoin.TxID) {
		for _, s := range ss.all {
			if s.Last == id {
				current = append(current, s)
			}
		}
	}
	reach(bitcoin.TxID{})
	err = ledger.OwnTransactions(ctx, old, script, 0, head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err != nil {
			return err
		}
		paysAnother := func(out bitcoin.Output) bool {
			return !homes[string(out.Script)] && (t.Treasury > 0 || !out.Pays(script))
		}
		if tag.KindOf(tx) == tag.Payment || tx.Outputs[0].Pays(script) || slices.ContainsFunc(tx.Outputs, paysAnother) { // a request may name a home too
			before := len(current)
			if current = slices.DeleteFunc(current, func(s Statement) bool { return s.After == 0 || t.Position > s.After }); len(current) < before {
				outdating = tx.TxID
			}
		}
		reach(tx.TxID)
		read++
		progress(read)
		return nil
	})
	return current, outdating, err
}
