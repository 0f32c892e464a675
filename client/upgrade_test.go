package client

import (
	"context"
	"io"
	"net/http"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
)

// withoutRepeats is the transport to a signer of release 0.5.0, which lacks that route.
type withoutRepeats struct{ transport }

func (old withoutRepeats) RoundTrip(r *http.Request) (*http.Response, error) {
	if path.Base(r.URL.Path) != "repeats" {
		return old.transport.RoundTrip(r)
	}
	const body = `{"error":{"code":"not_found","field":"path","message":"no such method and path"}}`
	return &http.Response{StatusCode: http.StatusNotFound, Body: io.NopCloser(strings.NewReader(body))}, nil
}

// A payout file is sent after an answer or CodeNotFound. Either takes five signers, which neither release has half way.
func TestAHalfUpgradedSixOfSevenAnswersTheCheckOfAFile(t *testing.T) {
	knownbug.Expect(t, `(?s)with 3 upgraded, the check gets "timeout".*with 4 upgraded, the check gets "timeout"`)
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, group: apitest.New(0, func(c *charter.Charter) { c.Threshold = 6 }), asked: map[string][]int{}}
		w.handler = api.Handler(func(string) (api.Group, bool) { return w.group, true })
		check := func(upgraded int) {
			c := w.connect(Config{Key: w.group.Secrets.Requester})
			for _, e := range c.signers[upgraded:] {
				e.transport = withoutRepeats{e.transport}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := c.Repeats(ctx, []Withdrawal{withdrawal("rent", 1000)}, func([]int) {}); err != nil && codeOf(err) != CodeNotFound {
				t.Errorf("with %d upgraded, the check gets %q: %v", upgraded, codeOf(err), err)
			}
		}
		for _, upgraded := range []int{0, 2, 5, 7} {
			check(upgraded)
		}
		if !t.Failed() {
			check(3)
			check(4)
		}
	})
}
