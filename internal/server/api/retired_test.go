package api

import (
	"net/http"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/wire"
)

func TestARetiredIdentityIsTurnedAwayThoughThePolicyListsIt(t *testing.T) {
	key := chartertest.Key("signer6")
	h := start(t, func(c *charter.Charter) {
		c.Policy.Requesters = append(c.Policy.Requesters, charter.Requester{Name: "zed", Key: []byte(key[32:])})
	})
	ok[wire.Results](h, h.submission(key, "", pay("before", 5000)))
	ok[wire.Rules](h, h.read(key, "rules", ""))

	h.Reseat(h.Secrets.Replacing(6, "hal"))
	h.refused(h.read(key, "rules", ""), http.StatusForbidden, request.CodeUnknownRequester, "key")
	h.leftOpen(h.submission(key, "", pay("after", 5000)), http.StatusForbidden, request.CodeKeyNotListed, "key")
}
