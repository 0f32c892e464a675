package charter

import (
	"encoding/binary"
	"errors"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// A *closed* wallet is no longer the group's. No deposit to it is credited, no payment takes its coins, and a spend of them
// halts nobody. So it needs no holders, and its keys may be in anyone's hands.
//
// Wallets close in order, each with all before it, and never open again. That takes a link in the chain of eras, so clients,
// audits and a salvage all know of it.

// A Closure closes wallets. The zero value closes none.
type Closure struct {
	// Below is the number of the oldest wallet that stays open.
	Below int
	// From is the first height on Bitcoin, or position on the simulated ledger, at which the others are closed. It is zero
	// in a vote, and the era's last epoch fills it in.
	From uint64
}

// What happens to the wallets is one byte of a [Replacement] or a [Transition]. A closure follows it.
const (
	walletsStay = iota
	walletBegins
	walletsClose
)

func appendWallets(dst []byte, begins bool, c Closure) []byte {
	if c == (Closure{}) {
		return codec.AppendBool(dst, begins)
	}
	return binary.BigEndian.AppendUint64(append(dst, walletsClose, byte(c.Below)), c.From)
}

func readWallets(r *codec.Reader) (begins bool, c Closure) {
	what := r.Int(walletsClose)
	if what != walletsClose {
		return what == walletBegins, c
	}
	var from [8]byte
	c.Below = int(r.Byte())
	r.Fill(from[:])
	c.From = binary.BigEndian.Uint64(from[:])
	if c.Below == 0 {
		r.Fail("a closure of no wallet")
	}
	return false, c
}

// Open returns the number of the oldest wallet that is not closed.
func (c *Committee) Open() int { return c.open }

// Closures returns those that the group has had, oldest first.
func (c *Committee) Closures() (all []Closure) {
	if c.previous != nil {
		all = c.previous.Closures()
	}
	if c.began.Closes != (Closure{}) {
		all = append(all, c.began.Closes)
	}
	return all
}

// CheckOpen fails for a wallet that is closed.
func (c *Committee) CheckOpen(wallet int) error {
	if wallet < c.open {
		return fmt.Errorf("wallet %d is closed, so a payment to its addresses is not credited; use wallet %d", wallet, c.wallet.Number())
	}
	return nil
}

// closeWallets is the last step of [Committee.unsigned] for a closure.
func (c *Committee) closeWallets() error {
	t, present := &c.began, c.wallet.Number()
	switch last := t.Closes.Below - 1; {
	case t.Seat != NoSeat || len(t.Keys) > 0 || t.NewWallet:
		return errors.New("a vote that closes a wallet changes no key")
	case last < 0 || last > present:
		return fmt.Errorf("the group has no wallet %d", last)
	case last == present:
		return fmt.Errorf("wallet %d is the present one, which can't be closed; begin a new wallet first", last)
	case last < c.open:
		return fmt.Errorf("wallet %d is closed already", last)
	}
	c.open = t.Closes.Below
	return nil
}

// ErrClosureSaysMore is also what plan 7 says of a closing that is [Replacement.Cleared]. Voters know that plan by these words.
var ErrClosureSaysMore = errors.New("a vote that closes a wallet names only the wallet and the write-off")

// checkClosure is the part of [Committee.Check] that the chain of eras doesn't show.
func (p *Replacement) checkClosure() error {
	switch closes := p.Closes != (Closure{}); {
	case p.WriteOff < 0 || p.WriteOff > bitcoin.MaxAmount || p.WriteOff > 0 && !closes:
		return errors.New("a write-off is from 0 to all bitcoin, and comes only with the closing of a wallet")
	case p.Cleared && !closes:
		return errors.New("only a vote that closes a wallet speaks of earlier groups' sweeps")
	case closes && (p.Closes.From != 0 || p.Exposed):
		return ErrClosureSaysMore
	}
	return nil
}
