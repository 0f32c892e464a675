// Package succession is the operators' side of replacing a group: it reads a closed group's handover
// from its signers, and makes and checks the charter of its successor.
//
// The order of the steps is in docs/succession.md and docs/salvage.md.
// Package treasury/handover has the file's format.
package succession

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/outfile"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/listing"
)

// File is the kind of file that [Export] writes.
var File = outfile.StartingWith("a handover file", regexp.QuoteMeta(handover.Magic))

// Group is a client of the group that closes, under an operator's key.
type Group interface {
	Charter() *charter.Charter
	Handover(context.Context) (client.Handover, error)
	Unassigned(ctx context.Context, page uint64) (client.Unassigned, error)
	List(context.Context, client.Query) (client.Page, error)
}

// Closing is a [Group] that may have several treasuries. Its client is that of treasury 0.
type Closing interface {
	Group
	Committee() *charter.Committee // as of its last answer
	Bequests(ctx context.Context, from uint32) (client.Bequests, error)
	HandoverRequests(ctx context.Context, after uint64) (client.Page, error)
}

// Summary says what a handover holds.
type Summary struct {
	charter.Predecessor
	Confirmed, Refused uint64
	Unpaid             uint64 // held when the group closed, or open when it halted, and so never paid
	Ambiguous          uint64 // never to be paid either, but they may have a payment
	Unassigned         int    // payments
	Outdated           string // the treasuries whose rules have changed since the close
}

// Counter returns a function that adds a request of a group's handover with this header.
func (s *Summary) Counter(c *charter.Charter, h handover.Header) func(*request.Record) {
	s.Unassigned = len(h.Unassigned)
	unassigned, unproven := ContentsOf(h.Unassigned), h.Salvage == charter.InDoubt && c.OnBitcoin()
	return func(r *request.Record) {
		switch {
		case r.Status == request.Confirmed:
			s.Confirmed++
		case r.Status == request.Refused:
			s.Refused++
		case unassigned.Fits(r) || unproven || r.Number <= h.Unproven:
			s.Ambiguous++
		default:
			s.Unpaid++
		}
	}
}

// Contents is a set of addresses and amounts, each in one treasury.
type Contents map[handover.Payment]bool

// ContentsOf returns those of some payments.
func ContentsOf(payments []handover.Payment) Contents {
	set := Contents{}
	for _, p := range payments {
		set[handover.Payment{Content: p.Content, Treasury: p.Treasury}] = true
	}
	return set
}

// Fits reports whether the set has a request's treasury, address and amount.
func (set Contents) Fits(r *request.Record) bool {
	return set[handover.Payment{Content: handover.ContentOf(r), Treasury: r.Treasury()}]
}

// Export writes a closed group's handover. Enough signers vouch for every part of it to include an
// honest one. It calls progress with the number of requests read so far.
func Export(ctx context.Context, g Closing, to io.Writer, progress func(read int64)) (Summary, error) {
	return export(ctx, g, Lineage, true, to, progress)
}

// export can leave the rejections out, as releases up to 0.7.0 did.
func export(ctx context.Context, g Closing, earlier func(*charter.Committee) string, withRejections bool, to io.Writer, progress func(int64)) (s Summary, err error) {
	c := g.Charter()
	told, err := g.Handover(ctx)
	switch {
	case err != nil:
		return s, err
	case !told.Closed:
		return s, errors.New("the group still admits requests; close it first, with 'quorate succession close'")
	case told.Unsettled > 0 && told.Treasuries == 0:
		return s, fmt.Errorf("%d admitted requests are not confirmed yet; 'quorate health' says if something holds them up", told.Unsettled)
	}
	header := handover.Header{Fingerprint: c.Fingerprint(), Address: c.Address(), Requests: told.Requests, Names: told.Names, Treasuries: told.Treasuries, Earlier: earlier(g.Committee())}
	header.Unproven = c.Unproven()
	if header.Unassigned, err = readUnassigned(ctx, g); err != nil {
		return s, err
	}
	w, count := handover.NewWriter(to, header), s.Counter(c, header)
	if s.Outdated, err = copyBequests(ctx, g, w, told.Treasuries, progress); err != nil {
		return s, err
	}
	for page, err := range listing.Pages(ctx, listOf(g, told)) {
		for i := 0; i < len(page.Results) && err == nil; i++ {
			var r request.Record
			if r, err = recordOf(c.Network, &page.Results[i]); err == nil {
				count(&r)
				if withRejections {
					r.Rejections = page.Results[i].Rejections.All()
				}
				err = w.Add(&r)
			}
		}
		if err != nil {
			return s, fmt.Errorf("listing requests: %w", err)
		}
		progress(int64(page.Next))
	}
	s.Predecessor, err = w.Close()
	return s, err
}

