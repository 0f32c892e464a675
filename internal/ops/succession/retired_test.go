package succession

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

// changed is a closed group that has replaced a member. Both its treasuries bequeath a policy with that identity, as under plan 7.
type changed struct {
	closed
	last *charter.Committee
	left *handover.Bequest
}

func newChanged(t *testing.T) changed {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6), func(c *charter.Charter) {
		c.Policy.Readers = []charter.Reader{{Name: "books", Key: c.Members[6].Identity}}
	})
	left, _, err := w.Remains().Bequest(0)
	require.NoError(t, err)
	g := changed{last: w.Group.Replacing(6, "hal").Committee, left: left}
	g.charter = w.Group.Charter
	return g
}

func (g changed) Committee() *charter.Committee { return g.last }

func (changed) Handover(context.Context) (client.Handover, error) {
	return client.Handover{Closed: true, Treasuries: 2}, nil
}

func (g changed) Bequests(context.Context, uint32) (client.Bequests, error) {
	return client.Bequests{Treasuries: []wire.Bequest{{Content: g.left.Append(nil)}, {Content: g.left.Append(nil)}}}, nil
}

func TestNoFundsGoToASuccessorThatListsARetiredIdentity(t *testing.T) {
	g := newChanged(t)
	retired := g.charter.Members[6].Identity
	var file bytes.Buffer
	s, err := Export(t.Context(), g, &file, func(int64) {})
	require.NoError(t, err)
	estate, err := ReadEstate(&file)
	require.NoError(t, err)
	for _, p := range []*charter.Policy{estate.First, estate.others.Policy(0)} {
		require.NotEqual(t, retired, p.Readers[0].Key)
	}

	check := func(from charter.Predecessor, p *charter.Policy) error {
		next := chartertest.New(2, 2, func(c *charter.Charter) { c.PlanVersion, c.Predecessor, c.Policy = charter.FirstSalvagePlan, from, *p })
		_, err := Check(t.Context(), g, next.Charter, func(int64) {})
		return err
	}
	require.NoError(t, check(s.Predecessor, estate.First))
	require.ErrorContains(t, check(s.Predecessor, g.left.Policy), "lists an identity that this group has retired")

	unaware := g
	unaware.last = g.charter.Founding()
	older, err := Export(t.Context(), unaware, &file, func(int64) {})
	require.NoError(t, err)
	require.ErrorContains(t, check(older.Predecessor, estate.First), "its policies list a retired identity")
}

func TestNoSuccessorSeatsARetiredIdentity(t *testing.T) {
	g := newChanged(t)
	s, err := Export(t.Context(), g, io.Discard, func(int64) {})
	require.NoError(t, err)
	next := chartertest.New(2, 2, func(c *charter.Charter) {
		c.PlanVersion, c.Predecessor, c.Policy = charter.FirstSalvagePlan, s.Predecessor, *g.last.WithoutRetired(g.left.Policy)
	})
	earlier := []*charter.Committee{g.charter.Founding(), g.last}
	require.NoError(t, CheckSeats(earlier, next.Committee))

	stale := *next.Charter
	stale.Members = []charter.Member{stale.Members[0], g.charter.Members[6]}
	seated, err := charter.New(stale)
	require.NoError(t, err)
	_, err = Check(t.Context(), g, seated, func(int64) {})
	require.ErrorContains(t, err, "member signer6 has an identity that this group has retired")
	require.Equal(t, Retired{Member: "signer6"}, CheckSeats(earlier, seated.Founding()))
}

func TestEachPolicyOfASalvagesSuccessorIsSearchedForRetiredIdentities(t *testing.T) {
	g := newChanged(t)
	earlier := []*charter.Committee{g.charter.Founding(), g.last}
	inForce := func(_ context.Context, n uint32) (*charter.Policy, error) {
		if n == 37 {
			return g.left.Policy, nil
		}
		return g.last.WithoutRetired(g.left.Policy), nil
	}
	require.NoError(t, CheckPolicies(t.Context(), earlier, 37, inForce))
	require.Equal(t, Retired{Treasuries: "37"}, CheckPolicies(t.Context(), earlier, 40, inForce))
}
