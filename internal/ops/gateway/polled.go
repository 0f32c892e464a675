package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/infile"
)

// Unconfirmed and frozen deposits make no events, so their webhooks come from polls. This file and herald.go have what the two share.

const (
	pollEvery = 2 * time.Second
	// readsAtOnce is how many a pass makes side by side. It may need one for each of thousands of treasuries.
	readsAtOnce = 32
)

// timed bounds one read. A whole pass has no bound, or one with too much to read would never end.
func timed[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultTimeout)
	defer cancel()
	return call(ctx)
}

// readEach returns a result for each item, in order, or the first error.
func readEach[I, R any](ctx context.Context, items []I, read func(context.Context, I) (R, error)) ([]R, error) {
	results := make([]R, len(items))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(readsAtOnce)
	for i, item := range items {
		reads.Go(func() (err error) {
			results[i], err = read(ctx, item)
			return err
		})
	}
	return results, reads.Wait()
}

// holdsUpAll reports whether a post has failed in a way that says nothing of its own message.
func holdsUpAll(err error) bool {
	no, answered := errors.AsType[rejection](err)
	return err != nil && (!answered || no.wait > 0 || no.status > http.StatusInternalServerError)
}

// eventsName says whose events a webhook follows, so that a file of another treasury's is noticed.
func (w *Webhook) eventsName() string { return w.Cursor.Fingerprint + "." + w.Cursor.Treasury }

// loadPolled reads a file into state, if it exists. sound then checks what was read.
func loadPolled(path, subject string, state any, sound func() bool) error {
	data, err := infile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if json.Unmarshal(data, state, json.RejectUnknownMembers(true)) != nil || !sound() {
		return fmt.Errorf("%s is damaged, or of another treasury: remove it, and the back end hears of each %s anew", path, subject)
	}
	return nil
}

// screenedCounts returns how many deposits each of some treasuries has ever frozen.
func screenedCounts(ctx context.Context, c *client.Client, treasuries []uint32) (map[uint32]uint64, error) {
	balances, err := readEach(ctx, treasuries, func(ctx context.Context, treasury uint32) (client.Balance, error) {
		return timed(ctx, c.Treasury(treasury).Balance)
	})
	counts := map[uint32]uint64{}
	for i, b := range balances {
		counts[treasuries[i]] = b.Screened
	}
	return counts, err
}
