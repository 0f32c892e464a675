package salvage

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/outfile"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession"
)

// An *uncleared* deposit is one that no back end may be told to credit. Each coin's own record decides, where there is one:
//
//  1. One that the ledger shows to have gone back is uncleared.
//  2. One that the signer's folder shows to have been credited is not.
//  3. One that the folder shows to have been frozen is uncleared, and so is one that may have gone back, by the ledger.
//  4. Any other, such as one that came while the group was dead, is uncleared if its treasury would have frozen it: it screens
//     deposits, or it once began so and the coin may be a predecessor's move.
//
// Such a coin can't stay behind, since old coins keep the successor from resuming. apart.go says how it moves.

// Screening is what one signer knows of that. The zero value is for a group that screens nothing.
type Screening struct {
	screens   []bool                    // by treasury; any later one is taken to be like the first
	byFolder  []bool                    // the same, by the folder alone
	began     []bool                    // whether it began with the setting
	cleared   map[bitcoin.Outpoint]bool // has the coins with a record
	uncleared []unclearedCoin
	apart     map[bitcoin.Outpoint]bool
	doubtable map[bitcoin.Outpoint]bool // further treasuries' cleared deposits, which another folder may take for uncleared

	heirUnscreened map[uint32]bool // the treasuries whose heirs began with a policy that doesn't screen
	heirsUnknown   bool            // any further treasury's may have, for all that the signer can show
}

type unclearedCoin struct {
	Coin
	from ledger.Origin
}

// Heirs is the groups from an old one's own successor to the one that a move goes to. An earlier move may have gone to any of them,
// and what was uncleared then may have gone back since. So it must be uncleared in this move's lists too.
type Heirs []*charter.Charter

// FindHeirs takes the charters from listed, which returns nil for an address that it lacks.
func FindHeirs(old, last *charter.Charter, listed func(address string) *charter.Charter) (Heirs, error) {
	heirs := Heirs{last}
	for between, err := range succession.Forebears(last, listed) {
		if heirs[0].Predecessor.Address == old.Address() {
			break
		} else if err != nil {
			return nil, err
		}
		heirs = slices.Insert(heirs, 0, between)
	}
	return heirs, nil
}

// WithLater adds the listed groups after the last, if any of those screens. An earlier move may have gone there too.
func (h Heirs) WithLater(listed []*charter.Charter) Heirs {
	all := slices.Clone(h)
	for i := len(h) - 1; i < len(all); i++ {
		for _, c := range listed {
			if c.Predecessor.Address == all[i].Address() && !slices.Contains(all, c) {
				all = append(all, c)
			}
		}
	}
	if !all[len(h):].screen() {
		return h
	}
	return all
}

func (h Heirs) screen() bool {
	return slices.ContainsFunc(h, func(c *charter.Charter) bool { return c.Policy.ScreenDeposits })
}

// ReadScreening reads a signer's folder, for a move to one of some [Heirs]. Go on with [Screening.ReadLedger].
func ReadScreening(disk treasury.Remains, heirs ...*charter.Charter) (Screening, error) {
	s := Screening{cleared: map[bitcoin.Outpoint]bool{}, heirUnscreened: map[uint32]bool{}, heirsUnknown: heirs[0].Predecessor.Salvage != ""}
	for n := range disk.KnownTreasuries() {
		screens, heirUnscreened, err := disk.Screens(n, heirs[0])
		began, unread := disk.BeganScreening(n)
		frozen := disk.EachScreenedOf(n, func(d treasury.Screened) { s.cleared[d.Outpoint] = false })
		credited := disk.EachDepositOf(n, func(d treasury.Deposit) { s.cleared[d.Outpoint] = true }) // the released ones too
		if err := cmp.Or(err, unread, frozen, credited); err != nil {
			return s, err
		}
		s.heirUnscreened[n] = heirUnscreened
		s.byFolder, s.began = append(s.byFolder, screens), append(s.began, began)
		s.screens = append(s.screens, screens || Heirs(heirs).screen()) // the folder may have missed any treasury's vote
	}
	return s, nil
}

// UnknownScreening is [ReadScreening] for a signer that has lost its folder.
func UnknownScreening(old *charter.Charter, heirs ...*charter.Charter) Screening {
	return Screening{screens: []bool{old.Policy.ScreenDeposits || Heirs(heirs).screen()}, cleared: map[bitcoin.Outpoint]bool{}, heirsUnknown: true}
}

// TrustFolder is for a folder whose further treasuries have the very policies of a handover that is not in doubt. One that
// doesn't screen there doesn't at the successor, so nothing would ever release its deposits.
func (s *Screening) TrustFolder() {
	s.heirsUnknown = false
	for n := 1; n < len(s.byFolder); n++ {
		s.screens[n] = s.byFolder[n]
		if !s.byFolder[n] { // it may have frozen a coin all the same, if it began with the setting
			s.heirUnscreened[uint32(n)] = true
		}
	}
}

