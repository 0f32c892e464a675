package review

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThousandsOfTreasuriesAreReadSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 500 * time.Millisecond
		numbers, began := make([]uint32, 10_000), time.Now()
		for i := range numbers {
			numbers[i] = uint32(3 * i)
		}
		dues, err := ReadDues(t.Context(), numbers, func(_ context.Context, n uint32) (*Due, error) {
			time.Sleep(trip)
			return &Due{Amount: int64(n)}, nil
		})
		require.NoError(t, err)
		require.Less(t, time.Since(began), 200*trip)
		for i, due := range dues {
			require.EqualValues(t, numbers[i], due.Amount)
		}
	})
}
