package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"time"

	"quorate/client"
	"quorate/internal/base/bitcoin"
)

// Run runs a release's command line in the group's folder, and returns its output. An error has its stderr too.
func (g *Group) Run(r *Release, args ...string) (string, error) {
	cmd := exec.CommandContext(g.Ctx, r.Program(g.T), args...)
	var problems strings.Builder
	cmd.Dir, cmd.Stderr = g.Dir, &problems
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s %v: %w\n%s%s", r.Name, args, err, out, &problems)
	}
	return string(out), err
}

// Do is [Group.Run] for a command that must succeed.
func (g *Group) Do(r *Release, args ...string) string {
	g.T.Helper()
	out, err := g.Run(r, args...)
	g.Must(err)
	return out
}

// Ask runs a command that reads, with an operator's key, and returns each line of its JSON.
func Ask[T any](g *Group, r *Release, args ...string) []T {
	g.T.Helper()
	return Lines[T](g, g.Do(r, append(args, "--json", "--key", g.Key(0))...))
}

// Lines decodes a series of JSON values.
func Lines[T any](g *Group, text string) (values []T) {
	g.T.Helper()
	for lines := json.NewDecoder(strings.NewReader(text)); lines.More(); {
		var value T
		g.Must(lines.Decode(&value))
		values = append(values, value)
	}
	return values
}

// Health returns the output of the command, which fails unless all is well.
func (g *Group) Health(r *Release, args ...string) string {
	out, _ := g.Run(r, append([]string{"health", "--key", g.Key(0)}, args...)...)
	return out
}

// Vote has operators run a command.
func (g *Group) Vote(r *Release, members []int, args ...string) {
	g.T.Helper()
	for _, member := range members {
		g.Do(r, append(args, "--key", g.Key(member))...)
	}
}

var api = regexp.MustCompile(`http://[\d.:]+`)

// OnlyThrough sends every call of a command line to one signer, until undo.
func (g *Group) OnlyThrough(member int) (undo func()) { return g.redirect(g.api(member)) }

func (g *Group) api(member int) string { return api.FindAllString(g.Read(g.Directory()), -1)[member] }

func (g *Group) redirect(to string) (undo func()) {
	text := g.Read(g.Directory())
	replace := func(text string) { // by a rename, since a signer that is starting may read the file
		g.Must(os.WriteFile(g.Directory()+".new", []byte(text), 0o600))
		g.Must(os.Rename(g.Directory()+".new", g.Directory()))
	}
	replace(api.ReplaceAllLiteralString(text, to))
	return func() { replace(text) }
}

// HoldBackVote runs a voting command against one signer, as if over a slow network. Its reads are
// answered, but the vote itself arrives only at deliver, which gives the signer a second to take it.
func (g *Group) HoldBackVote(r *Release, member int, args ...string) (deliver func()) {
	target, err := url.Parse(g.api(member))
	g.Must(err)
	signer, votes := httputil.NewSingleHostReverseProxy(target), make(chan *http.Request, 1)
	signer.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	network := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, call *http.Request) {
		if !strings.HasSuffix(call.URL.Path, "/approvals") {
			signer.ServeHTTP(w, call)
			return
		}
		if body, err := io.ReadAll(call.Body); err == nil {
			vote := call.Clone(g.Ctx)
			vote.Body = io.NopCloser(bytes.NewReader(body))
			select {
			case votes <- vote:
			default:
			}
		}
		w.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer network.Close()
	defer g.redirect(network.URL)()
	g.Await("vote", func() bool {
		_, _ = g.Run(r, append(args, "--timeout", "1s")...)
		return len(votes) > 0
	})
	return func() {
		ctx, cancel := context.WithTimeout(g.Ctx, time.Second)
		defer cancel()
		signer.ServeHTTP(httptest.NewRecorder(), (<-votes).WithContext(ctx))
	}
}

// Charter returns the group's charter.
func (g *Group) Charter() *client.Charter {
	config, err := client.Load(g.Directory(), "")
	g.Must(err)
	return config.Charter
}

// Deposit mints a coin at the treasury.
func (g *Group) Deposit(r *Release, amount int64) {
	g.Do(r, "faucet", "--ledger", g.Ledger(), "--to", g.Charter().Address(), "--amount", fmt.Sprint(amount))
}

// Payee returns an address that only this id pays, so the ledger alone shows how often the id was paid.
func Payee(id string) string {
	return bitcoin.FormatAddress(bitcoin.Regtest, fmt.Appendf([]byte{0, 20}, "%20s", id))
}

// Withdrawal records a withdrawal as sent, and returns the arguments that send it.
func (g *Group) Withdrawal(id string, amount int64, more ...string) []string {
	g.Sent(id, amount)
	return append([]string{"withdraw", "--id", id, "--to", Payee(id), "--amount", fmt.Sprint(amount)}, more...)
}

// Withdraw sends a withdrawal that must reach a status, and records the answer. It keeps a final status's receipt.
func (g *Group) Withdraw(r *Release, id string, amount int64, want client.Status, more ...string) {
	g.T.Helper()
	args := g.Withdrawal(id, amount, append(more, "--json")...)
	if want != client.Received {
		if args = append(args, "--wait"); r.Receipts {
			args = append(args, "--receipt")
		}
	}
	out, err := g.Run(r, args...)
	results := Lines[client.Result](g, out)
	if len(results) != 1 || results[0].Status != want || (err != nil) != (want == client.Refused) {
		g.T.Fatalf("%s is not %v: %s: %v", id, want, out, err)
	}
	g.Said(results[0])
	if results[0].Receipt != "" {
		g.record.Receipts += out
	}
}
