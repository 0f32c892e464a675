package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

// A move keeps each uncleared coin apart from the cleared ones, and brings it to a treasury that is sure to freeze it. A treasury
// does so if it began with screen_deposits, whatever its policy is now. A coin for which there is none stays behind.

// A route is how a coin moves. It is in the file.
type route int

const (
	mixed        route = iota // with its treasury's other cleared coins
	apart                     // to the treasury with the same number, unless [Move.apartTo0]
	apartToFirst              // to treasury 0, since its own began without screening, or may have
)

// KeepApart follows [Move.Choose], and gives each uncleared coin its route.
func (m *Move) KeepApart(s *Screening) error {
	m.routes = map[bitcoin.Outpoint]route{}
	for _, c := range m.coins {
		if s.apart[c.Outpoint] && s.doubtsHeir(c.Treasury) {
			m.routes[c.Outpoint] = apartToFirst
		} else if s.apart[c.Outpoint] {
			m.routes[c.Outpoint] = apart
		}
	}
	chosen := len(m.coins)
	m.coins = slices.DeleteFunc(m.coins, func(c Coin) bool { return s.apart[c.Outpoint] && m.heirOf(c) == 0 && !m.firstScreens })
	if m.stay = chosen - len(m.coins); len(m.coins) == 0 {
		return m.LeftBehind()
	}
	slices.SortStableFunc(m.coins, func(a, b Coin) int { return cmp.Or(byTreasury(a, b), cmp.Compare(m.companyOf(a), m.companyOf(b))) })
	return m.dropDust()
}

// LeftBehind says why [Move.KeepApart] has left out coins that are worth moving, if it has.
func (m *Move) LeftBehind() error {
	if m.stay == 0 {
		return nil
	}
	return fmt.Errorf("%d uncleared deposits stay behind, since the successor's charter lacks screen_deposits, and a vote for it can't be seen from here. "+
		"Screen them yourself, and send each on or back with ordinary wallets", m.stay)
}

// A company is the coins with which one may share a transaction.
type company int

const (
	withCleared company = iota
	alone
	withDust // uncleared, and too small for a transaction each at any fee rate; enough of them could still pay a request
)

func (m *Move) companyOf(c Coin) company {
	if m.routes[c.Outpoint] == mixed {
		return withCleared
	}
	home := []byte(m.to[m.heirOf(c)])
	leastFee := bitcoin.Amount(m.walletFor(c.Treasury, c.Coin).VSize(1, []bitcoin.Output{{Script: home}}))
	if c.Amount-leastFee < bitcoin.Dust(home) {
		return withDust
	}
	return alone
}

// mayJoin reports whether a coin may share the transaction of another.
func (m *Move) mayJoin(c, first Coin) bool {
	sameWay := c.Treasury == first.Treasury && m.routes[c.Outpoint] == m.routes[first.Outpoint]
	return sameWay && m.companyOf(c) != alone && m.companyOf(c) == m.companyOf(first)
}

// heirOf returns the successor's treasury that a coin goes to.
func (m *Move) heirOf(c Coin) uint32 {
	if r := m.routes[c.Outpoint]; int(c.Treasury) >= len(m.to) || r == apartToFirst || r == apart && m.apartTo0 {
		return 0
	}
	return c.Treasury
}

var errUnscreened = errors.New("the group screens deposits, and the successor's policy lacks screen_deposits, so frozen ones could be spent or credited; found another that has it")

// CheckApart fails if the move, or its successor, would mix an uncleared coin with others. A salvage's successor must screen
// in treasury 0 if any old treasury did: only its charter tells that to a signer with no folder. It accepts the caution of
// an operator who knows less, so that the one who knows least can begin a move that all will sign.
func (m *Move) CheckApart(s *Screening, successor *charter.Charter) error {
	if s.Any() && !m.passesOver && successor.Predecessor.Salvage != "" && !successor.Policy.ScreenDeposits {
		return errUnscreened
	}
	for _, c := range m.coins {
		switch r := m.routes[c.Outpoint]; {
		case r == apartToFirst && !s.apart[c.Outpoint] && (!s.doubtable[c.Outpoint] || !successor.Policy.ScreenDeposits):
			return fmt.Errorf("the move sends the coin %s to treasury 0, and this signer knows of no reason; begin a new file here", c.Text())
		case !s.apart[c.Outpoint]:
		case r == mixed:
			return fmt.Errorf("the move mixes the deposit %s with others, and this signer can't show that it was released; begin a new file here", c.Text())
		case m.heirOf(c) == 0 && !successor.Policy.ScreenDeposits:
			return errUnscreened
		case m.heirOf(c) > 0 && s.heirUnscreened[c.Treasury]:
			return fmt.Errorf("the move sends the uncleared deposit %s to a treasury that may not freeze it; begin a new file here", c.Text())
		}
	}
	return nil
}

// appendRoutes ends a move's file, if it has uncleared coins. Release 0.6.0 signs no such file.
func (m *Move) appendRoutes(dst []byte) []byte {
	if !slices.ContainsFunc(m.coins, func(c Coin) bool { return m.routes[c.Outpoint] != mixed }) {
		return dst
	}
	for _, c := range m.coins {
		dst = codec.AppendInt(dst, int(m.routes[c.Outpoint]))
	}
	return dst
}

func (m *Move) readRoutes(r *codec.Reader) {
	m.routes = map[bitcoin.Outpoint]route{}
	if r.Len() == 0 {
		return
	}
	for _, c := range m.coins {
		m.routes[c.Outpoint] = route(r.Int(int(apartToFirst)))
	}
}
