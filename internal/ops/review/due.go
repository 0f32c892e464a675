package review

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/core/treasury"
	"quorate/internal/server/api/wire"
)

// MaxShown is how many requests a [Due] names.
const MaxShown = 20

// Due is what a resume would pay. Amounts are satoshis.
type Due struct {
	Requests     uint64          `json:"requests"`
	Amount       int64           `json:"amount"`
	HeldRequests uint64          `json:"held_requests"` // these are not paid for now
	Held         int64           `json:"held"`
	Largest      []client.Result `json:"largest"`
	Returning    []client.Result `json:"returning,omitempty"` // the largest held ones that lack only funds or volume
}

// DueIn returns the totals of a paused treasury.
func DueIn(b client.Balance) *Due {
	return &Due{Requests: b.Waiting, Amount: b.Owed, HeldRequests: b.HeldRequests, Held: b.Held}
}

// Add takes in another treasury's.
func (d *Due) Add(other *Due) {
	*d = Due{
		Requests: d.Requests + other.Requests, Amount: d.Amount + other.Amount, HeldRequests: d.HeldRequests + other.HeldRequests, Held: d.Held + other.Held,
		Largest: largest(append(d.Largest, other.Largest...)), Returning: largest(append(d.Returning, other.Returning...)),
	}
}

// FindLargest goes through the requests that wait. After an error it has the largest of those it saw.
func (d *Due) FindLargest(ctx context.Context, list func(context.Context, client.Query) (client.Page, error)) error {
	query := client.Query{Status: client.Received, Limit: wire.MaxPage}
	for more := d.Requests+d.HeldRequests > 0; more; {
		page, err := list(ctx, query)
		if err != nil {
			return err
		}
		for _, r := range page.Results {
			if strings.HasPrefix(r.Waiting, treasury.ReturningPrefix) {
				d.Returning = append(d.Returning, r)
			} else if !strings.HasPrefix(r.Waiting, treasury.HeldPrefix) {
				d.Largest = append(d.Largest, r)
			}
		}
		d.Largest, d.Returning = largest(d.Largest), largest(d.Returning)
		query.After, more = page.Next, page.More
	}
	return nil
}

func largest(list []client.Result) []client.Result {
	slices.SortStableFunc(list, func(a, b client.Result) int { return cmp.Compare(b.Amount, a.Amount) })
	return list[:min(len(list), MaxShown)]
}

// Unnamed returns how much of the amount is not in Largest. The reason why a request waits is one signer's
// word, so a liar could pass one off as held. The totals rest on enough signers, and would show the gap.
func (d *Due) Unnamed() int64 {
	rest := d.Amount
	for _, r := range d.Largest {
		rest -= r.Amount
	}
	return rest
}
