package gateway

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/identity/charter"
)

func TestEventsGoOnWithoutATreasuryOnlyIfAsked(t *testing.T) {
	g := newWorld(t).start(client.All)
	policy := g.group.Charter().Policy
	policy.Requesters, policy.Addresses = nil, 5
	g.group.Change(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: &policy})
	g.group.DepositTo(0, 0, 1, 7000)
	for query, want := range map[string]string{
		"": `"conflict"`, "&without=2": `"conflict"`, "&without=1,x": `"malformed"`, "&without=2,1": `"amount":7000`,
	} {
		stream := g.open(http.MethodGet, "events?after=0"+query, "")
		lines := bufio.NewScanner(stream.Body)
		for lines.Scan() {
			if strings.Contains(lines.Text(), `"error"`) || strings.Contains(lines.Text(), `"amount":7000`) {
				break
			}
		}
		if g.must(stream.Body.Close()); !strings.Contains(lines.Text(), want) {
			t.Errorf("%q came to %s", query, lines.Text())
		}
	}
}
