package treasury_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

type bytesRead struct {
	store.KV
	bytes int
}

func (c *bytesRead) Get(key []byte) ([]byte, error) {
	value, err := c.KV.Get(key)
	c.bytes += len(value)
	return value, err
}

func TestRefusedAndPendingRequestsAreFoundWithoutReadingTheOthers(t *testing.T) {
	disk := &bytesRead{KV: memstore.New().State}
	w := treasurytest.New(disk, treasurytest.Coins(20_000, 100_000_000), func(c *charter.Charter) {
		c.Policy.MaxAmount, c.Policy.Controls = 1_000_000, charter.Controls{ReviewAbove: 100_000, Delay: 24 * time.Hour}
	})
	w.ConfirmAfter = 10
	// They lie at the edges of pages, of records and of the index.
	refused, pending := []uint64{1, 64, 129, 70_000, 131_072, 139_999}, []uint64{2, 256, 30_000, 131_073, 135_000}
	const cancelled = 30_000
	for n := uint64(1); n <= 140_000; n++ {
		switch {
		case slices.Contains(refused, n):
			w.Withdraw(fmt.Sprint(n), 2_000_000)
		case slices.Contains(pending, n):
			w.Withdraw(fmt.Sprint(n), 200_000)
		default:
			w.Withdraw(fmt.Sprint(n), 50_000)
		}
		if n%500 == 0 {
			w.Step()
		}
	}
	w.Send(request.Withdrawal{ID: fmt.Sprint(cancelled), Cancel: true})
	w.Settle(50)
	check(w.Flush(nil))
	w.Reopen()
	disk.bytes = 0

	for status, want := range map[request.Status][]uint64{
		request.Refused: slices.Insert(slices.Clone(refused), 3, cancelled), request.Pending: slices.Delete(slices.Clone(pending), 2, 3),
	} {
		numbers := func(page []request.Record, _ uint64, more bool, err error) (numbers []uint64) {
			require.NoError(t, err)
			require.False(t, more, "one call lists all that are %s", status)
			for _, r := range page {
				numbers = append(numbers, r.Number)
			}
			return numbers
		}
		require.Equal(t, want, numbers(w.First().List("", status, 0, 100)))
		slices.Reverse(want)
		require.Equal(t, want, numbers(w.First().ListNewest("", status, 0, math.MaxUint64, 100)))
	}
	for status, want := range map[request.Status][]uint64{request.Refused: append(refused, cancelled), request.Pending: pending} {
		var got []uint64
		for cursor := uint64(0); cursor < w.Cursor(); {
			events, next, err := w.Events(cursor, w.Cursor(), treasury.Filter{Statuses: 1 << status}, 2)
			require.NoError(t, err)
			for _, e := range events {
				got = append(got, e.Record.Number)
			}
			cursor = next
		}
		require.Equal(t, want, got, status)
	}
	require.Less(t, disk.bytes, 1<<20, "the records take 10 MB")
}
