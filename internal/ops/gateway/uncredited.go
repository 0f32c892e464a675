package gateway

func listUncredited(c *call) error {
	after, limit, list := c.after(), c.limit(), c.client.Uncredited
	if c.flag("set_aside", false) {
		list = c.client.SetAside
	}
	if c.bad != nil {
		return c.bad
	}
	return c.answer(list(c.ctx, after, limit))
}
