package api

import (
	"encoding/hex"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// These calls are for the operators of another group, who are about to send funds and have no key here.

func (c *call) hasFingerprint() bool {
	own := c.charter.Fingerprint()
	return c.r.URL.Query().Get("fingerprint") == hex.EncodeToString(own[:])
}

// compareCharter answers anyone, and so tells nothing to a caller that lacks the fingerprint.
func compareCharter(c *call) error { return c.answer(wire.CharterMatch{Same: c.hasFingerprint()}) }

var errOtherFingerprint = request.Errorf(request.CodeForbidden, "fingerprint", "this signer runs the group under a charter with another fingerprint")

// barred answers whoever has the charter, and so could derive the group's addresses anyway. All such callers have one share of the room.
func barred(c *call) error {
	if !c.hasFingerprint() {
		return errOtherFingerprint
	}
	script, err := bitcoin.ParseAddress(c.charter.Network, c.query.Get("address"))
	if err != nil {
		return request.Errorf(request.CodeMalformed, "address", "%.200v", err)
	}
	if err := c.enter(&c.gate.reads, holder{Share: c.share()}); err != nil {
		return err
	}
	said, err := view(c, func(t *plan.View) (said wire.Barred, err error) {
		said.Barred, said.Known, err = t.Bars(script)
		return said, err
	})
	if err != nil {
		return err
	}
	return c.answer(said)
}
