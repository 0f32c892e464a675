package salvage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/outfile"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/tag"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/succession"
)

const (
	// MaxMoved is how many coins one move takes, which keeps its file under 16 MiB in any group.
	MaxMoved = 10_000

	moveMagic  = "quorate move 2\n"
	moveInputs = 128 // in a transaction
	submitted  = 4   // transactions in one call, whose signatures a node on one core must check before that times out
)

// MoveFile is the kind of file that holds [Move.Bytes].
var MoveFile = outfile.StartingWith("a move of funds", moveMagic)

// Move sends the coins of a group that can't vote to its successor, or a later one: each treasury's to the one with its number, or to
// treasury 0 if there is none, as when a stranger has paid a treasury that was never created. For uncleared coins, see [Move.heirOf].
//
// It is a file that the operators sign in turn.
// Each states the successor and the fee rate itself and checks the coins on the ledger, so none trusts the file.
type Move struct {
	from       *charter.Charter
	members    *charter.Committee
	to         []string // the scripts of the successor's homes
	rate       bitcoin.Amount
	sequence   uint32
	coins      []Coin                // by treasury
	signatures [][]bitcoin.Signature // by member: none, or one for each coin

	routes       map[bitcoin.Outpoint]route // see apart.go
	apartTo0     bool                       // all uncleared coins go to treasury 0
	firstScreens bool                       // that treasury began with screen_deposits
	passesOver   bool                       // the funds go to a later group than the successor
	stay         int                        // how many coins no treasury is sure to freeze
}

// NewMove returns a move of no coins. Go on with [Move.Choose] or [Move.Read].
func NewMove(members *charter.Committee, successor *charter.Charter, rate bitcoin.Amount) (*Move, error) {
	from := members.Charter
	if err := CheckFollows(successor, from); err != nil {
		return nil, err
	}
	if most := successor.Policy.MaxFeeRate; rate < 1 || rate > most {
		return nil, fmt.Errorf("the fee rate must be from 1 to the successor's max_fee_rate, %d", most)
	}
	m := &Move{from: from, members: members, to: succession.Homes(successor, successor.Predecessor.Treasuries), rate: rate, signatures: make([][]bitcoin.Signature, from.Size())}
	m.firstScreens, m.passesOver = successor.Policy.ScreenDeposits, successor.Predecessor.Address != from.Address()
	// Only its charter shows that a successor screens. A further treasury has its old policy, which a salvage in doubt may not have known.
	m.apartTo0 = successor.Predecessor.Salvage == charter.InDoubt || m.passesOver
	if from.OnBitcoin() && successor.Predecessor.Salvage != "" { // otherwise release 0.5.0 may sign the same file
		m.sequence = tag.Replaceable
	}
	return m, nil
}

// CheckFollows is [charter.Charter.CheckSucceeds], but passes a later group too. Those between have handed on every id and number.
func CheckFollows(later, old *charter.Charter) error {
	heir := *later
	if slices.Contains(strings.Fields(heir.Predecessor.Earlier), old.Address()) {
		heir.Predecessor.Address = old.Address()
	}
	return heir.CheckSucceeds(old)
}

// worthMoving reports whether a coin pays for its input. Enough such coins could pay a request, so none may stay behind.
func (m *Move) worthMoving(c Coin) bool {
	return c.Amount > m.rate*bitcoin.Amount(m.walletFor(c.Treasury, c.Coin).InputVSize())
}

// walletFor returns a wallet with sizes that allow for these coins. An input from any address but a home of treasury 0 is larger.
func (m *Move) walletFor(treasury uint32, coins ...bitcoin.Coin) *bitcoin.Wallet {
	return m.from.Wallet().Of(0, treasury > 0 || slices.ContainsFunc(coins, func(c bitcoin.Coin) bool { return !bitcoin.Place{Index: c.Address}.IsHome() }))
}

func (m *Move) paysDust(t *bitcoin.Template) bool {
	return t.Outputs[0].Amount < bitcoin.Dust(t.Outputs[0].Script)
}

func (m *Move) fee(t *bitcoin.Template) bitcoin.Amount {
	return m.rate * bitcoin.Amount(m.walletFor(t.Treasury, t.Inputs...).VSize(len(t.Inputs), t.Outputs))
}

