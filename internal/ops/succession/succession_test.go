package succession

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/client"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

// closed is a group that has recorded nothing.
type closed struct {
	heir
	names []byte
}

func (c closed) Handover(context.Context) (client.Handover, error) {
	return client.Handover{Closed: true, Names: c.names}, nil
}

func (c closed) Committee() *charter.Committee { return c.charter.Founding() }

func (closed) Bequests(context.Context, uint32) (client.Bequests, error) {
	return client.Bequests{}, nil
}

func (closed) HandoverRequests(context.Context, uint64) (client.Page, error) {
	return client.Page{}, nil
}

func TestOnlyAnEarlierReleasesExportMayLackTheEarlierGroups(t *testing.T) {
	header, _ := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6)).Remains().Header(0)
	for _, test := range []struct {
		older   bool
		salvage charter.Salvage
		earlier string
	}{{older: true}, {}, {salvage: charter.FromFolders}, {earlier: chartertest.New(4, 4).Charter.Address()}} {
		g := closed{names: header.Names}
		g.charter = chartertest.New(3, 3, func(c *charter.Charter) {
			c.Predecessor.Salvage, c.Predecessor.Earlier = test.salvage, test.earlier
			if c.PlanVersion, c.Predecessor.Address = charter.FirstSalvagePlan, salvaged.Charter.Address(); test.older {
				c.PlanVersion--
			}
		}).Charter
		s, err := export(t.Context(), g, func(*charter.Committee) string { return "" }, true, io.Discard, func(int64) {})
		if err != nil {
			t.Fatal(err)
		}
		next := chartertest.New(2, 2, func(c *charter.Charter) { c.PlanVersion, c.Predecessor = charter.FirstSalvagePlan, s.Predecessor }).Charter
		if _, err := Check(t.Context(), g, next, func(int64) {}); (err == nil) != (test.salvage == "" && test.earlier == "") {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

func TestForebearsAreFoundThoughEachCharterNamesOnlyOne(t *testing.T) {
	listed, last := map[string]*charter.Charter{}, salvaged.Charter
	for size := 2; size <= 4; size++ {
		listed[last.Address()] = last
		last = chartertest.New(size, size, func(c *charter.Charter) { c.PlanVersion, c.Predecessor.Address = 5, last.Address() }).Charter
	}
	for _, want := range []int{3, 2} {
		found, failures := 0, 0
		for _, err := range Forebears(last, func(address string) *charter.Charter { return listed[address] }) {
			if err != nil {
				failures++
			} else {
				found++
			}
		}
		if found != want || failures != 3-want {
			t.Errorf("of %d that are listed it finds %d, with %d errors", want, found, failures)
		}
		delete(listed, salvaged.Charter.Address())
	}
}

// rejecting is a closed group whose one request was rejected.
type rejecting struct{ closed }

func (r rejecting) Handover(context.Context) (client.Handover, error) {
	return client.Handover{Closed: true, Names: r.names, Requests: 1}, nil
}

func (rejecting) List(context.Context, client.Query) (client.Page, error) {
	r := client.Result{
		Number: 1, Requester: chartertest.RequesterName, ID: "a", Address: salvaged.Charter.Address(), Amount: 5000,
		Status: client.Refused, Error: &wire.Error{Code: client.CodeCancelled},
	}
	err := r.Rejections.UnmarshalJSON([]byte(`[{"by":"ann","reason":"on a list"}]`))
	return client.Page{Results: []client.Result{r}, Next: 1}, err
}

func TestAnExportHasTheRejectionsAndAnEarlierReleasesMayLackThem(t *testing.T) {
	header, _ := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6)).Remains().Header(0)
	g := rejecting{closed{names: header.Names}}
	g.charter = salvaged.Charter
	var present, earlier strings.Builder
	withThem, err := Export(t.Context(), g, &present, func(int64) {})
	require.NoError(t, err)
	without, err := export(t.Context(), g, Lineage, false, &earlier, func(int64) {})
	require.NoError(t, err)
	require.Contains(t, present.String(), "on a list")
	require.NotContains(t, earlier.String(), "on a list")

	other := withThem
	other.Digest[0]++
	for s, sound := range map[Summary]bool{withThem: true, without: true, other: false} {
		next := chartertest.New(2, 2, func(c *charter.Charter) { c.PlanVersion, c.Predecessor = charter.FirstSalvagePlan, s.Predecessor }).Charter
		_, err := Check(t.Context(), g, next, func(int64) {})
		require.Equal(t, sound, err == nil, "%v", err)
	}
}