// doubtsHeir reports whether a treasury's uncleared coins should go to treasury 0 instead. Not so if the folder knows of no
// screening there: an original would call those coins cleared, and list them to credit though treasury 0 had sent one back.
func (s *Screening) doubtsHeir(n uint32) bool {
	if s.heirUnscreened[n] || !s.heirsUnknown || n == 0 {
		return s.heirUnscreened[n]
	}
	return int(n) >= len(s.byFolder) || s.byFolder[n] || s.began[n]
}

// ScreenAll takes an operator's word that some treasury screened deposits.
func (s *Screening) ScreenAll() { s.screens, s.byFolder = []bool{true}, nil }

// Any reports whether some treasury screens deposits.
func (s *Screening) Any() bool { return slices.Contains(s.screens, true) }

func (s *Screening) screensIn(n uint32) bool {
	if int(n) >= len(s.screens) {
		return len(s.screens) > 0 && s.screens[0]
	}
	return s.screens[n]
}

func (s *Screening) isUncleared(c Coin, d *ledger.Deposit) bool {
	if cleared, recorded := s.cleared[c.Outpoint]; recorded {
		return !cleared
	}
	if s.screensIn(c.Treasury) {
		return d.Origin() != ledger.Itself
	}
	return ledger.MayBeMove(d.From, d.Hops) && int(c.Treasury) < len(s.began) && s.began[c.Treasury]
}

// ReadLedger finds the uncleared deposits. It must follow the reading of the coins that it is to cover.
func (s *Screening) ReadLedger(ctx context.Context, record ledger.History, l ledger.Ledger, c *charter.Charter) error {
	if err := s.readReturns(ctx, record, c.Wallet().Script()); err != nil {
		return err
	}
	s.uncleared, s.apart, s.doubtable = nil, map[bitcoin.Outpoint]bool{}, map[bitcoin.Outpoint]bool{}
	return eachTrueDeposit(ctx, l, c, func(coin Coin, d *ledger.Deposit) {
		if s.isUncleared(coin, d) {
			s.uncleared, s.apart[coin.Outpoint] = append(s.uncleared, unclearedCoin{coin, d.Origin()}), true
		} else if coin.Treasury > 0 && d.Origin() != ledger.Itself {
			s.doubtable[coin.Outpoint] = true
		}
	})
}

// readReturns notes the coins that have gone back, or may have.
func (s *Screening) readReturns(ctx context.Context, record ledger.History, script []byte) error {
	totals, err := record.Totals(ctx, script)
	if err != nil || totals.Head == 0 {
		return err
	}
	return ledger.OwnTransactions(ctx, record, script, 0, totals.Head, func(t ledger.Transaction) error {
		tx, err := bitcoin.ParseTx(t.Raw)
		if err != nil {
			return err
		}
		kind, coin := tag.KindOf(tx), tx.Inputs[0].Outpoint
		if kind == tag.Return || kind == tag.SweepOrReturn && !s.cleared[coin] {
			s.cleared[coin] = false
		}
		return nil
	})
}

// Uncleared returns how many such deposits [Screening.ReadLedger] has found.
func (s *Screening) Uncleared() int { return len(s.uncleared) }

var frozenColumns = []string{"status", "moved_to", "treasury", "address_index", "screened_amount", "coin", "origin"}

// FrozenFile is the kind of file that [Move.WriteFrozen] writes.
var FrozenFile = outfile.CSV("a salvage's list of frozen deposits", frozenColumns)

// MayFreeze reports whether the successor may freeze something that the move brings. No folder shows a later group's policies.
func (m *Move) MayFreeze(s *Screening) bool { return s.Any() || m.passesOver }

// WriteFrozen says what each coin is that the move brings to a treasury that may screen deposits, and lists the uncleared deposits
// that it doesn't move. It returns how many are uncleared.
func (m *Move) WriteFrozen(to io.Writer, s *Screening) (int, error) {
	out, movedTo := bufio.NewWriter(to), map[bitcoin.Outpoint]string{}
	fmt.Fprintln(out, strings.Join(frozenColumns, ","))
	for _, t := range m.templates() {
		coin := bitcoin.Outpoint{TxID: t.ID()}.Text()
		for _, in := range t.Inputs {
			movedTo[in.Outpoint] = coin
		}
		uncleared := slices.ContainsFunc(t.Inputs, func(in bitcoin.Coin) bool { return s.apart[in.Outpoint] })
		if !uncleared && (s.screensIn(t.Treasury) || m.passesOver || m.routes[t.Inputs[0].Outpoint] == apartToFirst) {
			fmt.Fprintf(out, "cleared,%s,%d,,%d,,\n", coin, t.Treasury, t.Outputs[0].Amount)
		}
	}
	for _, c := range s.uncleared {
		fmt.Fprintf(out, "uncleared,%s,%d,%d,%d,%s,%v\n", movedTo[c.Outpoint], c.Treasury, c.place().Child(), c.Amount, c.Text(), c.from)
	}
	return len(s.uncleared), out.Flush()
}
