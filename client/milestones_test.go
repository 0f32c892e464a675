package client

import (
	"net/http"
	"testing"
	"testing/synctest"

	"quorate/internal/server/api/wire"
)

func TestACallGoesWithoutTheMilestoneThatAProxyHasRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for status, again := range map[int]bool{http.StatusBadRequest: false, http.StatusRequestHeaderFieldsTooLarge: false, http.StatusBadGateway: true} {
			ms, next := new(milestones), http.Header{}
			ms.hear(0, &http.Response{StatusCode: status})
			if ms.show(0, next); (len(next) > 0) != again {
				t.Errorf("after status %d, the next call has %v", status, next)
			}
		}
	})
}

func TestAClientAsksForLongMilestonesUntilAProxyFails(t *testing.T) {
	ms := new(milestones)
	for _, kind := range []string{"application/json", "text/html"} {
		next := http.Header{}
		ms.hear(0, &http.Response{StatusCode: http.StatusBadGateway, Header: http.Header{"Content-Type": {kind}}})
		if ms.show(1, next); (next.Get(wire.HeaderLongMilestone) == "") != (kind == "text/html") {
			t.Errorf("after an error in %s, the next call has %v", kind, next)
		}
	}
}
