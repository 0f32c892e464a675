package succession

import (
	"context"
	"io"
	"testing"

	"quorate/client"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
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
		s, err := export(t.Context(), g, func(*charter.Committee) string { return "" }, io.Discard, func(int64) {})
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
