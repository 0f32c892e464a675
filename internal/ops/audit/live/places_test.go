package live

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/audit"
)

// estate is a treasury that has closed wallet 0, and its ledger. The tests write both by hand.
type estate struct {
	ledger.Ledger
	ledger.Node
	members *charter.Committee
	entries []ledger.Entry
	spends  []ledger.Transaction
	totals  ledger.Totals

	said       client.Balance // Available is also the statement's balance, less unbooked
	unbooked   int64
	rows       []client.Row
	listed     []client.Deposit
	records    client.Uncredited
	aside      client.Uncredited
	oldRelease bool

	writtenOff, change bitcoin.Coin

	afterCut   func()
	eachAnswer func()
}

var (
	closedAddress = bitcoin.Place{Index: 5}
	openAddress   = closedAddress.In(1)
)

// newEstate has written off 700 satoshis, and can spend 9,990.
func newEstate() *estate {
	g := chartertest.New(3, 4).WithNewWallet(0)
	g = g.After(charter.Transition{Era: g.Committee.Era() + 1, Seat: charter.NoSeat, Closes: charter.Closure{Below: 1, From: 4}})
	e := &estate{members: g.Committee, afterCut: func() {}, eachAnswer: func() {}}
	e.writtenOff = e.deposit(closedAddress, 700, ledger.Outside)
	e.listed = []client.Deposit{{TxID: e.writtenOff.TxID.String()}}
	e.change = e.merge(e.deposit(openAddress, 10_000, ledger.Outside), 1)
	e.said = client.Balance{Available: 9990, GivenUp: 700, Position: 3, Cursor: 1}
	return e
}

func (e *estate) add(entry ledger.Entry) {
	e.totals.Head++
	entry.Position = e.totals.Head
	e.entries = append(e.entries, entry)
}

func (e *estate) deposit(at bitcoin.Place, amount bitcoin.Amount, from ledger.Origin) bitcoin.Coin {
	coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{byte(len(e.entries) + 1)}}, Amount: amount}
	e.arrive(at, coin, from)
	return coin
}

func (e *estate) arrive(at bitcoin.Place, coin bitcoin.Coin, from ledger.Origin) {
	e.totals.Received, e.totals.Unspent = e.totals.Received+coin.Amount, e.totals.Unspent+coin.Amount
	e.add(ledger.Entry{Deposits: []ledger.Deposit{{Treasury: at.Treasury, Index: at.Index, From: from, Coins: []bitcoin.Coin{coin}}}})
}

// merge has the group send a coin to its home in a wallet.
func (e *estate) merge(coin bitcoin.Coin, wallet int) bitcoin.Coin {
	t := bitcoin.Template{Inputs: []bitcoin.Coin{coin}, Outputs: []bitcoin.Output{{Script: e.members.Wallet().At(wallet).Script(), Amount: coin.Amount - fee}}}
	e.totals.Unspent -= fee
	e.add(ledger.Entry{Spends: []bitcoin.TxID{t.ID()}})
	e.spends = append(e.spends, ledger.Transaction{Position: e.totals.Head, Fee: fee, Raw: t.AppendUnsigned(nil)})
	return bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: t.ID()}, Amount: coin.Amount - fee}
}

// abandon has old keys spend a coin.
func (e *estate) abandon(coin bitcoin.Coin) {
	t := bitcoin.Template{Inputs: []bitcoin.Coin{coin}, Outputs: []bitcoin.Output{{Script: payee.Wallet().Script(), Amount: coin.Amount}}}
	e.totals.Unspent -= coin.Amount
	e.add(ledger.Entry{})
	e.spends = append(e.spends, ledger.Transaction{Position: e.totals.Head, Abandoned: []ledger.Input{{Amount: coin.Amount}}, Raw: t.AppendUnsigned(nil)})
}

// giveUp has the group count a coin as uncredited, and record it in a list, unless that is nil.
func (e *estate) giveUp(coin bitcoin.Coin, list *client.Uncredited) {
	e.said.GivenUp += int64(coin.Amount)
	e.records.Total += int64(coin.Amount)
	if list == nil {
		e.records.Unrecorded = true
		return
	}
	list.Payments = append(list.Payments, client.UncreditedPayment{Coin: coin.Text(), UncreditedAmount: int64(coin.Amount)})
}

// book has the group apply a movement.
func (e *estate) book(kind string, of bitcoin.TxID, change int64) {
	e.said.Cursor++
	e.said.Available += change
	e.rows = append(e.rows, client.Row{Sequence: e.said.Cursor, Kind: kind, TxID: of.String(), Change: change})
}

func (e *estate) Totals(context.Context, []byte) (ledger.Totals, error) { return e.totals, nil }
func (e *estate) Watch(...[]byte) ledger.Ledger                         { return e }

func (e *estate) Follow(_ context.Context, after ledger.Point, each func(ledger.Update) error) error {
	return each(ledger.Update{Entries: e.entries[after.Position:], Current: true})
}

