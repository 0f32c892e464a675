package api

import "quorate/internal/core/request"

var errNarrowCredential = request.Errorf(request.CodeForbidden, "Authorization",
	"this read covers other treasuries, so it takes an operator's credential that is signed for /all")

// oversees reports whether the caller may be shown every treasury. An operator's key is not enough: it may have
// signed a credential for one treasury, and given that to somebody else.
func (c *call) oversees() bool { return c.overseesAmong(c.group.Keys().Treasuries()) }

func (c *call) overseesAmong(treasuries uint32) bool {
	return c.who.operator != "" && (c.signedFor == request.All || treasuries <= 1)
}

// widen marks a call whose answer goes beyond its path's treasury. The operation itself refuses all but operators.
func (c *call) widen() error {
	if c.groupWide = true; c.who.operator != "" && !c.oversees() {
		return errNarrowCredential
	}
	return nil
}

// overseeing is like [reading], for an operation that covers the whole group at any path.
func overseeing(serve func(*call, reader) error) func(*call) error {
	return reading(func(c *call, who reader) error {
		if err := c.widen(); err != nil {
			return err
		}
		return serve(c, who)
	})
}
