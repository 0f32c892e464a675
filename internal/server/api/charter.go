package api

import (
	"crypto/subtle"
	"encoding/hex"
	"errors"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// These calls are for the operators of another group, who are about to send funds and have no key here.

// compareCharter answers anyone, and so tells nothing to a caller that lacks the fingerprint.
func compareCharter(c *call) error {
	own := c.charter.Fingerprint()
	return c.answer(wire.CharterMatch{Same: c.r.URL.Query().Get("fingerprint") == hex.EncodeToString(own[:])})
}

var (
	errNoProof = request.Errorf(request.CodeForbidden, "proof", "the proof is not for this address and the charter that this signer runs")
	errUnread  = request.Errorf(request.CodeRecovering, "", "this signer can't check with its group now")
)

// barred answers whoever has the charter, and so could derive the group's addresses anyway.
// That may be any payee, so the calls share the barriers of unknown keys.
func barred(c *call) error {
	address := c.query.Get("address")
	if subtle.ConstantTimeCompare([]byte(c.query.Get("proof")), []byte(c.charter.Proof(address))) != 1 {
		return errNoProof
	}
	script, err := bitcoin.ParseAddress(c.charter.Network, address)
	if err != nil {
		return request.Errorf(request.CodeMalformed, "address", "%.200v", err)
	}
	var said wire.Barred
	_, err = c.gate.barriers.await(c.r.Context(), c.group, func(t *plan.View) (err error) {
		said.Barred, said.Known, err = t.Bars(script)
		return err
	})
	if errors.Is(err, errUnsure) {
		return errUnread
	} else if err != nil {
		return err
	}
	return c.answer(said)
}
