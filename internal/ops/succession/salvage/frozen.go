package salvage

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/outfile"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// In a treasury that screens deposits, one is *uncleared* unless the signer's folder shows that it was credited. That takes in
// those that came while the group was dead. Such a coin can't stay behind, since old coins keep the successor from resuming.
// So it moves in a transaction of its own, and the successor freezes whatever a move brings.

// Screening is what one signer knows of that. The zero value is for a group that screens nothing.
type Screening struct {
	screens   []bool // by treasury; any later one is taken to be like the first
	cleared   map[bitcoin.Outpoint]bool
	uncleared []unclearedCoin
	apart     map[bitcoin.Outpoint]bool
}

type unclearedCoin struct {
	Coin
	from ledger.Origin
}

// ReadScreening reads a signer's folder. Go on with [Screening.ReadLedger].
func ReadScreening(disk treasury.Remains, successor *charter.Charter) (Screening, error) {
	s := Screening{cleared: map[bitcoin.Outpoint]bool{}}
	for n := range disk.KnownTreasuries() {
		screens, err := disk.Screens(n)
		screens = screens || successor.Policy.ScreenDeposits // the folder may have missed any treasury's vote
		if err == nil && screens {
			err = disk.EachDepositOf(n, func(d treasury.Deposit) { s.cleared[d.Outpoint] = true })
		}
		if err != nil {
			return s, err
		}
		s.screens = append(s.screens, screens)
	}
	return s, nil
}

// UnknownScreening is [ReadScreening] for a signer that has lost its folder.
func UnknownScreening(old, successor *charter.Charter) Screening {
	return Screening{screens: []bool{old.Policy.ScreenDeposits || successor.Policy.ScreenDeposits}}
}

// Any reports whether some treasury screens deposits.
func (s *Screening) Any() bool { return slices.Contains(s.screens, true) }

func (s *Screening) screensIn(n uint32) bool {
	if int(n) >= len(s.screens) {
		return len(s.screens) > 0 && s.screens[0]
	}
	return s.screens[n]
}

func (s *Screening) isUncleared(c Coin, from ledger.Origin) bool {
	return s.screensIn(c.Treasury) && from != ledger.Itself && !s.cleared[c.Outpoint]
}

// ReadLedger finds the uncleared deposits. It must follow the reading of the coins that it is to cover.
func (s *Screening) ReadLedger(ctx context.Context, l ledger.Ledger, c *charter.Charter) error {
	if !s.Any() {
		return nil
	}
	s.uncleared, s.apart = nil, map[bitcoin.Outpoint]bool{}
	return eachTrueDeposit(ctx, l, c, func(coin Coin, from ledger.Origin) {
		if s.isUncleared(coin, from) {
			s.uncleared, s.apart[coin.Outpoint] = append(s.uncleared, unclearedCoin{coin, from}), true
		}
	})
}

// KeepApart follows [Move.Choose], and gives each uncleared coin a transaction of its own.
func (m *Move) KeepApart(s *Screening) error {
	m.apart = s.apart
	last := func(c Coin) int {
		if m.apart[c.Outpoint] {
			return 2*int(c.Treasury) + 1
		}
		return 2 * int(c.Treasury)
	}
	slices.SortStableFunc(m.coins, func(a, b Coin) int { return last(a) - last(b) })
	return m.dropDust()
}

var errUnscreened = errors.New("the group screens deposits, and the successor's policy lacks screen_deposits, so frozen ones could be spent or credited; found another that has it")

// CheckApart fails if the move, or its successor, would mix an uncleared coin with others. A salvage's successor must screen
// in treasury 0 if any old treasury did: only its charter tells that to a signer with no folder.
func (m *Move) CheckApart(s *Screening, successor *charter.Charter) error {
	if s.Any() && successor.Predecessor.Salvage != "" && !successor.Policy.ScreenDeposits {
		return errUnscreened
	}
	for _, c := range m.coins {
		switch {
		case !s.apart[c.Outpoint]:
		case !m.apart[c.Outpoint]:
			return fmt.Errorf("the move mixes the deposit %s with others, and this signer can't show that it was released; begin a new file here", c.Text())
		case c.Treasury == 0 && !successor.Policy.ScreenDeposits:
			return errUnscreened
		}
	}
	return nil
}

// appendApart ends a move's file, if it has such coins. Release 0.6.0 signs no such file.
func (m *Move) appendApart(dst []byte) []byte {
	if !slices.ContainsFunc(m.coins, func(c Coin) bool { return m.apart[c.Outpoint] }) {
		return dst
	}
	for _, c := range m.coins {
		dst = codec.AppendBool(dst, m.apart[c.Outpoint])
	}
	return dst
}

func (m *Move) readApart(r *codec.Reader) {
	m.apart = map[bitcoin.Outpoint]bool{}
	if r.Len() == 0 {
		return
	}
	for _, c := range m.coins {
		m.apart[c.Outpoint] = r.Bool()
	}
}

var frozenColumns = []string{"status", "moved_to", "treasury", "address_index", "screened_amount", "coin", "origin"}

// FrozenFile is the kind of file that [Move.WriteFrozen] writes.
var FrozenFile = outfile.CSV("a salvage's list of frozen deposits", frozenColumns)

// WriteFrozen says what each coin is that the move brings to a treasury that screens deposits, and lists the uncleared deposits
// that it doesn't move. It returns how many are uncleared.
func (m *Move) WriteFrozen(to io.Writer, s *Screening) (int, error) {
	out, movedTo := bufio.NewWriter(to), map[bitcoin.Outpoint]string{}
	fmt.Fprintln(out, strings.Join(frozenColumns, ","))
	for _, t := range m.templates() {
		coin := bitcoin.Outpoint{TxID: t.ID()}.Text()
		if first := t.Inputs[0].Outpoint; s.apart[first] {
			movedTo[first] = coin
		} else if s.screensIn(t.Treasury) {
			fmt.Fprintf(out, "cleared,%s,%d,,%d,,\n", coin, t.Treasury, t.Outputs[0].Amount)
		}
	}
	for _, c := range s.uncleared {
		fmt.Fprintf(out, "uncleared,%s,%d,%d,%d,%s,%v\n", movedTo[c.Outpoint], c.Treasury, c.place().Child(), c.Amount, c.Text(), c.from)
	}
	return len(s.uncleared), out.Flush()
}
