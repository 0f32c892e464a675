package node

import (
	"cmp"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// book is the totals of one of an account's treasuries. Treasury 0 has none: it has what the others leave of the account's.
type book struct{ tip, shown ledger.Totals }

// addTotals adds a multiple of d's confirmed amounts and counts to t. Counts may be negative, since they wrap round.
func addTotals(t *ledger.Totals, times int64, d *ledger.Totals) {
	t.Coins += uint64(times) * d.Coins
	t.Spends += uint64(times) * d.Spends
	t.Minted += bitcoin.Amount(times) * d.Minted
	t.Received += bitcoin.Amount(times) * d.Received
	t.Unspent += bitcoin.Amount(times) * d.Unspent
	t.Paid += bitcoin.Amount(times) * d.Paid
	t.Fees += bitcoin.Amount(times) * d.Fees
}

// post adds d to the account's totals, and to a treasury's.
func (m *maker) post(treasury uint32, d ledger.Totals) {
	a := m.account
	if addTotals(&a.tip.totals, 1, &d); treasury == 0 {
		return
	}
	b := a.books[treasury]
	if b == nil {
		b = new(book)
		a.books[treasury] = b
	}
	addTotals(&b.tip, 1, &d)
	m.posted = append(m.posted, treasury)
}

// balance is what a book shows once a block is confirmed.
type balance struct {
	book   *book
	totals ledger.Totals
}

// closeBooks stores the books that the block has changed.
func (m *maker) closeBooks() (balances []balance) {
	slices.Sort(m.posted)
	for _, treasury := range slices.Compact(m.posted) {
		b := m.account.books[treasury]
		m.batch.Set(positionKey(bookSpace, m.account.number, uint64(treasury)), protocol.AppendTotals(nil, treasury, b.tip))
		balances = append(balances, balance{b, b.tip})
	}
	m.posted = m.posted[:0]
	return balances
}

func loadBooks(kv store.Reader, a *account) error {
	return decodeAll(kv, positionKey(bookSpace, a.number, 0), positionKey(bookSpace, a.number+1, 0), func(_ uint64, in *codec.Reader) {
		treasury, totals := protocol.ReadTotals(in)
		a.books[treasury] = &book{totals, totals}
	})
}

// serveBooks sends every treasury's totals at one head.
func (n *Node) serveBooks(c *call) error {
	type row struct {
		treasury uint32
		totals   ledger.Totals
	}
	const rowBytes = 128
	a, watched := c.account, n.addresses.treasuries(c.script)
	a.mu.Lock()
	rows := append(make([]row, 0, 1+len(a.books)), row{0, a.totals})
	for treasury, b := range a.books {
		rows = append(rows, row{treasury, b.shown})
		addTotals(&rows[0].totals, -1, &b.shown)
	}
	for _, treasury := range watched { // a salvage must hear of those that have had no coin
		if _, listed := a.books[treasury]; treasury > 0 && !listed {
			rows = append(rows, row{treasury: treasury})
		}
	}
	a.mu.Unlock()
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.treasury, b.treasury) })
	err := c.memory.await(len(rows) * rowBytes)
	for some := range slices.Chunk(rows, ledger.MaxEntryEvents) {
		if err != nil {
			break
		}
		err = c.send(protocol.AppendFrame(nil, func(b []byte) []byte {
			for _, r := range some {
				r.totals.Head = rows[0].totals.Head
				b = protocol.AppendTotals(b, r.treasury, r.totals)
			}
			return b
		}))
	}
	return err
}
