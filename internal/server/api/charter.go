package api

import (
	"encoding/hex"

	"quorate/internal/server/api/wire"
)

// compareCharter answers anyone, and so tells nothing to a caller that lacks the fingerprint.
func compareCharter(c *call) error {
	own := c.charter.Fingerprint()
	return c.answer(wire.CharterMatch{Same: c.r.URL.Query().Get("fingerprint") == hex.EncodeToString(own[:])})
}
