package main

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"
)

// A bookLog has what the ledger and the signers say of each treasury's money.
type bookLog struct {
	coins, paidIn []deposit
	txs           []*transaction
	pages         []*sheet
	periods       []entry
	streamed      []entry

	rows, deposits, early, final int
}

func (l *bookLog) String() string {
	return fmt.Sprintf("%d deposits, %d at addresses that were watched late; %d rows of statements; %d periods, %d of them final", l.deposits, l.early, l.rows, len(l.periods), l.final)
}

func (j *judge) addBooks(e *entry) {
	l := &j.tenants.books
	if e.Kind == kindTrespass {
		if j.tenants.trespasses++; e.HTTP == http.StatusOK {
			j.violate(trespass, "%s read treasury %d's %s at %v", e.Key, e.Sheet.Treasury, e.Path, e.Return)
		}
		return
	}
	j.checkEnvelope(e)
	switch {
	case e.Kind == kindCoins:
		l.coins = e.Deposits
	case e.Kind == kindPaidIn:
		l.paidIn = append(l.paidIn, e.Deposits...)
	case e.HTTP != http.StatusOK:
	case e.Kind == kindBooks:
		l.pages = append(l.pages, e.Sheet)
		j.addScreened(e)
	case e.Kind == kindPeriod:
		l.periods = append(l.periods, *e)
	default:
		for _, res := range e.Results {
			c := j.claim(claimKey{res.Treasury, e.Key, res.ID})
			c.events++
			j.observeClaim(e, c, res)
		}
		l.streamed = append(l.streamed, entry{Return: e.Return, Deposits: e.Deposits})
	}
}

// A payee is what an output pays, and out of which treasury.
type payee struct {
	treasury int
	script   string
	amount   int64
}

type booked struct {
	treasury int
	movement
}

// A replay works out from the ledger what the books must say.
type replay struct {
	*judge
	places   map[string]deposit // by script
	payees   map[payee]*claim
	coins    map[string]deposit // the unspent ones, by txid:index
	deposits map[deposit]int
	moves    map[booked]int
	frozen   map[string]deposit // those that must have been screened, by txid:index
	mined    map[string]*mined  // by txid
}

// internalKinds move nothing but their fee.
var internalKinds = []string{"fan_out", "consolidation", "merge", "move", "child"}

func (d deposit) coin() string { return fmt.Sprint(d.TxID, ":", d.Index) }

func (j *judge) replayLedger() *replay {
	r := &replay{j, map[string]deposit{}, map[payee]*claim{}, map[string]deposit{}, map[deposit]int{}, map[booked]int{}, map[string]deposit{}, map[string]*mined{}}
	r.addPlaces(0, j.Addresses)
	for i, w := range j.wallets.later {
		if r.addPlaces(i+1, w.addresses); w.addresses != nil && !bytes.Equal(scriptOf(w.addresses[0][0]), w.home) {
			j.violate(wrongCommand, "the home of wallet %d is not %s, by the cards", i+1, w.addresses[0][0])
		}
	}
	for _, c := range j.tenants.claims {
		for content, offer := range c.offered {
			if offer.sent.seen() {
				r.payees[payee{c.key.treasury, string(scriptOf(content.address)), content.amount}] = c
			}
		}
	}
	txs, spends := make([]wire.MsgTx, len(j.tenants.books.txs)), map[string]bool{}
	for i, t := range j.tenants.books.txs {
		if err := txs[i].Deserialize(bytes.NewReader(t.Raw)); err != nil || len(txs[i].TxIn) == 0 {
			j.violate(strayPayment, "the transaction at position %d can't be read: %v", t.Position, err)
			return r
		}
		spends[txs[i].TxID()] = true
	}
	for _, d := range j.tenants.books.coins {
		if !spends[d.TxID] { // the faucet's; the others follow from the transactions
			r.credit(d)
		}
	}
	for i := range txs {
		r.apply(&txs[i], j.tenants.books.txs[i].Position)
	}
	return r
}