func (e *estate) Transactions(_ context.Context, _ []byte, after, upTo uint64, each func(ledger.Transaction) error) (err error) {
	for _, t := range e.spends {
		if err == nil && after < t.Position && t.Position <= upTo {
			err = each(t)
		}
	}
	return err
}

func (e *estate) Balance(context.Context) (client.Balance, error) {
	e.eachAnswer()
	return e.said, nil
}

// Statement has one row in each page.
func (e *estate) Statement(_ context.Context, p client.Period) (client.Statement, error) {
	for _, row := range e.rows {
		if p.After < row.Sequence {
			return client.Statement{Rows: []client.Row{row}, Next: row.Sequence, More: true}, nil
		}
	}
	return client.Statement{Closing: e.said.Available - e.unbooked, FrozenClosing: e.said.Frozen}, nil
}

func (e *estate) Unconfirmed(context.Context) (client.Unconfirmed, error) {
	return client.Unconfirmed{}, nil
}

func (e *estate) Deposits(context.Context, uint64, int) (client.Deposits, error) {
	return client.Deposits{Deposits: e.listed}, nil
}

func (e *estate) Screened(context.Context, uint64, int) (client.Screened, error) {
	return client.Screened{}, nil
}

func (e *estate) SetAside(context.Context, uint64, int) (client.Uncredited, error) {
	if e.oldRelease {
		return client.Uncredited{}, request.Errorf(client.CodeNotFound, "", "no such path")
	}
	return e.aside, nil
}

func (e *estate) Uncredited(context.Context, uint64, int) (client.Uncredited, error) {
	return e.records, nil
}

func (e *estate) run(t *testing.T, patience time.Duration) (Report, error) {
	return Run(t.Context(), Sources{
		Charter: e.members.Charter, Committee: func() *charter.Committee { return e.members }, Ledger: e, Patience: patience,
		Books: func(uint32) Books { return e }, Reach: func(context.Context) error { return nil },
		List: func(_ context.Context, _ uint32, q client.Query) (client.Page, error) {
			return client.Page{Next: q.After}, nil
		},
		Treasuries: func(context.Context) (map[uint32][]string, error) {
			e.afterCut()
			return map[uint32][]string{0: nil}, nil
		},
	}, nil, func(int64) {})
}

// audit has the group level with the ledger, and expects some kinds of violation.
func (e *estate) audit(t *testing.T, want ...audit.Kind) Report {
	t.Helper()
	e.said.Position = e.totals.Head
	report, err := e.run(t, 0)
	require.NoError(t, err)
	require.ElementsMatch(t, want, slices.Collect(maps.Keys(report.Violations)), "%v", report.Examples)
	require.Empty(t, report.Unplaced)
	return report
}

func placesOf(r Report) [5]bitcoin.Amount {
	return [...]bitcoin.Amount{r.Unspent, r.Credited, r.Frozen, r.WrittenOff, r.Uncredited}
}

func TestEachCoinHasOnePlace(t *testing.T) {
	e := newEstate()
	late := e.deposit(closedAddress, 50, ledger.Outside)
	e.giveUp(late, &e.records)
	e.said.Frozen = int64(e.deposit(openAddress, 3000, ledger.Outside).Amount)
	report := e.audit(t)
	require.Equal(t, [...]bitcoin.Amount{13_740, 9990, 3000, 700, 50}, placesOf(report))
	require.EqualValues(t, 750, report.Closed)
	require.EqualValues(t, 4, report.Coins)
	require.Empty(t, report.Lost)

	e.abandon(late)
	require.Equal(t, [...]bitcoin.Amount{13_690, 9990, 3000, 700, 0}, placesOf(e.audit(t)))
	e.abandon(e.writtenOff)
	require.Equal(t, [...]bitcoin.Amount{12_990, 9990, 3000, 0, 0}, placesOf(e.audit(t)))
}

func TestCoinsThatPlan7CallsPendingForLackOfHoldersAreInTheirPlace(t *testing.T) {
	e := newEstate()
	e.said.Available, e.said.Pending, e.unbooked = 0, 9990, -9990
	e.audit(t)
}

func TestACoinInNoPlaceOrInTwoFailsTheAudit(t *testing.T) {
	for name, spoil := range map[string]func(e *estate){
		"a deposit is passed over":      func(e *estate) { e.deposit(openAddress, 50, ledger.Outside) },
		"a late payment is passed over": func(e *estate) { e.deposit(closedAddress, 50, ledger.Outside) },
		"a deposit is made up":          func(e *estate) { e.said.Available++ },
		"too much is given up":          func(e *estate) { e.said.GivenUp++ },
		"a coin is frozen and credited": func(e *estate) { e.said.Frozen = 9990 },
		"a closed coin is credited":     func(e *estate) { e.said.Available, e.said.GivenUp = 10_690, 0 },
		"an open coin is written off":   func(e *estate) { e.said.Available, e.said.GivenUp = 0, 10_690 },
		"the pool lacks a coin":         func(e *estate) { e.said.Available, e.unbooked = 0, -9990 },
		"the pool has a coin too many":  func(e *estate) { e.said.Pending = 50 },
		"a record has no coin": func(e *estate) {
			e.giveUp(e.deposit(closedAddress, 50, ledger.Outside), &e.records)
			e.records.Payments[0].Coin = e.change.Text()
		},
	} {
		t.Run(name, func(t *testing.T) {
			e := newEstate()
			spoil(e)
			e.audit(t, audit.MisplacedCoins)
		})
	}
}