// Choose takes the largest coins. If it is given the numbers of some wallets, it takes only theirs, and otherwise the open wallets'.
func (m *Move) Choose(ctx context.Context, unspent Coins, wallets ...int) error {
	keepLargest := func() {
		slices.SortStableFunc(m.coins, func(a, b Coin) int { return cmp.Compare(b.Amount, a.Amount) })
		m.coins = m.coins[:min(len(m.coins), MaxMoved)]
	}
	err := unspent(ctx, func(c Coin) {
		chosen := slices.Contains(wallets, c.Wallet()) || len(wallets) == 0 && c.Wallet() >= m.members.Open()
		if !chosen || !m.worthMoving(c) {
			return
		}
		if m.coins = append(m.coins, c); len(m.coins) == 4*MaxMoved {
			keepLargest()
		}
	})
	keepLargest()
	slices.SortStableFunc(m.coins, byTreasury)
	return cmp.Or(err, m.dropDust())
}

// dropDust leaves out the coins of the transactions that can't pay their fees.
func (m *Move) dropDust() error {
	templates := slices.DeleteFunc(m.templates(), m.paysDust)
	m.coins = nil
	for _, t := range templates {
		for _, c := range t.Inputs {
			m.coins = append(m.coins, Coin{c, t.Treasury})
		}
	}
	if len(m.coins) == 0 {
		return fmt.Errorf("%s has no coin that is worth moving at this fee rate", m.from.Address())
	}
	return nil
}

// byTreasury is the order of a move's coins. In another, a file could make each pay for a transaction of its own.
func byTreasury(a, b Coin) int { return cmp.Compare(a.Treasury, b.Treasury) }

// templates returns the move's transactions, whose inputs are its coins in order. Each spends one treasury's.
func (m *Move) templates() (all []*bitcoin.Template) {
	for rest := m.coins; len(rest) > 0; {
		t, sum := &bitcoin.Template{Treasury: rest[0].Treasury, Sequence: m.sequence}, bitcoin.Amount(0)
		for _, c := range rest[:min(len(rest), moveInputs)] {
			if len(t.Inputs) > 0 && !m.mayJoin(c, rest[0]) || sum+c.Amount > bitcoin.MaxAmount {
				break
			}
			t.Inputs, sum = append(t.Inputs, c.Coin), sum+c.Amount
		}
		t.Outputs = []bitcoin.Output{{Script: []byte(m.to[m.heirOf(rest[0])])}}
		t.Outputs[0].Amount = sum - m.fee(t)
		all, rest = append(all, t), rest[len(t.Inputs):]
	}
	return all
}

// Figures returns how many coins move, what the successor receives, and the fees.
func (m *Move) Figures() (coins int, received, fees bitcoin.Amount) {
	for _, t := range m.templates() {
		received, fees = received+t.Outputs[0].Amount, fees+m.fee(t)
	}
	return len(m.coins), received, fees
}

// SignedBy returns the names of the members that have signed.
func (m *Move) SignedBy() (names []string) {
	for member, signatures := range m.signatures {
		if signatures != nil {
			names = append(names, m.members.Card(member).Name)
		}
	}
	return names
}

// Complete reports whether the move has all the signatures that it needs.
func (m *Move) Complete() bool { return len(m.SignedBy()) == m.from.Threshold }

// Sign adds a member's signatures, unless the move is complete. It fails unless the ledger has each coin, unspent.
func (m *Move) Sign(ctx context.Context, unspent Coins, member int, keys ...bitcoin.PrivateKey) error {
	if m.Complete() {
		return nil
	}
	ring := bitcoin.NewKeyring(keys...)
	if err := m.checkKeys(member, ring); err != nil {
		return err
	}
	listed, found := map[Coin]bool{}, 0
	for _, c := range m.coins {
		listed[c] = true
	}
	err := unspent(ctx, func(c Coin) {
		if listed[c] {
			found++
		}
	})
	if err != nil {
		return err
	} else if found != len(m.coins) {
		return fmt.Errorf("the ledger has only %d of the move's %d coins; begin again with a new file", found, len(m.coins))
	}
	m.signatures[member] = nil
	for _, t := range m.templates() {
		m.signatures[member] = append(m.signatures[member], m.members.Wallet().SignAs(member, ring, t)...)
	}
	return nil
}

// checkKeys fails unless a ring has a seat's key for every coin. A former member's will do.
func (m *Move) checkKeys(member int, ring bitcoin.Keyring) error {
	name, present := m.members.Card(member).Name, m.members.Wallet()
	for _, c := range m.coins {
		if _, has := ring[present.At(c.Wallet()).Key(member)]; has {
			continue
		} else if present.Number() == 0 {
			return fmt.Errorf("%s took its seat without a key of the wallet, so it can't sign; pass the file to another operator", name)
		}
		return fmt.Errorf("the move has coins of wallet %d, and these keys lack the seat of %s in that; pass the file to another operator, "+
			"or move the wallets one at a time, with new files and --wallets", c.Wallet(), name)
	}
	return nil
}

