package salvage

import (
	"fmt"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// Records is what the requesters say that they sent. The successor pays none of those ids.
type Records struct {
	Sent []Sent
	// From names those who have given all that they sent, even if that is nothing.
	From []string
}

// Sent is a withdrawal from a requester's own records.
type Sent struct {
	Requester string
	client.Withdrawal
}

type name struct{ requester, id string }

func nameOf(r *request.Record) name { return name{r.Requester, r.ID} }

// Unheard is the requesters whose records are needed, and missing.
type Unheard []string

func (u Unheard) Error() string {
	return fmt.Sprintf("the data folder may have forgotten requests of %s, and a refusal leaves no trace on the ledger", strings.Join(u, ", "))
}

// allHeard fails unless every requester has given its records. No folder shows that it is up to date,
// and the successor would pay an id whose refusal is forgotten.
func (rs Records) allHeard(disk treasury.Remains) error {
	if missing := slices.DeleteFunc(disk.Requesters(), func(name string) bool { return slices.Contains(rs.From, name) }); len(missing) > 0 {
		return Unheard(missing)
	}
	return nil
}

// record returns the withdrawal as an unpaid request with no number.
func (w *Sent) record(disk treasury.Remains) (r request.Record, err error) {
	r = request.Record{Requester: w.Requester, ID: w.ID, Amount: bitcoin.Amount(w.Amount), Status: request.Received}
	if r.Script, err = bitcoin.ParseAddress(disk.Charter().Network, w.Address); err != nil {
		return r, fmt.Errorf("%s's request %q: %w", w.Requester, w.ID, err)
	}
	if !disk.Knows(w.Requester) {
		return r, fmt.Errorf("the data folder knows no requester %q; if one of exactly that name was listed later, give it with --new-requester", w.Requester)
	}
	return r, nil
}

// forgotten returns the sent ids that the signer lacks, in the records' order, each with every address and amount that
// it was sent for.
func (rs Records) forgotten(disk treasury.Remains) (ids [][]request.Record, err error) {
	places, seen := map[name]int{}, map[withdrawal]bool{}
	for _, w := range rs.Sent {
		r, err := w.record(disk)
		if err != nil {
			return nil, err
		}
		if number, err := disk.Number(&r); err != nil {
			return nil, err
		} else if number != 0 || seen[withdrawalOf(&r)] {
			continue
		}
		place, again := places[nameOf(&r)]
		if !again {
			place, places[nameOf(&r)], ids = len(ids), len(ids), append(ids, nil)
		}
		ids[place], seen[withdrawalOf(&r)] = append(ids[place], r), true
	}
	return ids, nil
}
