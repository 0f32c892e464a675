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

func (closed) Bequests(context.Context, uint32) (client.Bequests, error) {
	return client.Bequests{}, nil
}

func (closed) HandoverRequests(context.Context, uint64) (client.Page, error) {
	return client.Page{}, nil
}

func TestOnlyAnEarlierReleasesExportMayLackTheEarlierGroups(t *testing.T) {
	header, _ := treasurytest.New(memstore.New().State, treasurytest.Coins(1, 1e6)).Remains().Header(0)
	for _, old := range []bool{true, false} {
		g := closed{names: header.Names}
		g.charter = chartertest.New(3, 3, func(c *charter.Charter) {
			if c.PlanVersion, c.Predecessor.Address = charter.FirstSalvagePlan, salvaged.Charter.Address(); old {
				c.PlanVersion--
			}
		}).Charter
		s, err := export(t.Context(), g, "", io.Discard, func(int64) {})
		if err != nil {
			t.Fatal(err)
		}
		next := chartertest.New(2, 2, func(c *charter.Charter) { c.PlanVersion, c.Predecessor = charter.FirstSalvagePlan, s.Predecessor }).Charter
		if _, err := Check(t.Context(), g, next, func(int64) {}); (err == nil) != old {
			t.Errorf("under plan %d: %v", g.charter.PlanVersion, err)
		}
	}
}
