package api

import "quorate/internal/server/api/wire"

// exchangeMilestones comes once the caller is known, and before its call is served: a group that has gone back in
// time then halts in place of answering.
func (c *call) exchangeMilestones() {
	value := c.r.Header.Get(wire.HeaderMilestone)
	if value == "" {
		return
	}
	if m := wire.ParseMilestone(value, c.charter.NewVerifier()); m != nil {
		ctx, cancel := c.ordering()
		defer cancel()
		c.group.Show(ctx, m)
	}
	c.w.Header().Set(wire.HeaderMilestone, wire.FormatMilestone(c.group.Milestone()))
}