func (r *replay) addPlaces(wallet int, byTreasury [][]string) {
	for treasury, addresses := range byTreasury {
		for index, address := range addresses {
			r.places[string(scriptOf(address))] = deposit{Treasury: treasury, Address: address, AddressIndex: index, Wallet: wallet, Origin: "outside"}
		}
	}
}

func (r *replay) credit(d deposit) {
	r.coins[d.coin()] = d
	row := movement{Kind: "deposit", TxID: d.TxID, Vout: d.Index, Address: d.Address, AddressIndex: d.AddressIndex, Wallet: d.Wallet, Origin: d.Origin, Amount: d.Amount, Change: d.Amount}
	if r.isScreened(d) {
		if !r.freeze(d) {
			return
		}
		row.FrozenChange = -d.Amount
	}
	r.deposits[d]++
	r.moves[booked{d.Treasury, row}]++
}

// take removes a transaction's inputs, which must all be one treasury's.
func (r *replay) take(tx *wire.MsgTx) (treasury int, fee int64) {
	if slices.ContainsFunc(tx.TxIn, func(in *wire.TxIn) bool { return r.coins[in.PreviousOutPoint.String()].Wallet > 0 }) {
		r.wallets.spends++
	}
	treasury = r.coins[tx.TxIn[0].PreviousOutPoint.String()].Treasury
	for _, in := range tx.TxIn {
		coin, unspent := r.coins[in.PreviousOutPoint.String()]
		if !unspent {
			r.violate(coinSpentTwice, "%s spends %v, which is no unspent coin", tx.TxID(), in.PreviousOutPoint)
		} else if coin.Treasury != treasury {
			r.violate(trespass, "%s spends coins of treasuries %d and %d", tx.TxID(), treasury, coin.Treasury)
		}
		delete(r.coins, coin.coin())
		r.spent[in.PreviousOutPoint] = true
		fee += coin.Amount
	}
	for _, out := range tx.TxOut {
		fee -= out.Value
	}
	return treasury, fee
}

func (r *replay) apply(tx *wire.MsgTx, position uint64) {
	r.tally.transactions++
	id := tx.TxID()
	if r.applyFrozen(tx, position) {
		return
	}
	treasury, fee := r.take(tx)
	r.mined[id] = newMined(tx, fee)
	var payments []movement
	var paid []*claim
	for i, out := range tx.TxOut {
		d, ours := r.places[string(out.PkScript)]
		if d.TxID, d.Index, d.Amount = id, uint32(i), out.Value; d.Treasury == treasury {
			d.Origin = "itself"
		}
		home := ours && d.Treasury == treasury && d.AddressIndex == 0
		if home {
			r.coins[d.coin()] = d
		} else if ours {
			r.credit(d)
		}
		// Change can happen to equal a payment to the home. In its place, only the output that the request names pays it.
		mayBeChange := home && i > 0 && i == len(tx.TxOut)-1
		if c := r.payees[payee{treasury, string(out.PkScript), out.Value}]; c != nil && (!mayBeChange || c.txid == id && c.vout == d.Index) {
			paid, payments = append(paid, c), append(payments, r.pay(c, d, position, home))
		} else if !home {
			r.violate(strayPayment, "%s pays %d satoshis to %x, which nobody asked of treasury %d", id, out.Value, out.PkScript, treasury)
		} else if len(paid) > 0 {
			r.checkChangeWallet(id, paid[0].sent, d.Wallet)
		}
	}
	if len(payments) == 0 {
		r.moves[booked{treasury, movement{Kind: internalKinds[0], TxID: id, Fee: fee, Change: -fee}}]++
	}
	for i, m := range payments {
		m.Fee = (fee + int64(len(payments)-1-i)) / int64(len(payments)) // the first bear the odd satoshis
		m.Change -= m.Fee
		r.moves[booked{treasury, m}]++
		if !keeps(&paid[i].toldFee, m.Fee) {
			r.violate(wrongBooks, "%v was said to cost %d, and cost %d", paid[i].key, paid[i].toldFee, m.Fee)
		}
	}
}