// eachSigned passes each template with its signatures, by member.
func (m *Move) eachSigned(each func(*bitcoin.Template, [][]bitcoin.Signature)) {
	first := 0
	for _, t := range m.templates() {
		byMember := make([][]bitcoin.Signature, len(m.signatures))
		for member, signatures := range m.signatures {
			if signatures != nil {
				byMember[member] = signatures[first:][:len(t.Inputs)]
			}
		}
		each(t, byMember)
		first += len(t.Inputs)
	}
}

// Submit gives a complete move to the ledger. It is safe to repeat.
func (m *Move) Submit(ctx context.Context, l ledger.Ledger) error {
	var txs [][]byte
	m.eachSigned(func(t *bitcoin.Template, byMember [][]bitcoin.Signature) {
		txs = append(txs, m.members.Wallet().Assemble(t, byMember))
	})
	var results []ledger.Result
	for some := range slices.Chunk(txs, submitted) {
		more, err := l.Submit(ctx, some)
		if err != nil {
			return err
		}
		results = append(results, more...)
	}
	if failed := slices.DeleteFunc(results, func(r ledger.Result) bool { return r.Verdict == ledger.Accepted }); len(failed) > 0 {
		return fmt.Errorf("the ledger refused %d of %d transactions (%v: %s); move the rest with a new file", len(failed), len(txs), failed[0].Verdict, failed[0].Reason)
	}
	return nil
}

// terms is how the file begins.
func (m *Move) terms() []byte {
	homes := sha256.Sum256([]byte(strings.Join(m.to, "")))
	b := append(codec.AppendBytes([]byte(moveMagic), m.from.Wallet().Script()), homes[:]...)
	return binary.AppendUvarint(b, uint64(m.rate))
}

// Bytes returns the file.
func (m *Move) Bytes() []byte {
	coins, treasuries := make([]bitcoin.Coin, len(m.coins)), []byte(nil)
	for i, c := range m.coins {
		coins[i], treasuries = c.Coin, binary.AppendUvarint(treasuries, uint64(c.Treasury))
	}
	b := append(bitcoin.AppendCoins(m.terms(), coins), treasuries...)
	for _, signatures := range m.signatures {
		b = codec.AppendBool(b, signatures != nil)
		for _, s := range signatures {
			b = append(b, s[:]...)
		}
	}
	return m.appendRoutes(b)
}

// Read takes the coins and the signatures of a file with the same terms, and checks the signatures.
func (m *Move) Read(file []byte) (err error) {
	rest, same := bytes.CutPrefix(file, m.terms())
	if !same {
		return errors.New("it is not a move of this group's coins to this successor at this fee rate")
	}
	r := codec.NewReader(rest)
	for _, c := range bitcoin.ReadCoins(r, MaxMoved) {
		m.coins = append(m.coins, Coin{c, uint32(r.Int(charter.MaxTreasuries - 1))})
	}
	for member := range m.signatures {
		if r.Bool() {
			m.signatures[member] = make([]bitcoin.Signature, len(m.coins))
		}
		for i := range m.signatures[member] {
			r.Fill(m.signatures[member][i][:])
		}
	}
	m.readRoutes(r)
	if i := slices.IndexFunc(m.coins, func(c Coin) bool { return c.Wallet() > m.members.Wallet().Number() }); i >= 0 {
		return fmt.Errorf("it has a coin of wallet %d: %w", m.coins[i].Wallet(), ledger.ErrLaterWallet)
	}
	unfit := func(c Coin) bool {
		nowhere := c.place().Needs() > charter.MaxAddresses || c.place() != bitcoin.Place{} && m.from.Deriver() == nil
		return nowhere || !m.worthMoving(c) || c.Amount > bitcoin.MaxAmount
	}
	if r.Close() != nil || len(m.coins) == 0 || len(m.SignedBy()) > m.from.Threshold ||
		!slices.IsSortedFunc(m.coins, byTreasury) || slices.ContainsFunc(m.coins, unfit) || slices.ContainsFunc(m.templates(), m.paysDust) {
		return errors.New("it is damaged; begin again with a new file")
	}
	m.eachSigned(func(t *bitcoin.Template, byMember [][]bitcoin.Signature) {
		for member, signatures := range byMember {
			if signatures != nil && !m.members.Wallet().Verify(member, t, signatures) {
				err = fmt.Errorf("a signature of %s is wrong; begin again with a new file", m.members.Card(member).Name)
			}
		}
	})
	return err
}
