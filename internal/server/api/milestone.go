package api

import "quorate/internal/server/api/wire"

// exchangeMilestones comes once the caller is known, and before its call is served: a group that has gone back in
// time then halts in place of answering.
func (c *call) exchangeMilestones() {
	if c.r.Header.Get(wire.HeaderMilestone) == "" {
		return
	}
	if m := wire.ReadMilestone(c.r.Header, c.group.Committee().NewVerifier()); m != nil {
		ctx, cancel := c.ordering()
		defer cancel()
		c.group.Show(ctx, m)
	}
	wire.AnswerMilestone(c.w.Header(), c.r.Header, c.group.Milestone())
}
