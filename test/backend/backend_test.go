// Package backend tests what a back end's developer is given: examples/backend on real processes, and the Go client
// in another module.
package backend

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/lab/local"
	"quorate/internal/lab/testbin"
)

var program string

func TestMain(m *testing.M) { testbin.Main(m, &program) }

const payee = "bcrt1qvys8qctev4jjqen0wgs8zat0wfshgefwljumjc"

type stage struct{ testing.TB }

func (s stage) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s stage) try(command []string, more ...string) (string, error) {
	out, err := exec.CommandContext(s.Context(), command[0], slices.Concat(command[1:], more)...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%q: %w\n%s", more, err, out)
	}
	return strings.TrimSpace(string(out)), err
}

func (s stage) run(command []string, more ...string) string {
	s.Helper()
	out, err := s.try(command, more...)
	s.must(err)
	return out
}

// await runs a command until it succeeds, and prints a text so many times.
func (s stage) await(text string, times int, command []string, more ...string) string {
	s.Helper()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		out, err := s.try(command, more...)
		if err == nil && strings.Count(out, text) >= times {
			return out
		} else if time.Since(start) > 2*time.Minute {
			s.Fatalf("%q never printed %q %d times: %v\n%s", more, text, times, err, out)
		}
	}
}

func (s stage) port() string {
	port, claim, err := local.ClaimPort()
	s.must(err)
	s.Cleanup(func() { _ = claim.Close() })
	return fmt.Sprint(port)
}

func (s stage) start(name string, command []string, more ...string) *local.Process {
	p := local.NewProcess(name, filepath.Join(s.TempDir(), "log"), slices.Concat(command, more)...)
	s.must(p.Restart())
	s.Cleanup(func() {
		if _ = p.Kill(); s.Failed() {
			log, _ := os.ReadFile(p.LogFile())
			s.Logf("%s:\n%s", name, log)
		}
	})
	return p
}

func TestTheExampleKeepsItsBooksThoughItIsKilled(t *testing.T) {
	t.Parallel()
	python, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("the example needs python3")
	}
	s, dir := stage{t}, filepath.Join(t.TempDir(), "dev")
	cluster, err := local.Start(t.Context(), dir, local.Options{Binary: program, Addresses: 10, LedgerDelay: 150 * time.Millisecond})
	s.must(err)
	defer func() { s.must(cluster.Stop()) }()
	listen, port, state := "127.0.0.1:"+s.port(), s.port(), filepath.Join(dir, "gateway")
	quorate, hook := []string{program}, "http://127.0.0.1:"+port+"/webhook"
	example := []string{python, "../../examples/backend/backend.py", "--db", filepath.Join(dir, "backend.db"), "--gateway", listen, "--state", state}
	faucet := []string{program, "faucet", "--ledger", cluster.Directory().Treasuries[0].Ledger.Address, "--amount", "1000000", "--count", "10", "--to"}
	gateway := s.start("gateway", quorate, "gateway", "--dir", dir, "--listen", listen, "--webhook", hook)
	server := s.start("back end", example, "serve", "--port", port)

	first, second := s.await("bcrt1", 1, example, "address", "first"), s.run(example, "address", "second")
	s.run(faucet, first)
	s.await(`"balance": 10000000`, 1, example, "show")

	// Each round kills a process while deposits and payments are on their way.
	victims := []*local.Process{server, gateway, cluster.Signer(0), server, gateway}
	for round, victim := range victims {
		s.run(example, "withdraw", "first", fmt.Sprint("out-", round), payee, "100000")
		s.run(faucet, first)
		s.run(example, "withdraw", "first", fmt.Sprint("across-", round), second, "200000")
		s.must(errors.Join(victim.Kill(), victim.Restart()))
	}
	s.await(`"confirmed"`, 2*len(victims), example, "show")

	if _, err := s.try(example, "withdraw", "first", "endless", strings.Repeat("é", 50_000), "1000"); err == nil {
		t.Fatal("it took an address that no batch has room for")
	}
	s.run(example, "withdraw", "first", "mistyped", payee+"x", "100000")
	s.await(`"stuck"`, 1, example, "show")
	s.run(quorate, "cancel", "--dir", dir, "mistyped")

	// A gateway that has lost its cursor repeats every webhook.
	s.must(errors.Join(gateway.Kill(), os.Remove(filepath.Join(state, "webhook-cursor")), gateway.Restart()))
	s.run(faucet, second)
	books := s.await(`{"name": "second", "balance": 11000000}`, 1, example, "show")
	if !strings.Contains(books, `{"name": "first", "balance": 58500000}`) {
		t.Errorf("the books are:\n%s", books)
	}

	forged := `{"type":"deposit.confirmed","data":{"txid":"00","index":0,"amount":1,"origin":"outside","address":"` + first + `"}}`
	r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, hook, strings.NewReader(forged))
	s.must(err)
	r.Header = http.Header{"Webhook-Id": {"evt_1"}, "Webhook-Timestamp": {fmt.Sprint(time.Now().Unix())}, "Webhook-Signature": {"v1,AAAA"}}
	answer, err := http.DefaultClient.Do(r)
	if s.must(err); answer.Body.Close() != nil || answer.StatusCode != http.StatusUnauthorized {
		t.Errorf("a webhook with a wrong signature got %s", answer.Status)
	}
	s.await("71000000 deposited - 1500000 paid", 1, example, "reconcile")
	s.run(example, "withdraw", "first", "home", cluster.Directory().Treasuries[0].Charter.Address(), "100000")
	s.await(`"confirmed"`, 2*len(victims)+1, example, "show")
	s.await("71000000 deposited - 1500000 paid", 1, example, "reconcile")
	s.run(quorate, "audit", "--dir", dir)

	s.run(quorate, "withdraw", "--dir", dir, "--id", "elsewhere", "--to", payee, "--amount", "100000", "--wait")
	if out, err := s.try(example, "reconcile"); err == nil || !strings.Contains(out, "elsewhere") {
		t.Errorf("reconcile missed a payment that the database lacks: %s", out)
	}
}
