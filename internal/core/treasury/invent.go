package treasury

import (
	"bytes"
	"fmt"
	"math/rand/v2"

	"quorate/internal/base/store"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// InventPast writes the records and the id index of about count requests that were never made, for benchmarks, and
// returns their number. They fit any charter. The index is as a real one, and the records are as many, but are blank.
func InventPast(kv store.KV, count uint64) (_ uint64, err error) {
	defer paged.Catch(&err)
	s := paged.New(kv)
	var b store.Batch
	flush := func(size int) {
		if s.Size() >= size && err == nil {
			b.Reset()
			err = s.Flush(&b)
		}
	}
	count = ids.Invent(s, spaceIDs, count, func() { flush(1 << 20) })
	blank := bytes.Repeat([]byte{0, 0, 0, 0, 1}, recordsInPage) // refused
	random := rand.NewChaCha8([32]byte{})
	for page := uint64(0); page < count/recordsInPage && err == nil; page++ {
		if s.Set(recordKey(page), blank); page*recordsInPage%checksInPage == 0 {
			checks := make([]byte, checksInPage*checkSize)
			_, _ = random.Read(checks)
			s.Set(checksKey(page*recordsInPage+1), checks)
		}
		flush(1 << 20)
	}
	flush(0)
	return count, err
}

// AdoptPast has a treasury that was just founded go on from what [InventPast] wrote to the same store.
func AdoptPast(kv store.KV, c *charter.Charter, count uint64) error {
	return goOnFrom(kv, c, horizon{last: count})
}

// Skip has a treasury that was just founded number its requests as an old one would, though it has no earlier ones. The
// simulation reaches large numbers so. Every signer of the group must do the same.
func Skip(kv store.KV, c *charter.Charter, count uint64) error {
	return goOnFrom(kv, c, horizon{last: count, skipped: count})
}

func goOnFrom(kv store.KV, c *charter.Charter, h horizon) error {
	t, err := Open(kv, c.Founding())
	if err != nil {
		return err
	}
	t.group().records.count, t.group().records.horizon, t.dirty = h.last, h, true
	t.group().books = newBooks(t.store, h.last, 0)
	return t.Flush(nil)
}

// Age has a treasury that was just founded record some refusals, and keep only so many requests recent. A short test
// then gets old ones. Every signer of the group must do the same.
func Age(kv store.KV, c *charter.Charter, refusals, recent uint64) error {
	t, err := Open(kv, c.Founding())
	if err != nil {
		return err
	}
	rs := &t.group().records
	for range refusals {
		w := request.Withdrawal{ID: fmt.Sprint("aged-", rs.count+1), Script: t.first().wallet.Script(), Amount: 1000}
		rs.add(hashID(0, w.ID), 0, [32]byte{}, &w, request.CodeAmountLimit)
	}
	rs.horizon.recent, t.dirty = recent, true
	return t.Flush(nil)
}
