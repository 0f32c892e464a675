package gateway

import (
	"maps"
	"time"

	"quorate/client"
	"quorate/internal/base/sleep"
	"quorate/internal/core/request"
)

const lookAgain = 100 * time.Millisecond

// owner is whose requests one look-up reads. The requester is empty for the gateway's own.
type owner struct {
	treasury  uint32
	requester string
}

// awaitDecided moves the results of a call's approvals and bumps on, until they have a status or the call's time is up.
// The client follows only what it has sent itself, so these are looked up.
func (c *call) awaitDecided(items []request.Withdrawal, results []client.Result, until client.Status) {
	behind := map[owner][]*client.Result{}
	for i, item := range items {
		if r := &results[i]; item.Decides() && r.Error == nil && r.Status != client.Unknown && r.Status < until {
			of := owner{item.Treasury, item.Reviews}
			behind[of] = append(behind[of], r)
		}
	}
	for len(behind) > 0 && sleep.For(c.ctx, lookAgain) {
		for of, open := range behind {
			behind[of] = c.advance(of, open, until)
		}
		maps.DeleteFunc(behind, func(_ owner, open []*client.Result) bool { return len(open) == 0 })
	}
}

// advance returns the results that are still behind. If the client gives up, they stay as they were: an error would hide
// that the decisions counted.
func (c *call) advance(of owner, open []*client.Result, until client.Status) (still []*client.Result) {
	ids := make([]string, len(open))
	for i, r := range open {
		ids[i] = r.ID
	}
	found, err := c.client.Treasury(of.treasury).StatusOf(c.ctx, of.requester, ids...)
	if err != nil {
		return nil
	}
	for i, r := range open {
		if found[i].Status > r.Status {
			*r = found[i]
		}
		if r.Status < until {
			still = append(still, r)
		}
	}
	return still
}