func recordOf(network bitcoin.Network, told *client.Result) (r request.Record, err error) {
	r = request.Record{Number: told.Number, Requester: request.Qualify(told.Treasury, told.Requester), ID: told.ID, Amount: bitcoin.Amount(told.Amount), Status: told.Status, Vout: told.Vout}
	r.Adopted = told.Adopted
	if told.Error != nil {
		r.Refusal = told.Error.Code
	}
	if !r.Barred() {
		r.Script, err = bitcoin.ParseAddress(network, told.Address)
	}
	if err == nil && told.Status == request.Confirmed {
		r.TxID, err = bitcoin.ParseTxID(told.TxID)
	}
	return r, err
}

// Charter returns c as the successor of the group behind a handover file.
func Charter(c *charter.Charter, file io.Reader) (*charter.Charter, error) {
	in, err := handover.NewReader(file)
	if err != nil {
		return nil, err
	}
	if err := checkHeir(c, in); err != nil {
		return nil, err
	}
	if slices.Contains(strings.Fields(in.Earlier), c.Address()) {
		return nil, rules.EarlierGroup(c.Address())
	}
	successor := *c
	if successor.Predecessor, err = in.Each(func(*request.Record) error { return nil }); err != nil {
		return nil, err
	}
	return charter.New(successor)
}

// Check fails unless a charter begins with every id and outcome of the group, as its signers tell them.
func Check(ctx context.Context, g Closing, successor *charter.Charter, progress func(read int64)) (s Summary, err error) {
	if err := successor.CheckSucceeds(g.Charter()); err != nil {
		return s, err
	}
	told, err := g.Handover(ctx)
	if err == nil && told.Closed {
		err = checkFirst(ctx, g, told, successor)
	}
	if err == nil {
		err = checkNoneRetired(g.Committee(), "this group", successor)
	}
	if err != nil {
		return s, err
	}
	earlier := func(last *charter.Committee) string { return LineageFor(last, successor.Predecessor.Earlier) }
	s, err = export(ctx, g, earlier, true, io.Discard, progress)
	if err == nil && s.Predecessor != successor.Predecessor && s.Refused > 0 {
		if older, err := export(ctx, g, earlier, false, io.Discard, progress); err != nil || older.Predecessor == successor.Predecessor {
			return older, err
		}
	}
	if err == nil && s.Predecessor != successor.Predecessor {
		err = fmt.Errorf("the charter begins with %d requests and the digest %x, but this group's handover has %d and %x: don't accept it",
			successor.Predecessor.Requests, successor.Predecessor.Digest, s.Requests, s.Digest)
		if s.Treasuries > 0 && g.Committee().HasRetired() {
			err = fmt.Errorf("%w. If release 0.7.0 wrote that handover, its policies list a retired identity; %s", err, foundAgain)
		}
	}
	return s, err
}

// Lineage returns the [charter.Predecessor.Earlier] of a group's successor. The group's later wallets come first: on Bitcoin,
// only its keys show that a sweep from one brings no new money.
func Lineage(last *charter.Committee) string {
	lineage := last.Charter.Predecessor.Lineage()
	for _, wallet := range last.Wallets()[1:] {
		lineage = strings.TrimSpace(wallet.Address() + " " + lineage)
	}
	return lineage
}

// CheckWallets fails unless a committee of a group's predecessor has every wallet that the group's charter names.
func CheckWallets(heir *charter.Charter, old *charter.Committee) error {
	if !strings.HasSuffix(heir.Predecessor.Earlier, Lineage(old)) || heir.Predecessor.Earlier == Lineage(old) {
		return nil // an earlier release may have named fewer groups
	}
	return fmt.Errorf("the predecessor, %s: %w", heir.Predecessor.Address, ledger.ErrLaterWallet)
}

// LineageFor returns the earlier groups that a group's handover must name, given those that it does. Releases up to 0.5.0
// name none, and can hand over any group whose charter has no key that is new to them.
func LineageFor(last *charter.Committee, named string) string {
	if before := last.Charter.Predecessor; named != "" || before.Earlier != "" || before.Salvage != "" || last.Wallet().Number() > 0 {
		return Lineage(last)
	}
	return ""
}

// Forebears yields the charters of a group's predecessor, of that one's, and so on. listed returns the charter with an
// address, or nil. It goes by those, since a charter of release 0.5.0 names only its own predecessor.
func Forebears(c *charter.Charter, listed func(address string) *charter.Charter) iter.Seq2[*charter.Charter, error] {
	return func(yield func(*charter.Charter, error) bool) {
		for at, seen := c, map[string]bool{}; at.IsSuccessor() && !seen[at.Predecessor.Address]; {
			address := at.Predecessor.Address
			if at, seen[address] = listed(address), true; at == nil {
				yield(nil, fmt.Errorf("it takes an earlier group's charter; list the treasury %s in the directory", address))
				return
			} else if !yield(at, nil) {
				return
			}
		}
	}
}
