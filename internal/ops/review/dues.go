package review

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// duesAtOnce is how many treasuries are read side by side. Each takes a few trips through the order, and nothing is paid meanwhile.
const duesAtOnce = 64

// ReadDues returns what read gives for each treasury, in the same order.
func ReadDues(ctx context.Context, treasuries []uint32, read func(context.Context, uint32) (*Due, error)) ([]*Due, error) {
	dues := make([]*Due, len(treasuries))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(duesAtOnce)
	for i, n := range treasuries {
		reading.Go(func() (err error) {
			if err = ctx.Err(); err == nil {
				dues[i], err = read(ctx, n)
			}
			return err
		})
	}
	return dues, reading.Wait()
}
