package succession

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"quorate/client"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
	"quorate/internal/ops/review"
)

// numbers is some treasuries, in ascending order.
type numbers []uint32

// String joins neighbours in runs.
func (ns numbers) String() string {
	var runs []string
	for from, to := 0, 0; from < len(ns); from = to {
		for to < len(ns) && ns[to]-ns[from] == uint32(to-from) {
			to++
		}
		runs = append(runs, review.Numbers(ns[from], uint32(to-from)))
	}
	return strings.Join(runs, ", ")
}

// copyBequests writes all of a group's treasuries, and fails unless each is final. It returns [Summary.Outdated].
func copyBequests(ctx context.Context, g Closing, w *handover.Writer, count uint32, progress func(int64)) (string, error) {
	var outdated, unsettled numbers
	bequeath := func(left *handover.Bequest) error {
		left.Policy = g.Committee().WithoutRetired(left.Policy) // plan 7 doesn't; no seat changes after the close
		return w.Bequeath(left)
	}
	for n := uint32(0); n < count; progress(0) {
		page, err := readBequests(ctx, g, n)
		if err != nil {
			return "", err
		}
		for _, told := range page.Treasuries {
			if told.Outdated {
				outdated = append(outdated, n)
			}
			if told.Unsettled {
				unsettled = append(unsettled, n)
			} else if err := withBequest(told.Content, bequeath); err != nil {
				return "", fmt.Errorf("treasury %d: %w", n, err)
			}
			n++
		}
	}
	if unsettled != nil {
		return "", fmt.Errorf("these treasuries are still closing, or have admitted requests that are not confirmed yet: %v; "+
			"'quorate health --treasury NAME.N' says if something holds one up, such as a pause", unsettled)
	}
	return outdated.String(), nil
}

// readBequests returns a page that is not empty.
func readBequests(ctx context.Context, g Closing, from uint32) (client.Bequests, error) {
	page, err := g.Bequests(ctx, from)
	if err == nil && len(page.Treasuries) == 0 {
		err = errors.New("the list ends early")
	}
	if err != nil {
		return page, fmt.Errorf("listing treasuries: %w", err)
	}
	return page, nil
}

func withBequest(content []byte, use func(*handover.Bequest) error) error {
	r := codec.NewReader(content)
	left := handover.ReadBequest(r)
	if err := r.Close(); err != nil {
		return err
	}
	return use(left)
}

// listOf returns the list of all of a closed group's requests.
func listOf(g Closing, told client.Handover) func(context.Context, client.Query) (client.Page, error) {
	if told.Treasuries == 0 {
		return g.List
	}
	return func(ctx context.Context, q client.Query) (client.Page, error) {
		if q.After >= told.Requests {
			return client.Page{Next: told.Requests}, nil
		}
		return g.HandoverRequests(ctx, q.After)
	}
}

// checkFirst fails if a charter's policy can't follow that of the group's treasury 0.
func checkFirst(ctx context.Context, g Closing, told client.Handover, c *charter.Charter) error {
	if told.Treasuries == 0 {
		return treasury.CheckSuccessor(c, handover.Header{Names: told.Names})
	}
	page, err := readBequests(ctx, g, 0)
	if err != nil {
		return err
	}
	return withBequest(page.Treasuries[0].Content, func(left *handover.Bequest) error { return treasury.CheckBequest(c, 0, left) })
}

// checkHeir fails if a group with this charter couldn't take over every treasury in a file.
func checkHeir(c *charter.Charter, in *handover.Reader) error {
	if in.Treasuries == 0 {
		return treasury.CheckSuccessor(c, in.Header)
	}
	addresses := uint64(c.Policy.Addresses)
	return in.Bequests(func(n uint32, left *handover.Bequest) error {
		if n > 0 {
			addresses += uint64(left.Policy.Addresses)
		}
		if addresses > charter.MaxAddresses {
			return fmt.Errorf("with the charter's, the group would have over %d deposit addresses", charter.MaxAddresses)
		}
		return treasury.CheckBequest(c, n, left)
	})
}

// Estate is the rules that a handover of several treasuries gives a successor. That of one treasury gives none.
type Estate struct {
	First   *charter.Policy // of treasury 0, which the charter may replace; a salvage leaves that to the operators
	others  charter.Creation
	paused  numbers
	retired []string
}

// ReadEstate reads a file up to its requests.
func ReadEstate(file io.Reader) (Estate, error) {
	e, places := Estate{others: charter.Creation{First: 1}}, map[string]int{}
	in, err := handover.NewReader(file)
	if err != nil {
		return e, err
	}
	err = in.Bequests(func(n uint32, left *handover.Bequest) error {
		if left.Paused {
			e.paused = append(e.paused, n)
		}
		if left.RetiredTo != "" {
			e.retired = append(e.retired, fmt.Sprintf("treasury %d stays retired, to %s", n, left.RetiredTo))
		}
		if n == 0 {
			if in.Salvage == "" {
				e.First = left.Policy
			}
			return nil
		}
		form := string(left.Policy.Append(nil))
		if _, seen := places[form]; !seen {
			places[form], e.others.Policies = len(e.others.Policies), append(e.others.Policies, left.Policy)
		}
		e.others.Uses = append(e.others.Uses, places[form])
		return nil
	})
	return e, err
}

// Describe returns a line for each fact that the charter approves only by the file's digest. Equal policies come once.
func (e Estate) Describe() []string {
	lines := review.DescribeCreation(&e.others)
	if e.paused != nil {
		lines = append(lines, "these treasuries stay paused: "+e.paused.String())
	}
	return append(lines, e.retired...)
}

// CoverBequests widens e to the treasuries and addresses in a handover file.
func CoverBequests(e *ledger.Extent, file io.Reader) error {
	in, err := handover.NewReader(file)
	if err != nil {
		return err
	}
	return in.Bequests(func(n uint32, left *handover.Bequest) error {
		e.Cover(n, min(left.Policy.Addresses, charter.MaxAddresses))
		return nil
	})
}
