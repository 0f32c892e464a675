package salvage

import (
	"fmt"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
)

// Records is what the requesters say that they sent. The successor pays none of those ids.
type Records struct {
	Sent []Sent
	// From names those who have given all that they sent, even if that is nothing.
	From []string
	// Everywhere is the same for all treasuries. Only its names are not those of [request.Qualify].
	Everywhere []string
	// Later names requesters that were first listed after the signer's state.
	Later []string
	// FewFolders says that too few data folders are left to show all that the group decided. The records stand in for them.
	FewFolders bool
}

// Sent is a withdrawal from a requester's own records.
type Sent struct {
	Requester string
	client.Withdrawal
}

func (rs Records) eachRequester(each func(requester string)) {
	for _, requester := range rs.From {
		each(requester)
	}
	for _, w := range rs.Sent {
		each(w.Requester)
	}
}

type name struct{ requester, id string }

func nameOf(r *request.Record) name { return name{r.Requester, r.ID} }

// Unheard is the requesters whose records are needed, and missing.
type Unheard []string

func (u Unheard) Error() string {
	const named = 20
	if more := len(u) - named; more > 0 {
		u = append(u[:named:named], fmt.Sprintf("and %d more", more))
	}
	return fmt.Sprintf("the data folder may have forgotten requests of %s, and a refusal leaves no trace on the ledger", strings.Join(u, ", "))
}

// allHeard fails unless every requester has given its records. No folder shows that it is up to date,
// and the successor would pay an id whose refusal is forgotten. A treasury that the signer never knew needs someone's.
func (rs Records) allHeard(disk treasury.Remains) error {
	given, treasuries := map[string]bool{}, map[uint32]bool{}
	for _, requester := range rs.From {
		n, _ := request.SplitRequester(requester)
		given[requester], treasuries[n] = true, true
	}
	all, err := disk.Requesters()
	missing := slices.DeleteFunc(all, func(requester string) bool {
		_, name := request.SplitRequester(requester)
		return given[requester] || slices.Contains(rs.Everywhere, name)
	})
	for n := disk.KnownTreasuries(); n < disk.Treasuries() && len(rs.Everywhere) == 0; n++ {
		if !treasuries[n] {
			missing = append(missing, fmt.Sprint("whoever used treasury ", n))
		}
	}
	if err == nil && len(missing) > 0 {
		return Unheard(missing)
	}
	return err
}

// heard is what the records add to a signer's own.
type heard struct {
	// forgotten is the ids that the signer lacks, in the records' order, each with every address and amount that it was sent for.
	forgotten [][]request.Record
	// others is the further addresses and amounts of the ids that the signer has refused.
	others map[name][]handover.Content
}

// against also tells disk of the requesters that only the records name. It adds no treasury: a requester can send to any number.
func (rs Records) against(disk treasury.Remains) (h heard, err error) {
	known, err := rs.introduce(disk)
	if err != nil {
		return h, err
	}
	places, seen := map[name]int{}, map[withdrawal]bool{}
	h.others = map[name][]handover.Content{}
	for _, w := range rs.Sent {
		if !known[w.Requester] {
			return h, fmt.Errorf("the data folder knows no requester %q; if one of exactly that name was listed later, give it with --new-requester", w.Requester)
		}
		r, own, err := w.lookUp(disk)
		if err != nil {
			return h, err
		} else if content := handover.ContentOf(&r); own.Status == request.Refused && content != handover.ContentOf(&own) {
			h.others[nameOf(&own)] = append(h.others[nameOf(&own)], content)
		}
		if own.Number != 0 || seen[withdrawalOf(&r)] {
			continue
		}
		place, again := places[nameOf(&r)]
		if !again {
			place, places[nameOf(&r)], h.forgotten = len(h.forgotten), len(h.forgotten), append(h.forgotten, nil)
		}
		h.forgotten[place], seen[withdrawalOf(&r)] = append(h.forgotten[place], r), true
	}
	return h, nil
}

// introduce returns the set of all requesters. In a treasury that the signer never knew, those are the records'.
func (rs Records) introduce(disk treasury.Remains) (map[string]bool, error) {
	for _, requester := range rs.Later {
		if err := disk.AddRequester(requester); err != nil {
			return nil, err
		}
	}
	all, err := disk.Requesters()
	known := map[string]bool{}
	for _, requester := range all {
		known[requester] = true
	}
	rs.eachRequester(func(requester string) {
		if n, _ := request.SplitRequester(requester); err == nil && !known[requester] && n >= disk.KnownTreasuries() {
			known[requester], err = true, disk.AddRequester(requester)
		}
	})
	return known, err
}

// lookUp returns the withdrawal as an unpaid request with no number, and the signer's record of its id, if any.
func (w *Sent) lookUp(disk treasury.Remains) (r, own request.Record, err error) {
	r = request.Record{Requester: w.Requester, ID: w.ID, Amount: bitcoin.Amount(w.Amount), Status: request.Received}
	if r.Script, err = bitcoin.ParseAddress(disk.Charter().Network, w.Address); err != nil {
		return r, own, fmt.Errorf("%s's request %q: %w", w.Requester, w.ID, err)
	}
	number, err := disk.Number(&r)
	if err == nil && number != 0 {
		own, err = disk.Request(number)
	}
	return r, own, err
}
