package client

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

// trialOf returns a group with the same keys, and so the same address, under another charter.
func trialOf(planVersion int) *apitest.Group {
	return apitest.New(30, func(c *charter.Charter) { c.Depth, c.PlanVersion = 100, planVersion })
}

func serving(g api.Group) http.Handler {
	return api.Handler(func(string) (api.Group, bool) { return g, true })
}

// detour sends a signer's calls to another world's handler. An old one takes the charter's name off the receipts in its answers.
type detour struct {
	wireTo
	old bool
}

var receiptField = regexp.MustCompile(`"receipt":"[^"]*`)

func (d detour) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := d.wireTo.RoundTrip(r)
	if err != nil || !d.old || strings.HasSuffix(r.URL.Path, "/confirmations") {
		return response, err
	}
	body, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return nil, err
	}
	body = receiptField.ReplaceAllFunc(body, func(field []byte) []byte {
		const name = `"receipt":"`
		data, _ := base64.StdEncoding.AppendDecode(nil, field[len(name):])
		kept, _ := receipt.Decode(data)
		kept.Format = receipt.Unbound
		return base64.StdEncoding.AppendEncode([]byte(name), kept.Append(nil))
	})
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return response, nil
}

func (w *world) beside(g *apitest.Group) *world {
	return &world{T: w.T, group: g, handler: serving(g), asked: map[string][]int{}}
}

func TestATrialsReceiptProvesNothingInProduction(t *testing.T) {
	calmly(t, nil, func(w *world) {
		trial := w.beside(trialOf(1))
		r, err := trial.connect(Config{Key: w.group.Secrets.Requester, KeepReceipts: true}).Withdraw(w.Context(), withdrawal("a", 1000), Confirmed)
		w.must(errors.Join(err, CheckReceipt(trial.group.Charter(), r)))
		if trial.group.Charter().Address() != w.group.Charter().Address() || CheckReceipt(w.group.Charter(), r) == nil {
			w.Error("production never saw it, and it is proved")
		}
	})
}

func TestLiarsCannotReplayATrial(t *testing.T) {
	for _, old := range []bool{false, true} {
		calmly(t, nil, func(w *world) {
			trial := w.beside(trialOf(1))
			trial.submit(withdrawal("a", 1000))
			w.client.router.turn = 0
			for liar := range 2 {
				w.client.signers()[liar].transport = detour{wireTo{trial, liar}, old}
			}
			for honest := 2; honest < 7; honest++ {
				w.client.router.shun(honest)
			}
			r, err := w.client.Withdraw(w.Context(), withdrawal("a", 1000), Confirmed)
			if truth := w.truth("a"); err != nil || truth.Status != Confirmed || r.Number != truth.Number || trial.calls("withdrawals") == 0 {
				w.Errorf("heard %+v, %v, and the truth is %+v", r, err, truth)
			}
		})
	}
}

func TestWhatIsSignedForATrialIsRefusedInProduction(t *testing.T) {
	for tried := 1; tried <= treasury.Version; tried++ {
		synctest.Test(t, func(t *testing.T) {
			trial := (&world{T: t}).beside(trialOf(tried))
			c := trial.connect(Config{Key: trial.group.Secrets.Requester})
			_, err := c.Withdraw(t.Context(), withdrawal("a", 1000), Confirmed)
			trial.must(err)
			batch := (&batch{c: c, calls: []*call{{Withdrawal: withdrawal("a", 1000)}}}).sign()
			for version := 1; version <= treasury.Version; version++ {
				production := trial.beside(apitest.New(30, func(c *charter.Charter) { c.PlanVersion = version }))
				e := *c.signers()[0]
				e.transport = wireTo{production, 0}
				if _, err := fetch[wire.Results](t.Context(), &e, batch.message); err == nil || codeOf(err) != request.CodeBadSignature {
					t.Errorf("a batch for version %d, under %d: %v", tried, version, err)
				}
				if _, err := fetch[wire.Balance](t.Context(), &e, message{path: "balance"}); err == nil || codeOf(err) != request.CodeBadCredential {
					t.Errorf("a credential for version %d, under %d: %v", tried, version, err)
				}
			}
		})
	}
}

func TestTheOneCredentialNamesAnEarlyCharter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		under := func(depth uint64) *world {
			return (&world{T: t}).beside(apitest.New(1, func(c *charter.Charter) { c.Network, c.PlanVersion, c.Depth = bitcoin.Testnet, 2, depth }))
		}
		trial, production := under(100), under(200)
		e := *trial.connect(Config{Key: trial.group.Secrets.Requester}).signers()[0]
		_, err := fetch[wire.Balance](t.Context(), &e, message{path: "balance"})
		trial.must(err)
		serve := production.handler
		production.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if sent, _ := wire.ParseCredential(r.Header.Get("Authorization")); !sent.Verify(trial.group.Charter().ReadAudience()) || r.Header.Get(wire.HeaderCredential) != "" {
				t.Error("the call has a credential that doesn't name the charter, or two")
			}
			serve.ServeHTTP(w, r)
		})
		e.transport = wireTo{production, 0}
		if _, err := fetch[wire.Balance](t.Context(), &e, message{path: "balance"}); err == nil || codeOf(err) != request.CodeBadCredential {
			t.Errorf("the trial's credential, in production: %v", err)
		}
	})
}

// Each bubble's clock starts at the same time, so the second is two days behind.
func TestACredentialIsRenewedAfterAFastClockIsMended(t *testing.T) {
	group := apitest.New(1)
	c := credential{key: group.Secrets.Requester, charter: group.Charter()}
	for _, ahead := range []time.Duration{48 * time.Hour, 0} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(ahead)
			h := http.Header{}
			c.addTo(h)
			got, _ := wire.ParseCredential(h.Get("Authorization"))
			if left := time.Until(time.Unix(got.Expires, 0)); left <= 0 || left > wire.MaxLifetime {
				t.Errorf("with the clock %v ahead, it expires in %v", ahead, left)
			}
		})
	}
}
