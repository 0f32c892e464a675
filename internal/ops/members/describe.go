package members

import (
	"fmt"
	"strings"

	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// Describe returns what a replacement does, a line for each fact. The committee is the one that it was made for, or the one
// that it has made. If that is nil, the lines say only what the replacement itself does.
func Describe(c *charter.Committee, p *charter.Replacement) (lines []string) {
	if c == nil {
		return describeUnfit(p)
	}
	if c.CameBy(p) {
		c = c.Previous()
	}
	next, err := c.After(p)
	if err != nil {
		return append(describeUnfit(p), "that doesn't fit the present members: "+err.Error())
	}
	if p.Newcomer != nil {
		lines = describeNewcomer(next, p.Newcomer.Seat)
	}
	if p.Closes.Below > 0 {
		return describeClosure(c, p)
	}
	if p.NewWallet {
		lines = append(lines, describeWallet(next)...)
	} else if p.Newcomer != nil {
		lines = append(lines, fmt.Sprintf("the wallet stays, so any key of it that %s has had still signs for every address", c.Card(p.Seat()).Name))
	}
	for _, card := range p.Staying {
		if next.Oldest(card.Seat) != c.Oldest(card.Seat) {
			lines = append(lines, card.Member.Name+" will have "+Holding(next, card.Seat))
		}
	}
	if p.Exposed {
		lines = append(lines, "accept that former operators, with as many dishonest members as the group tolerates, could spend "+exposedFunds(next))
	}
	return lines
}

// describeUnfit is for a change whose committee is not known.
func describeUnfit(p *charter.Replacement) (lines []string) {
	if p.Newcomer != nil {
		lines = append(lines, fmt.Sprintf("give seat %d to %s", p.Seat()+1, p.Newcomer.Member.Name))
	}
	if p.NewWallet {
		lines = append(lines, "begin a new wallet")
	}
	if p.Closes.Below > 0 {
		lines = append(lines, fmt.Sprint("close wallet ", p.Closes.Below-1))
	}
	for _, card := range p.Staying {
		lines = append(lines, fmt.Sprintf("wallet key of %s: %s", card.Member.Name, card.Member.Wallet))
	}
	return lines
}

func describeNewcomer(next *charter.Committee, seat int) []string {
	leaver, m := next.Previous().Card(seat), next.Card(seat)
	lines := []string{fmt.Sprintf("give the seat of %s to %s", leaver.Name, m.Name), fmt.Sprintf("new identity %x", []byte(m.Identity))}
	if leaver.Name == m.Name {
		lines[0] = "rotate the identity of " + m.Name + ", which counts as a change of operator"
	}
	lines = append(lines, "the old identity will count for nothing, even where a policy lists it")
	if m.Hints != (charter.Hints{}) {
		lines = append(lines, fmt.Sprintf("at %s and %s", m.Peer, m.API))
	}
	if next.Holds(seat, next.Wallet().Number()) {
		return append(lines, m.Name+" has "+Holding(next, seat))
	}
	return append(lines, m.Name+" has "+Holding(next, seat)+", and will sign no payment")
}

func describeWallet(next *charter.Committee) []string {
	w, before := next.Wallet(), next.Previous()
	lines := []string{fmt.Sprintf("begin wallet %d, which takes all change and gives every deposit index a new address", w.Number())}
	for _, seat := range Rekeyed(before, next) {
		lines = append(lines, fmt.Sprintf("new wallet key of %s: %s", next.Card(seat).Name, w.Key(seat)))
	}
	lines = append(lines, fmt.Sprintf("the home of treasury 0 becomes %s", w.Address()))
	if exposed := next.Exposed(w.Number()); exposed > 0 {
		lines = append(lines, fmt.Sprintf("former operators have had %d of the new wallet's keys", exposed))
	}
	if next.Open() > 0 {
		return append(lines, "the open wallets' addresses are still credited, and their old keys can still spend what lies there")
	}
	return append(lines, "old addresses are still credited, and their old keys can still spend what lies there")
}

func describeClosure(c *charter.Committee, p *charter.Replacement) []string {
	lines := []string{
		fmt.Sprintf("close %s for good", wallets(c.Open(), p.Closes.Below-1)),
		fmt.Sprintf("write off at most %d satoshis that are left there, frozen deposits too once they are released", p.WriteOff),
		"credit no later payment to those addresses, in any treasury",
	}
	if c.Charter.IsSuccessor() && c.Open() == 0 {
		lines = append(lines, "the predecessor sweeps its late deposits to wallet 0, so they would not be credited either")
	}
	return lines
}

// Awaited puts a [wire.Health.ClosureAwaits] into words.
func Awaited(reason string) string {
	switch treasury.ClosureWait(reason) {
	case treasury.AwaitsSum:
		return "more has come in than the vote may write off; cancel the vote, and then move that, or name a larger sum"
	case treasury.AwaitsScreening:
		return "a deposit there is frozen; release it or send it back"
	case treasury.AwaitsLedger:
		return "a transaction that spends from it is not confirmed yet"
	case treasury.AwaitsSurvey:
		return "the signers are listing its addresses, so that the group pays none of them"
	case treasury.AwaitsSweep:
		return "a retired treasury sweeps to one of its addresses; retire that again, to a present address, and see 'quorate treasury list'"
	case treasury.AwaitsPayment:
		return "a transaction of the group that pays it is not confirmed yet"
	case treasury.AwaitsIncoming:
		return "too few signers have found that the vote's sum covers the deposits on their way to it; if that lasts, see 'quorate unconfirmed' and 'quorate health'"
	}
	return "its coins are being written off, except those that are unconfirmed, or that waiting requests need"
}

// exposedFunds names the wallets that former operators and liars could spend from. No wallet is more exposed than an earlier one.
func exposedFunds(c *charter.Committee) string {
	last := c.Open()
	for last < c.Wallet().Number() && c.Exposed(last+1)+c.Charter.Liars() >= c.Charter.Threshold {
		last++
	}
	if last == c.Wallet().Number() {
		return "all funds"
	}
	return "what lies in " + wallets(c.Open(), last) + ", now and later"
}

// Holding says which wallets a seat can sign for.
func Holding(c *charter.Committee, seat int) string {
	oldest, present := c.Oldest(seat), c.Wallet().Number()
	switch {
	case present == 0 && oldest == 0:
		return "the seat's key of the wallet"
	case present == 0:
		return "no key of the wallet"
	case oldest == 0:
		return "the seat's key of every wallet"
	case oldest <= c.Open():
		return "the seat's key of every open wallet"
	}
	return "no key of " + wallets(c.Open(), oldest-1)
}

// Budget gives the bounds on moves.
func Budget(b charter.MoveBudget) string {
	return fmt.Sprintf("at up to %d satoshis a vbyte, %v of a coin, and %d satoshis in any 24 hours", b.FeeRate, b.Share, b.Daily)
}

// Stalled says that too few holders of the first so many wallets are at work.
func Stalled(c *charter.Committee, count int) string {
	return "too few holders of " + wallets(min(c.Open(), count-1), count-1) + " are at work, so payments do without those coins"
}

func wallets(first, last int) string {
	if first == last {
		return fmt.Sprint("wallet ", first)
	}
	return fmt.Sprintf("wallets %d to %d", first, last)
}

// LastChange says how a committee came from the one before. It is empty for the founders.
func LastChange(c *charter.Committee) string {
	t, changed := c.Began()
	if !changed {
		return ""
	}
	var did []string
	switch {
	case t.Seat == charter.NoSeat:
	case c.Previous().Card(t.Seat).Name == t.Member.Name:
		did = append(did, fmt.Sprintf("gave %s a new identity", t.Member.Name))
	default:
		did = append(did, fmt.Sprintf("gave the seat of %s to %s", c.Previous().Card(t.Seat).Name, t.Member.Name))
	}
	if t.NewWallet {
		did = append(did, fmt.Sprint("began wallet ", c.Wallet().Number()))
	}
	if t.Closes.Below > 0 {
		did = append(did, "closed "+wallets(c.Previous().Open(), t.Closes.Below-1))
	}
	if did == nil {
		did = append(did, "recorded which wallet keys the members have")
	}
	return fmt.Sprintf("The last change %s, from era %d on.", strings.Join(did, " and "), t.Era)
}
