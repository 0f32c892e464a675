package payouts

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/server/api/wire"
)

const lookupsAtOnce = 4

// ErrOnTheirWay marks the error of a sound file whose new rows must wait, while others are being paid.
var ErrOnTheirWay = errors.New("rows that were sent before are still on their way; run the same file again, with the same ids")

// Client is the part of [client.Client] that a payout needs. None of these believes one signer.
type Client interface {
	Charter() *client.Charter
	Number() uint32
	PublicKey() ed25519.PublicKey
	Status(ctx context.Context, ids ...string) ([]client.Result, error)
	List(ctx context.Context, q client.Query) (client.Page, error)
	Rules(ctx context.Context) (client.Rules, error)
	Balance(ctx context.Context) (client.Balance, error)
	EstimateInParts(ctx context.Context, withdrawals []client.Withdrawal, each func([]client.Estimate)) error
	SendTogether(ctx context.Context, list []client.Sending)
}

// Plan is a file's rows beside what the treasury knows of each.
type Plan struct {
	Rows []Row
	// Results has one entry for each row. Pay brings it up to date.
	Results []client.Result
	// New counts the rows that the treasury had not seen, and NewAmount adds them up.
	New       int
	NewAmount int64
	// Fees is what the new rows are expected to cost.
	Fees int64
	// Ambiguous counts those of the new rows that may turn out to have been sent under a retired name.
	Ambiguous int
	// Foreign says that the earlier results show requests that this requester doesn't have.
	// The new results will lack them, so they must not take the place of the old.
	Foreign bool

	client  Client
	payers  []string   // see [Sender.payers]
	earlier []Row      // what the last results show as sent
	dropped []recalled // rows that an unfinished run sent, and that the file now lacks
	kept    []recalled // rows that were sent before, and are now left out
}

// Prepare looks every row up, and sends nothing. It refuses a file that is another sender's, or contradicts earlier
// requests. It also refuses one of which the treasury might refuse a row, because the refusal of a
// request is final for its id. It calls progress with the number of requests that it has read or estimated.
func Prepare(ctx context.Context, c Client, sender Sender, f *File, progress func(read int64)) (_ *Plan, err error) {
	p := &Plan{Rows: f.Rows, client: c, payers: sender.payers(), earlier: f.earlier}
	if err := p.checkPayers(); err != nil {
		return nil, err
	}
	var read int64
	count := func(n int) { read += int64(n); progress(read) }
	if p.Results, err = lookUp(ctx, c, idsOf(f.Rows), count); err != nil {
		return nil, err
	}
	if err := errors.Join(p.countNew(), p.checkRepeats(ctx, f, count)); err != nil {
		return nil, err
	}
	if err := p.checkNewIDs(f); err != nil {
		return nil, err
	}
	if p.New > 0 {
		err = p.checkAdmission(ctx, count)
	}
	if _, mend := errors.AsType[*Problems](err); err != nil && !mend && p.Tally().Pending > 0 {
		err = fmt.Errorf("%w\n%d %w", err, p.Tally().Pending, ErrOnTheirWay)
	}
	if err != nil {
		return nil, err
	}
	return p, nil
}

// countNew adds up the new rows, and refuses any other that is not the request that its id stands for.
// An id that was cancelled before any use stands for none.
func (p *Plan) countNew() error {
	var problems Problems
	for i, row := range p.Rows {
		if known := p.Results[i]; known.Status == client.Unknown {
			p.New++
			if known.Error != nil {
				p.Ambiguous++
			}
			p.NewAmount = min(p.NewAmount+row.Amount, int64(bitcoin.MaxAmount)+1)
		} else if known.Address != "" && paymentOf(row.Address, row.Amount) != paymentOf(known.Address, known.Amount) {
			problems.add(row.Line, "conflict: the id %q already stands for %d satoshis to %s", row.ID, known.Amount, known.Address)
		}
	}
	return problems.err()
}

func idsOf(rows []Row) []string {
	ids := make([]string, len(rows))
	for i, row := range rows {
		ids[i] = row.ID
	}
	return ids
}

func lookUp(ctx context.Context, c Client, ids []string, count func(int)) ([]client.Result, error) {
	results := make([]client.Result, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupsAtOnce)
	rest := results
	for chunk := range slices.Chunk(ids, wire.MaxIDs) {
		into := rest[:len(chunk)]
		rest = rest[len(chunk):]
		group.Go(func() error {
			found, err := c.Status(ctx, chunk...)
			copy(into, found)
			if no, ok := errors.AsType[*client.Error](err); ok && no.Code == client.CodeAmbiguous && len(found) == len(chunk) {
				return nil // sending the row settles it
			}
			return err
		})
		count(len(chunk))
	}
	return results, group.Wait()
}
