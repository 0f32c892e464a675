package host_test

import (
	"net/http"
	"os"
	"testing"
	"time"

	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/local"
	"quorate/internal/ops/fleet"
	"quorate/internal/server/api/wire"
)

func TestOnlyAKeysFirstRegtestCharterTakesTheAddressAlone(t *testing.T) {
	c := start(t, local.Options{Binary: binary})
	entry, path := c.Directory().Treasuries[0], fleet.CharterFile(c.dir, "t0")
	draft := *entry.Charter
	draft.PlanVersion = 5 // the last whose groups take it at all
	first, err := charter.New(draft)
	must(t, err)
	draft.Policy.MinAmount = 1000
	second, err := charter.New(draft)
	must(t, err)
	operator, err := keys.Load(fleet.KeyFile(c.dir, c.Signer(0).Name(), "t0"), keys.Plain())
	must(t, err)
	status := func(audience string) int {
		r, err := http.NewRequestWithContext(c.ctx, http.MethodGet, entry.Signers[0].API+wire.Prefix+first.Address()+"/health", nil)
		must(t, err)
		r.Close = true
		r.Header.Set("Authorization", wire.NewCredential(operator.Identity, audience, time.Now().Add(time.Hour)).Header())
		answer, err := http.DefaultClient.Do(r)
		if err != nil {
			return 0
		}
		must(t, answer.Body.Close())
		return answer.StatusCode
	}
	for _, run := range []struct {
		*charter.Charter
		want int
	}{{first, http.StatusOK}, {second, http.StatusUnauthorized}, {first, http.StatusOK}} {
		must(t, c.Signer(0).Kill())
		must(t, os.RemoveAll(c.Signer(0).DataDir()))
		must(t, os.Remove(path))
		must(t, run.Save(path))
		must(t, c.Signer(0).Restart())
		c.eventually("it takes the charter's name", func() bool { return status(run.ReadAudience()) == http.StatusOK })
		if got := status(first.Address()); got != run.want {
			t.Errorf("the address alone gets %d, not %d", got, run.want)
		}
	}
}
