package node

import (
	"cmp"
	"sort"

	"github.com/bits-and-blooms/bitset"

	"quorate/internal/bitcoin"
)

const (
	// maxIndex is the highest output index of a coin. No transaction within the limit on size has
	// that many outputs, and it leaves 51 bits for the amount, which hold [bitcoin.MaxAmount].
	maxIndex  = 1<<indexBits - 1
	indexBits = 13
	// maxHistory bounds an account's coins and transactions together, so that 32 bits can number them.
	maxHistory  = 1 << 31
	historyFull = "the address has had as many coins and transactions as a node can hold"

	pageCoins = 1 << 16
)

// coinSet is every coin that an account has ever had, the mempool's included. It only grows, and
// holds almost no pointers, so the garbage collector needn't read it. Coins are numbered from 0.
type coinSet struct {
	records map[bitcoin.TxID]record
	pages   [][]coin // so that growing never copies much
	count   uint32
	taken   bitset.BitSet // by number: a transaction spends it, confirmed or not
}

// record is the outputs of one transaction that pay the account.
type record struct {
	position uint32 // of its entry, which may not be shown yet; 0 until there is one
	first    uint32 // its coins have numbers from here, by rising index
	count    uint16
	deposit  bool
}

// coin is an amount above an output index.
type coin uint64

func (c coin) index() uint32          { return uint32(c & maxIndex) }
func (c coin) amount() bitcoin.Amount { return bitcoin.Amount(c >> indexBits) }

func (s *coinSet) full() bool { return int(s.count)+len(s.records) >= maxHistory }

func (s *coinSet) coin(number uint32) coin { return s.pages[number/pageCoins][number%pageCoins] }

// add lists a transaction's coins after those that r has already, which must be the newest.
func (s *coinSet) add(id bitcoin.TxID, r record, coins []bitcoin.Coin) {
	r.first, r.count = s.count-uint32(r.count), r.count+uint16(len(coins))
	s.records[id] = r
	for _, c := range coins {
		if s.count%pageCoins == 0 {
			s.pages = append(s.pages, make([]coin, 0, min(s.count, pageCoins)))
		}
		last := &s.pages[len(s.pages)-1]
		*last = append(*last, coin(c.Amount)<<indexBits|coin(c.Index))
		s.count++
	}
}

// find returns the number of the coin with this index among r's.
func (s *coinSet) find(r record, index uint32) (number uint32, found bool) {
	if index < uint32(r.count) && s.coin(r.first+index).index() == index { // as with minted coins
		return r.first + index, true
	}
	i, found := sort.Find(int(r.count), func(i int) int { return cmp.Compare(index, s.coin(r.first+uint32(i)).index()) })
	return r.first + uint32(i), found
}

// appendChange appends the outputs of tx that pay script.
func appendChange(dst []bitcoin.Coin, tx *bitcoin.Tx, script []byte) []bitcoin.Coin {
	for i, out := range tx.Outputs {
		if out.Pays(script) {
			dst = append(dst, bitcoin.Coin{Outpoint: bitcoin.Outpoint{TxID: tx.TxID, Index: uint32(i)}, Amount: out.Amount})
		}
	}
	return dst
}
