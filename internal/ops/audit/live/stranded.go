package live

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"quorate/internal/core/ledger"
)

// expectStrays adds to what must be in a group's feed each coin that some node keeps apart, at one of the group's
// watched addresses. Such a coin may still be on its way. One that is missing once the feed has settled is stranded.
// A node that fails stops no audit, and is named in the report.
func (a *arrivals) expectStrays(ctx context.Context, group string) {
	own, watches := a.from.(ledger.Watching)
	if !watches {
		return
	}
	for _, endpoint := range slices.Sorted(maps.Keys(a.watching)) {
		keeper, keeps := a.watching[endpoint].(ledger.Keeping)
		if !keeps {
			continue
		}
		if err := keeper.Strays(ctx, func(scripts []string) error { return a.expectAmong(ctx, own, keeper, group, scripts) }); err != nil {
			a.unasked = append(a.unasked, fmt.Sprintf("looking for stranded deposits: %v", err))
		}
	}
}

func (a *arrivals) expectAmong(ctx context.Context, own ledger.Watching, keeper ledger.Keeping, group string, scripts []string) error {
	groups, err := own.GroupsAt(ctx, scripts)
	if err != nil {
		return err
	}
	for script, watcher := range groups {
		if watcher != group {
			continue
		}
		coins, err := keeper.StrayCoins(ctx, []byte(script))
		if err != nil {
			return err
		}
		a.nodes[group] = a.from
		a.expect(group, coins...)
	}
	return nil
}
