package api

import (
	"net/http"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// formerRepeats is where the command of release 0.6.0 searched other requesters' requests for a payout file's rows. That
// command takes not_found for leave to pay unchecked, so it gets that answer only where nobody else could have paid.
var formerRepeats = route{http.MethodPost, "repeats", []string{"page"}, reading(refuseRepeats)}

var errRepeatsGone = request.Errorf(request.CodeForbidden, "path",
	`the search of other requesters' requests is gone; upgrade the command, and give the payout file a column "payer"`)

func refuseRepeats(c *call, _ reader) error {
	sole, err := viewAccount(c, func(a treasury.Account) (bool, error) { return a.SolePayer(), nil })
	switch {
	case err != nil:
		return err
	case sole:
		return errNoRoute
	}
	return errRepeatsGone
}
