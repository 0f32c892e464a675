package payouts

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/api/wire"
	"quorate/internal/bitcoin"
)

const (
	lookupsAtOnce = 4
	// Ids that lost their leading zeros are looked for at up to maxPadded digits, in a sample of
	// rows: a spreadsheet damages a whole column, and each row costs a look-up for every width.
	maxPadded     = 20
	paddedSamples = 1000
)

// Client is the part of [client.Client] that a payout needs.
type Client interface {
	Charter() *client.Charter
	Status(ctx context.Context, ids ...string) ([]client.Result, error)
	Balance(ctx context.Context) (client.Balance, error)
	Send(ctx context.Context, w client.Withdrawal, progress func(client.Result, error))
}

// Plan is a file's rows beside what the treasury knows of each.
type Plan struct {
	Rows []Row
	// Results has one entry for each row. Pay brings it up to date.
	Results []client.Result
	// New counts the rows that the treasury had not seen, and NewAmount adds them up.
	New       int
	NewAmount int64

	client Client
}

// Prepare looks every row up, and sends nothing. It refuses a file that contradicts earlier
// requests. It also refuses one that the treasury clearly can't afford, because the refusal of a
// request is final for its id.
func Prepare(ctx context.Context, c Client, rows []Row) (*Plan, error) {
	ids := make([]string, len(rows))
	for i, row := range rows {
		ids[i] = row.ID
	}
	results, err := lookUp(ctx, c, ids)
	if err != nil {
		return nil, err
	}
	p := &Plan{Rows: rows, Results: results, client: c}
	var problems Problems
	var numbered []Row
	for i, row := range rows {
		if known := results[i]; known.Status == client.Unknown {
			p.New++
			p.NewAmount = min(p.NewAmount+row.Amount, int64(bitcoin.MaxAmount)+1)
			if isDigits(row.ID) {
				numbered = append(numbered, row)
			}
		} else if !p.same(row, known) {
			problems.add(row.Line, "conflict: the id %q already stands for %d satoshis to %s", row.ID, known.Amount, known.Address)
		}
	}
	if err := p.findLostZeros(ctx, numbered, &problems); err != nil {
		return nil, err
	}
	if err := problems.err(); err != nil {
		return nil, err
	}
	balance, err := c.Balance(ctx)
	if err != nil {
		return nil, err
	}
	if p.NewAmount > balance.Balance {
		return nil, fmt.Errorf("nothing was sent: the new rows come to %d satoshis, and the treasury has %d", p.NewAmount, balance.Balance)
	}
	return p, nil
}

// findLostZeros objects to a new id such as 123 when 00123 asked for the very same payment.
func (p *Plan) findLostZeros(ctx context.Context, numbered []Row, problems *Problems) error {
	var ids []string
	var owners []Row
	for i := 0; i < len(numbered); i += 1 + len(numbered)/paddedSamples {
		for id := "0" + numbered[i].ID; len(id) <= maxPadded; id = "0" + id {
			ids, owners = append(ids, id), append(owners, numbered[i])
		}
	}
	results, err := lookUp(ctx, p.client, ids)
	if err != nil {
		return err
	}
	for i, known := range results {
		if row := owners[i]; known.Status != client.Unknown && known.Status != client.Refused && p.same(row, known) {
			problems.add(row.Line, "the id %q seems to have lost its leading zeros: %q is the same payment, and is already %v", row.ID, ids[i], known.Status)
		}
	}
	return nil
}

// same compares scripts, because one address has more than one spelling.
func (p *Plan) same(row Row, known client.Result) bool {
	network := p.client.Charter().Network
	asked, _ := bitcoin.ParseAddress(network, row.Address) // Read has checked it
	recorded, err := bitcoin.ParseAddress(network, known.Address)
	return err == nil && row.Amount == known.Amount && bytes.Equal(asked, recorded)
}

func lookUp(ctx context.Context, c Client, ids []string) ([]client.Result, error) {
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
			return err
		})
	}
	return results, group.Wait()
}
