package node

import (
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
)

// stretchPages is how many page numbers one goroutine reads at a start.
const stretchPages = 16

// loadCoins reads an account's coins, and checks them against its totals.
func loadCoins(kv store.Reader, a *account) error {
	s := &a.coins
	if err := s.loadPages(kv, a.number); err != nil {
		return err
	}
	err := decodeAll(kv, positionKey(spendSpace, a.number, 0), positionKey(spendSpace, a.number+1, 0), func(_ uint64, in *codec.Reader) {
		for in.Len() > 0 && in.Err() == nil {
			at := in.Uvarint()
			s.markSpent(coinRef{uint32(at >> 16), uint16(at)})
		}
	})
	if err != nil {
		return err
	}
	err = decodeAll(kv, positionKey(sweepSpace, a.number, 0), positionKey(sweepSpace, a.number, 1), func(_ uint64, in *codec.Reader) {
		s.sweep = sweep{next: uint32(in.Int(math.MaxUint32)), end: uint32(in.Int(math.MaxUint32)), head: in.Uvarint()}
	})
	if err != nil {
		return err
	}
	for _, p := range s.pages {
		p.taken = *p.spent.Clone()
	}
	s.finder.fill(s.pages)
	return a.checkCoins()
}

// loadPages reads stretches of pages side by side.
func (s *coinSet) loadPages(kv store.Reader, account uint32) error {
	starts, err := findStretches(kv, account)
	if err != nil {
		return err
	}
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	stretches := make([][]*page, len(starts))
	for i, start := range starts {
		reading.Go(func() (err error) {
			stretches[i], err = readPages(kv, partKey(account, start, 0), partKey(account, start+stretchPages, 0))
			return err
		})
	}
	err = reading.Wait()
	for _, p := range slices.Concat(stretches...) {
		s.open(p)
	}
	return err
}

// findStretches returns the number of each one's first page. It skips the numbers whose pages are gone.
func findStretches(kv store.Reader, account uint32) (starts []uint32, err error) {
	for from := uint32(0); ; from = starts[len(starts)-1] + stretchPages {
		before := len(starts)
		err := kv.Scan(partKey(account, from, 0), partKey(account+1, 0, 0), func(key, _ []byte) bool {
			starts = append(starts, uint32(sequenceOf(key)/maxParts))
			return false
		})
		if err != nil || len(starts) == before {
			return starts, err
		}
	}
}

func readPages(kv store.Reader, from, to []byte) (pages []*page, err error) {
	err = decodeAll(kv, from, to, func(key uint64, in *codec.Reader) {
		if number := uint32(key / maxParts); len(pages) == 0 || pages[len(pages)-1].number != number {
			pages = append(pages, &page{number: number})
		}
		p := pages[len(pages)-1]
		if uint64(p.parts) != key%maxParts {
			in.Fail("part %d of its page is missing", p.parts)
		}
		p.readPart(in)
	})
	return pages, err
}

func (a *account) checkCoins() error {
	var (
		count   uint64
		unspent bitcoin.Amount
	)
	for _, p := range a.coins.pages {
		for _, i := range p.unspent {
			count, unspent = count+1, unspent+p.coins[i].amount()
		}
	}
	if t := a.totals; count != t.Coins || unspent != t.Unspent {
		return fmt.Errorf("%w: %d coins hold %d satoshis, but the totals have %d and %d", store.ErrCorrupt, count, unspent, t.Coins, t.Unspent)
	}
	return nil
}
