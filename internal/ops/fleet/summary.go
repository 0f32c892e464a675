package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/internal/identity/charter"
)

// Summary describes the placement for people, with what they should look at:
// the most loaded ledger node, and the groups that one site's outage stops.
func (p *Plan) Summary() string {
	var dedicated, shared, spare, ledgers, busiest int
	for _, u := range newPlacer(p, 0).hosts {
		switch {
		case u.Role == Ledger:
			ledgers, busiest = ledgers+1, max(busiest, u.load/u.Cores)
		case u.Role == Load:
		case u.groups == 0:
			spare++
		case u.groups == 1:
			dedicated++
		default:
			shared++
		}
	}
	var b strings.Builder
	fmt.Fprintf(&b, "treasuries: %d\n", len(p.Treasuries))
	fmt.Fprintf(&b, "signer hosts: %d with one group, %d with several, %d spare\n", dedicated, shared, spare)
	fmt.Fprintf(&b, "ledger nodes: %d, the busiest with %d withdrawals a second for each core\n", ledgers, busiest)
	fragile := slices.DeleteFunc(slices.Clone(p.Treasuries), p.survivesAnySite)
	if len(fragile) > 0 {
		fmt.Fprintf(&b, "note: losing one site can stop %d of the treasuries, such as %s\n", len(fragile), fragile[0].Name)
	}
	return b.String()
}

func (p *Plan) survivesAnySite(t Treasury) bool {
	inSite := map[string]int{}
	for _, name := range t.Signers {
		inSite[p.Host(name).siteKey()]++
	}
	shape := charter.Charter{Threshold: t.Threshold, Members: make([]charter.Member, t.Size)}
	return slices.Max(slices.Collect(maps.Values(inSite))) <= shape.Absentees()
}
