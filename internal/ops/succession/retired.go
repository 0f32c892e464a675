package succession

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"quorate/internal/identity/charter"
)

// A successor doesn't know whose identities its predecessor has retired, so such a key would count in its policies. The last
// who know are the old operators who vote for the sweep, or after a salvage the voters who read the old operators' checks.

const foundAgain = "export the handover and the policy with this release, and found the successor again with new keys"

// checkNoneRetired is for the policy of a charter that has yet to get the funds.
func checkNoneRetired(old *charter.Committee, p *charter.Policy) error {
	if old.WithoutRetired(p) != p {
		return fmt.Errorf("the successor's policy lists an identity that this group has retired, and it would count there; %s", foundAgain)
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
	return Retired{found.String()}
}

// Retired names the treasuries whose policies list an identity that an earlier group has retired.
type Retired struct{ Treasuries string }

func (r Retired) Error() string {
	return fmt.Sprintf("the policies of these treasuries list an identity that the old group had retired, and it would count here: %s; "+
		"vote for policies without that key first, and see 'quorate members show' in the old group", r.Treasuries)
}