// pay notes that an output pays a request, and returns its row before the fee.
func (r *replay) pay(c *claim, out deposit, position uint64, home bool) movement {
	if c.payments++; c.payments > 1 {
		r.violate(paidTwice, "%v was paid by %s and by %s", c.key, c.paidTxID, out.TxID)
	} else if c.described && c.content.amount != out.Amount {
		r.violate(twoContents, "%v was paid %d, and described as %v", c.key, out.Amount, c.content)
	}
	c.paidTxID, c.paidVout, c.paidAt = out.TxID, out.Index, position
	m := movement{Kind: "payment", TxID: out.TxID, Vout: out.Index, Amount: out.Amount}
	if c.key.who == r.Requester.Name { // who reads the books, and may not see these of another
		m.Requester, m.ID, m.Address = c.key.who, c.key.id, c.content.address
	}
	if !home {
		m.Change = -out.Amount
	}
	return m
}

// checkBooks holds the statements, the lists of deposits and the events against the ledger.
func (j *judge) checkBooks() {
	r, l := j.replayLedger(), &j.tenants.books
	rows, balances := make([][]row, len(j.Addresses)), make([]int64, len(j.Addresses))
	moves, frozenSums := map[booked]int{}, make([]int64, len(j.Addresses))
	for _, page := range l.pages {
		if len(page.Deposits) > 0 || len(page.Rows) == 0 && page.Opening == 0 && page.Closing == 0 {
			continue
		}
		j.checkSums(page, balances[page.Treasury], frozenSums[page.Treasury])
		frozenSums[page.Treasury] = page.FrozenClosing
		rows[page.Treasury], balances[page.Treasury] = append(rows[page.Treasury], page.Rows...), page.Closing
	}
	for treasury, rows := range rows {
		for i, row := range rows {
			c := j.tenants.claims[claimKey{treasury, row.Requester, row.ID}]
			if row.ConfirmedAt.Before(rows[max(i-1, 0)].ConfirmedAt) || row.ConfirmedAt.Before(row.ReceivedAt) ||
				c != nil && (!keeps(&c.confirmedAt, row.ConfirmedAt) || !keeps(&c.receivedAt, row.ReceivedAt)) {
				j.violate(wrongBooks, "treasury %d's row %+v goes back in time, or has other times than its status", treasury, row)
			}
			if row.Kind == "child" {
				r.addChild(row)
			}
			if l.rows++; slices.Contains(internalKinds, row.Kind) {
				row.Kind = internalKinds[0]
			}
			moves[booked{treasury, row.movement}]++
		}
	}
	compare(j, wrongBooks, "the statements", moves, r.moves)
	for _, coin := range r.coins {
		if r.staysFrozen(coin) {
			frozenSums[coin.Treasury] -= coin.Amount
		} else {
			balances[coin.Treasury] -= coin.Amount
		}
	}
	if slices.ContainsFunc(slices.Concat(balances, frozenSums), func(b int64) bool { return b != 0 }) {
		j.violate(wrongBooks, "the closing balances exceed the ledger's coins by %v, and the frozen sums by %v", balances, frozenSums)
	}
	for _, e := range l.periods {
		j.checkPeriod(e, rows[e.Sheet.Treasury])
	}
	j.checkDeposits(r)
	if j.Screening {
		r.checkScreening()
	}
	if j.Bitcoin {
		r.checkBumps()
		j.checkUnconfirmed()
	}
	for _, c := range j.tenants.claims {
		if c.key.who == j.Requester.Name && c.described && c.events != 1 {
			j.violate(wrongStream, "%v has %d final events", c.key, c.events)
		}
	}
}