func TestAnUncreditedCoinOfTheGroupOrItsPredecessorFailsTheAuditUntilItIsRecovered(t *testing.T) {
	for name, send := range map[string]func(e *estate) bitcoin.Coin{
		"a predecessor's sweep": func(e *estate) bitcoin.Coin { return e.deposit(bitcoin.Place{}, 50, ledger.Predecessor) },
		"a withdrawal":          func(e *estate) bitcoin.Coin { return e.deposit(closedAddress, 50, ledger.Itself) },
		"another treasury's": func(e *estate) bitcoin.Coin {
			coin := bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: bitcoin.TxID{0xaa}}, Amount: 50}
			e.add(ledger.Entry{Spends: []bitcoin.TxID{coin.TxID}})
			e.arrive(closedAddress, coin, ledger.Outside)
			return coin
		},
		"to its own home": func(e *estate) bitcoin.Coin {
			e.said.Available = 0
			return e.merge(e.change, 0)
		},
	} {
		for _, release := range []string{"recorded", "unrecorded", "old signers"} {
			t.Run(name+", "+release, func(t *testing.T) {
				e := newEstate()
				coin := send(e)
				e.giveUp(coin, map[string]*client.Uncredited{"recorded": &e.records}[release])
				e.oldRelease = release == "old signers"
				report := e.audit(t, audit.OwnUncredited)
				require.Len(t, report.Lost, 1)
				require.Equal(t, coin.Text(), report.Lost[0].Coin)
				require.Equal(t, [...]bitcoin.Amount{700, coin.Amount}, [...]bitcoin.Amount{report.WrittenOff, report.Uncredited})
				e.abandon(coin)
				require.True(t, e.audit(t).Lost[0].Spent)
			})
		}
	}
}

func TestTheAuditNamesEachPaymentThatAnEarlierPlanKeptNoRecordOf(t *testing.T) {
	e := newEstate()
	e.listed = nil // the coin that was written off is older than the list of deposits
	unrecorded := e.deposit(closedAddress, 700, ledger.Outside)
	e.giveUp(unrecorded, nil)
	e.giveUp(e.deposit(closedAddress, 60, ledger.Outside), &e.records)
	address := bitcoin.FormatAddress(e.members.Charter.Network, e.members.Deriver().Script(closedAddress))
	report := e.audit(t)
	require.Equal(t, []LostCoin{{Coin: unrecorded.Text(), Amount: 700, Address: address, AddressIndex: 5, Origin: "outside"}}, report.Lost)
	require.Equal(t, [...]bitcoin.Amount{11_450, 9990, 0, 700, 760}, placesOf(report))

	e.oldRelease = true
	require.Equal(t, placesOf(report), placesOf(e.audit(t)))
}

func TestAClosingThatIsUnderWayIsNoViolation(t *testing.T) {
	e := newEstate()
	e.members = e.members.Previous()
	e.giveUp(e.deposit(closedAddress, 50, ledger.Predecessor), &e.aside)
	require.Equal(t, [...]bitcoin.Amount{10_740, 9990, 0, 700, 50}, placesOf(e.audit(t)))
}

func TestWhatConfirmsDuringTheAuditIsNoViolation(t *testing.T) {
	for _, list := range []string{"recorded", "unrecorded"} {
		e := newEstate()
		e.afterCut = func() {
			e.book("deposit", e.deposit(openAddress, 4000, ledger.Outside).TxID, 4000)
			e.book("merge", e.merge(e.change, 1).TxID, -fee)
			e.giveUp(e.deposit(closedAddress, 50, ledger.Outside), map[string]*client.Uncredited{"recorded": &e.records}[list])
			e.deposit(closedAddress, 60, ledger.Outside) // the group has yet to apply these
			e.deposit(openAddress, 5000, ledger.Outside)
			e.abandon(e.writtenOff)
		}
		require.Equal(t, [...]bitcoin.Amount{10_690, 9990, 0, 700, 0}, placesOf(e.audit(t)), list)
	}
}

func TestAGroupThatIsBehindTheLedgerIsAwaitedOrGetsNoVerdict(t *testing.T) {
	e := newEstate()
	coin := e.deposit(openAddress, 4000, ledger.Outside)
	_, err := e.run(t, 0)
	require.ErrorIs(t, err, ledger.ErrBehind)

	answers := 0
	e.eachAnswer = func() {
		if answers++; answers == 5 { // after one comparison
			e.book("deposit", coin.TxID, 4000)
		}
	}
	report, err := e.run(t, time.Hour)
	require.NoError(t, err)
	require.True(t, report.Passed(), "%v", report.Examples)
	require.EqualValues(t, 13_990, report.Credited)
}
