package host_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"quorate/internal/core/request"
	"quorate/internal/lab/local"
	"quorate/internal/server/api/wire"
)

func TestTheLongestLookUpWorksAndALongerOneGetsAnError(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	group := c.Directory().Treasuries[0]
	var ids []string
	for n := range wire.MaxIDs + 1 { // characters that both a URL and JSON must escape
		ids = append(ids, strings.NewReplacer("0", `"`, "1", `\`).Replace(fmt.Sprintf("%0*b", request.MaxID, n)))
	}
	c.pay("t0", ids[0])
	credential := wire.NewCredential(c.Requester(), group.Charter.Audience(), time.Now().Add(time.Minute))
	get := func(ids []string, into any) int {
		r, err := http.NewRequestWithContext(c.ctx, http.MethodGet, group.Signers[0].API+wire.Prefix+group.Charter.Address()+"/status?"+url.Values{"id": ids}.Encode(), nil)
		must(t, err)
		r.Header.Set("Authorization", credential.Header())
		answer, err := http.DefaultClient.Do(r)
		must(t, err)
		defer func() { _ = answer.Body.Close() }()
		if err := json.NewDecoder(answer.Body).Decode(into); err != nil {
			t.Fatalf("%d ids: %s, and no JSON: %v", len(ids), answer.Status, err)
		}
		return answer.StatusCode
	}
	var got wire.Results
	if status := get(ids[:wire.MaxIDs], &got); len(got.Results) != wire.MaxIDs || got.Results[0].Status != request.Confirmed {
		t.Errorf("status %d, with %d results", status, len(got.Results))
	}
	var refused wire.Failure
	if status := get(ids, &refused); status != http.StatusRequestEntityTooLarge || refused.Error.Code != request.CodeTooLarge {
		t.Errorf("status %d: %+v", status, refused)
	}
	if results, err := c.connect("t0").Status(c.ctx, ids...); err != nil || len(results) != len(ids) {
		t.Errorf("the client got %d results: %v", len(results), err)
	}
}
