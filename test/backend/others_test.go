package backend

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestTheExampleHeedsOnlyItsOwnRequestsAndItsCustomersDeposits(t *testing.T) {
	t.Parallel()
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("the example needs python3")
	}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(w, `{"addresses":[{"address":"hers"}],"results":[{"id":"a","status":"received","requester":"shop"}]}`)
	}))
	defer gateway.Close()
	s, dir, secret := stage{t}, t.TempDir(), []byte("a secret for this test alone")
	s.must(os.WriteFile(filepath.Join(dir, "token"), []byte("token"), 0o600))
	s.must(os.WriteFile(filepath.Join(dir, "webhook-secret"), []byte("whsec_"+base64.StdEncoding.EncodeToString(secret)), 0o600))
	port := s.port()
	example := []string{python, "../../examples/backend/backend.py", "--db", filepath.Join(dir, "db"), "--gateway", gateway.Listener.Addr().String(), "--state", dir}
	s.run(example, "address", "ann")
	s.start("back end", example, "serve", "--port", port)
	post := func(body string) {
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(20 * time.Millisecond) { // until it listens
			now, mac := fmt.Sprint(time.Now().Unix()), hmac.New(sha256.New, secret)
			mac.Write([]byte("evt." + now + "." + body))
			r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://127.0.0.1:"+port, strings.NewReader(body))
			s.must(err)
			r.Header = http.Header{"Webhook-Id": {"evt"}, "Webhook-Timestamp": {now}, "Webhook-Signature": {"v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))}}
			if answer, err := http.DefaultClient.Do(r); err == nil && answer.Body.Close() == nil && answer.StatusCode == http.StatusNoContent {
				return
			}
		}
		t.Fatalf("it never took %s", body)
	}
	post(`{"type":"deposit.confirmed","data":{"txid":"00","index":0,"amount":5000,"origin":"outside","address":"hers"}}`)
	post(`{"type":"deposit.confirmed","data":{"txid":"01","index":0,"amount":70000,"origin":"outside","address":"home"}}`) // an old sweep
	s.run(example, "withdraw", "ann", "a", payee, "1000")
	s.await(`"sent"`, 1, example, "show")
	for _, step := range [][2]string{{"desk", `"balance": 4000`}, {"shop", `"balance": 5000`}} {
		post(`{"type":"withdrawal.refused","data":{"id":"a","status":"refused","requester":"` + step[0] + `"}}`)
		if books := s.run(example, "show"); !strings.Contains(books, step[1]) {
			t.Errorf("after a refusal of %s's, the books are:\n%s", step[0], books)
		}
	}
}
