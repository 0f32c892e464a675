package client

import (
	"net/http"
	"testing"
	"testing/synctest"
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
