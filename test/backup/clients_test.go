package backup

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/lab/local"
	"quorate/test/rig"
)

const backEndAmount = 30_000

// backEnd is a requester whose files date from the founding. It pays one withdrawal after another, and follows the events.
type backEnd struct {
	group
	dir string

	mu           sync.Mutex
	paid, events []string
}

func (g group) newBackEnd() *backEnd {
	g.UseTLS()
	b := &backEnd{group: g, dir: g.T.TempDir()}
	g.Must(os.CopyFS(filepath.Join(b.dir, "charters"), os.DirFS(filepath.Join(g.Dir, "charters"))))
	for _, name := range []string{"directory.toml", "requester.pem"} {
		g.Must(os.WriteFile(filepath.Join(b.dir, name), []byte(g.Read(filepath.Join(g.Dir, name))), 0o600))
	}
	return b
}

func (b *backEnd) note(list *[]string, id string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	*list = append(*list, id)
}

func (b *backEnd) lists() (paid, events []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.paid), slices.Clone(b.events)
}

// payWhileAllAreReplaced fails if any call does, or unless each payment has its one event. One member first rotates its identity. Only the cards have the
// newcomers' addresses, and each leaver stops as soon as the back end has paid without it.
func (b *backEnd) payWhileAllAreReplaced(pay func(id string) error) {
	ctx, stop := context.WithCancel(b.Ctx)
	defer stop()
	paying, alive := errgroup.WithContext(ctx)
	paying.Go(func() error {
		for n := 0; ctx.Err() == nil; n++ {
			id := fmt.Sprint("order-", n)
			b.Sent(id, backEndAmount)
			if err := pay(id); err != nil {
				return fmt.Errorf("%s: %w", id, err)
			}
			b.note(&b.paid, id)
		}
		return nil
	})
	card, rotated := b.Rotate(0)
	b.voteFor(0, card, without(b.All, 0))
	b.AwaitReady(b.All...)
	rotated()
	for _, seat := range b.All {
		leaver := b.replace(seat, seat == 6, without(b.All, seat))
		before, _ := b.lists()
		b.Await("payments", func() bool { paid, _ := b.lists(); return len(paid) > len(before)+1 || alive.Err() != nil })
		b.Kill(leaver)
	}
	stop()
	b.Must(paying.Wait())
	b.Await("every event", func() bool { paid, events := b.lists(); return len(events) >= len(paid) })
	paid, events := b.lists()
	require.Equal(b.T, paid, events)
}

func (b *backEnd) takeWebhook(w http.ResponseWriter, r *http.Request) {
	var event struct{ Data client.Result }
	if err := json.NewDecoder(r.Body).Decode(&event); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	b.note(&b.events, event.Data.ID)
}

// post returns a confirmed result, as the gateway gives it.
func (b *backEnd) post(gateway, id string) (string, error) {
	body := fmt.Sprintf(`{"withdrawals":[{"id":%q,"address":%q,"amount":%d}]}`, id, rig.Payee(id), backEndAmount)
	call, err := http.NewRequestWithContext(b.Ctx, http.MethodPost, "http://"+gateway+"/v1/withdrawals?wait=confirmed&timeout_ms=60000", strings.NewReader(body))
	if err != nil {
		return "", err
	}
	token, _ := os.ReadFile(filepath.Join(b.dir, "gateway", "token"))
	call.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	answer, err := http.DefaultClient.Do(call)
	if err != nil {
		return "", err
	}
	defer func() { _ = answer.Body.Close() }()
	text, _ := io.ReadAll(answer.Body)
	var got struct{ Results []json.RawMessage }
	if json.Unmarshal(text, &got) != nil || len(got.Results) != 1 || !strings.Contains(string(text), `"status":"confirmed"`) {
		return "", fmt.Errorf("the gateway answered %s", text)
	}
	return string(got.Results[0]), nil
}

func TestAGatewayFailsNoCallWhileAllSevenAreReplaced(t *testing.T) {
	g := found(t, inFolder)
	b := g.newBackEnd()
	hook := httptest.NewServer(http.HandlerFunc(b.takeWebhook))
	defer hook.Close()
	port, claim, err := local.ClaimPort()
	g.Must(err)
	defer func() { _ = claim.Close() }()
	listen := fmt.Sprint("127.0.0.1:", port)
	gateway := local.NewProcess("gateway", filepath.Join(b.dir, "log"), present.Program(t), "gateway", "--dir", b.dir, "--listen", listen,
		"--receipt", "--webhook", hook.URL, "--webhook-events", "withdrawal.confirmed")
	defer func() { _ = gateway.Kill() }()
	start := func() {
		g.Must(gateway.Restart())
		g.Await("the gateway", func() bool {
			answer, err := http.Get("http://" + listen + "/v1/live")
			return err == nil && answer.Body.Close() == nil
		})
	}
	start()
	b.payWhileAllAreReplaced(func(id string) error { _, err := b.post(listen, id); return err })

	t.Log("every address in its directory is dead, so only its own chain of eras leads it back")
	g.Must(gateway.Kill())
	start()
	again, err := b.post(listen, "order-0")
	g.Must(err)
	g.Do(present, "receipt", g.Write(again))
	require.Equal(t, 8, strings.Count(g.Read(gateway.LogFile()), "the group's members have changed"))
	g.Finish()
}

func TestThePythonClientFailsNoCallWhileAllSevenAreReplaced(t *testing.T) {
	if exec.Command("python3", "-c", "import aiohttp, base58, cryptography, pyrage").Run() != nil {
		t.Skip("python3 lacks the client's dependencies")
	}
	g := found(t, inFolder)
	b := g.newBackEnd()
	cmd := exec.CommandContext(g.Ctx, "python3", "-B", "testdata/requester.py", b.dir, g.Charter().Address())
	cmd.Env, cmd.Stderr = append(os.Environ(), "PYTHONPATH=../../clients/python"), t.Output()
	in, err := cmd.StdinPipe()
	g.Must(err)
	out, err := cmd.StdoutPipe()
	g.Must(err)
	g.Must(cmd.Start())
	answers := make(chan string, 1)
	go func() {
		defer close(answers)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if id, isEvent := strings.CutPrefix(lines.Text(), "event "); isEvent {
				b.note(&b.events, id)
			} else {
				answers <- lines.Text()
			}
		}
	}()
	b.payWhileAllAreReplaced(func(id string) error {
		fmt.Fprintln(in, id, rig.Payee(id), backEndAmount)
		if answer := <-answers; answer != "confirmed "+id {
			return fmt.Errorf("the client answered %q", answer)
		}
		return nil
	})
	g.Must(in.Close())
	<-answers
	g.Must(cmd.Wait())
	// The files' bytes may differ, since each signer keeps the first five signatures that it gets for a link.
	stored, err := g.Charter().Founding().FollowFile(filepath.Join(b.dir, "charters", "t0.eras"))
	g.Must(err)
	latest, err := g.Charter().Founding().FollowFile(g.ErasFile())
	g.Must(err)
	require.Equal(t, latest.Seating(), stored.Seating())
	g.Finish()
}