// checkStatement holds the statement of a run with one treasury against the ledger. After an
// upgrade it starts at the cut, so its end shows whether it opened with the right balance.
func (j *judge) checkStatement() {
	l := &j.tenants.books
	balance, stated := j.Opening.Unspent, map[int]bool{}
	if j.Upgrades && len(l.pages) > 0 {
		balance = l.pages[0].Opening
	}
	for _, page := range l.pages {
		j.checkSums(page, balance, 0)
		balance, l.rows = page.Closing, l.rows+len(page.Rows)
		for _, row := range page.Rows {
			if row.Kind != "payment" {
				continue
			}
			n, ours := j.Tag.number(row.ID)
			if !ours || n >= len(j.requests) || stated[n] || j.requests[n].paidTxID != row.TxID || j.requests[n].paidVout != row.Vout {
				j.violate(wrongBooks, "the row %+v is repeated, or not on the ledger", row)
			}
			stated[n] = true
		}
	}
	if balance != j.end.Totals.Unspent {
		j.violate(wrongBooks, "it closes at %d, and the ledger has %d", balance, j.end.Totals.Unspent)
	}
}

func (j *judge) checkSums(page *sheet, balance, frozenSum int64) {
	ok := page.Opening == balance && page.FrozenOpening == frozenSum
	for _, row := range page.Rows {
		balance, frozenSum = balance+row.Change, frozenSum+row.FrozenChange
		ok = ok && row.Balance == balance && row.Frozen == frozenSum
	}
	if !ok || page.Closing != balance || page.FrozenClosing != frozenSum {
		j.violate(wrongBooks, "treasury %d's page up to %d leads from %d to %d with %d frozen, and should end at %d with %d",
			page.Treasury, page.Next, page.Opening, page.Closing, page.FrozenClosing, balance, frozenSum)
	}
}

// checkPeriod holds a statement that was read under load against all the treasury's rows at the end.
func (j *judge) checkPeriod(e entry, all []row) {
	page := e.Sheet
	var opening, frozenSum int64
	var rows []row
	for _, row := range all {
		if row.ConfirmedAt.Before(page.From) {
			opening, frozenSum = row.Balance, row.Frozen
		} else if row.ConfirmedAt.Before(page.To) {
			rows = append(rows, row)
		}
	}
	if page.Final {
		j.tenants.books.final++
	} else if rows = rows[:min(len(rows), len(page.Rows))]; len(page.Rows) == 0 {
		opening, frozenSum = page.Opening, page.FrozenOpening // the period may not have begun
	}
	if j.checkSums(page, opening, frozenSum); !slices.Equal(rows, page.Rows) {
		j.violate(wrongBooks, "treasury %d's %s had %d rows at signer %d, %v (final: %v), and %d or others at the end", page.Treasury, e.Path, len(page.Rows), e.Signer, e.Return, page.Final, len(rows))
	}
}

func (j *judge) checkDeposits(r *replay) {
	l, want := &j.tenants.books, r.deposits
	listed, streamed, arrived := map[deposit]int{}, map[deposit]int{}, map[deposit]int{}
	for _, page := range l.pages {
		for _, d := range page.Deposits {
			listed[d]++
		}
	}
	for _, e := range l.streamed {
		for _, d := range e.Deposits {
			if streamed[d]++; d.AddressIndex <= firstWatched {
				continue
			}
			if l.early++; !j.rules.maybe[watching].touch(window{0, e.Return}) {
				j.violate(wrongDeposits, "%+v was shown at %v, before its address was watched", d, e.Return)
			}
		}
	}
	compare(j, wrongDeposits, "the lists", listed, want)
	compare(j, wrongDeposits, "the events", streamed, want)
	all := maps.Clone(want)
	for _, d := range r.frozen {
		all[d] = 1
	}
	for d := range all {
		l.deposits++
		d.TxID, d.Index, d.Origin = "", 0, ""
		arrived[d]++
	}
	for _, d := range l.paidIn {
		if arrived[d] != 1 {
			j.violate(wrongDeposits, "%+v was paid in once, and arrived %d times", d, arrived[d])
		}
	}
}

func compare[T comparable](j *judge, broken rule, source string, got, ledger map[T]int) {
	for item, count := range ledger {
		if got[item] != count {
			j.violate(broken, "%s have %+v %d times, and the ledger %d", source, item, got[item], count)
		}
	}
	for item := range got {
		if ledger[item] == 0 {
			j.violate(broken, "%s have %+v, and the ledger doesn't", source, item)
		}
	}
}
