package succession

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/identity/charter"
)

// A successor doesn't know whose identities its predecessor has retired, so such a key would count in its seats and policies. The last
// who know are the old operators who vote for the sweep, or after a salvage the voters who read the old operators' checks.

const foundAgain = "export the handover and the policy with this release, and found the successor again with new keys"

// checkNoneRetired is for a charter that has yet to get the funds.
func checkNoneRetired(old *charter.Committee, who string, successor *charter.Charter) error {
	if name, ok := retiredMember(old, successor.Founding()); ok {
		return fmt.Errorf("the successor's member %s has an identity that %s has retired, and it would vote there; "+
			"found the successor again, with new keys for every member", name, who)
	}
	p := &successor.Policy
	if old.WithoutRetired(p) != p {
		return fmt.Errorf("the successor's policy lists an identity that %s has retired, and it would count there; %s", who, foundAgain)
	}
	return nil
}

// CheckFounders is what [Check] does about the closed group's retired identities, for those of the groups before that.
func CheckFounders(earlier []*charter.Committee, successor *charter.Charter) error {
	for _, old := range earlier {
		if err := checkNoneRetired(old, "the earlier group "+old.Charter.Address(), successor); err != nil {
			return err
		}
	}
	return nil
}

func retiredMember(old, heirs *charter.Committee) (name string, found bool) {
	for _, m := range heirs.Members() {
		if old.Retired(m.Identity) {
			return m.Name, true
		}
	}
	return "", false
}

// CheckSeats fails while one of a successor's present members has an identity that one of the earlier groups has retired.
func CheckSeats(earlier []*charter.Committee, present *charter.Committee) error {
	for _, old := range earlier {
		if name, ok := retiredMember(old, present); ok {
			return Retired{Member: name}
		}
	}
	return nil
}

// CheckPolicies fails while any of a successor's treasuries lists an identity that one of the earlier groups has retired.
func CheckPolicies(ctx context.Context, earlier []*charter.Committee, treasuries uint32, inForce func(context.Context, uint32) (*charter.Policy, error)) error {
	if !slices.ContainsFunc(earlier, (*charter.Committee).HasRetired) {
		return nil
	}
	lists := make([]bool, treasuries)
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(askedAtOnce)
	for n := range treasuries {
		reading.Go(func() error {
			p, err := inForce(ctx, n)
			lists[n] = err == nil && slices.ContainsFunc(earlier, func(old *charter.Committee) bool { return old.WithoutRetired(p) != p })
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	var found numbers
	for n := range treasuries {
		if lists[n] {
			found = append(found, n)
		}
	}
	if found == nil {
		return nil
	}
	return Retired{Treasuries: found.String()}
}

// Retired names the member that has an identity which an earlier group has retired, or else the treasuries whose policies list one.
type Retired struct{ Member, Treasuries string }

func (r Retired) Error() string {
	if r.Member != "" {
		return fmt.Sprintf("the member %s has an identity that the old group had retired, and it votes here; "+
			"give that seat new keys first, with 'quorate members propose --replace' and a new wallet", r.Member)
	}
	return fmt.Sprintf("the policies of these treasuries list an identity that the old group had retired, and it would count here: %s; "+
		"vote for policies without that key first, and see 'quorate members show' in the old group", r.Treasuries)
}
