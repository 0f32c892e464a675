package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// The sleeper's links are cut too, so that it is asked before it hears of anything that it missed.
func TestASignerThatFrozeWhileIdleGivesNoStaleAnswer(t *testing.T) {
	const sleeper = 6
	ctx, others := t.Context(), []int{0, 1, 2, 3, 4, 5, ledgerNode}
	program := presentProgram(t)
	err := withCluster(ctx, options{program: program, out: t.TempDir(), coins: 100}, func(c *cluster) error {
		g, err := readGroup(c.dir, "")
		admin, err2 := c.serveAdmin(sleeper)
		if err = errors.Join(err, err2); err != nil {
			return err
		}
		fingerprint, err := g.fingerprint(ctx, program)
		if err != nil {
			return err
		}
		g.setAudience(fingerprint)
		f := newFaults(ctx, &session{api: newAPI(g)}, c)
		var before health
		f.await("the sleeper is not ready and idle", func() bool {
			epoch := before.Epoch
			sleep(ctx, 500*time.Millisecond)
			_, before, _ = fetch[health](ctx, f.api, sleeper, "health", nil, nil)
			return before.well() && before.Epoch == epoch
		})

		f.err = errors.Join(f.err, c.signal(sleeper, syscall.SIGSTOP))
		c.net.cut(others, []int{sleeper})
		sleep(ctx, 1500*time.Millisecond)
		items := []item{{N: 1}}
		body := f.tag.body(items)
		f.await("the others pay nothing", func() bool {
			_, ans, _ := f.api.call(ctx, 0, "withdrawals?wait=confirmed", body, f.api.sign(g.requester, "withdrawals", body))
			return all(ans.Results, confirmed)
		})
		f.err = errors.Join(f.err, c.start(sleeper))

		if _, h, err := fetch[health](ctx, f.api, sleeper, "health", nil, nil); err != nil || h.Ready {
			t.Errorf("its health is %+v, %v", h, err)
		}
		const notReady = ">(catching-up|no-quorum|unresponsive)<" // the last, if its loop gets no CPU for a second
		var calls sync.WaitGroup
		for path, pattern := range map[string]string{"/metrics": `quorate_ready{group="main"} 0`, "/readyz": "^main: ", "/": notReady} {
			calls.Go(func() { wantMatch(t, admin+path, pattern) })
		}
		for path, body := range map[string][]byte{"balance": nil, "rules": nil, listPath(0): nil, "status": f.tag.ids(items), "events?after=0": nil, "confirmations": nil} {
			calls.Go(func() { wantRefusal(t, f.api, sleeper, path, body) })
		}
		calls.Wait()

		c.net.heal()
		f.await("the sleeper does not catch up", func() bool {
			_, h, _ := fetch[health](ctx, f.api, sleeper, "health", nil, nil)
			return h.well() && h.Epoch > before.Epoch
		})
		return f.err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// serveAdmin restarts a signer with an admin address, and returns that.
func (c *cluster) serveAdmin(signer int) (url string, err error) {
	const token = "0123456789abcdef"
	address, tokenFile := c.admin(signer), c.config(signer)+".token"
	config, err := os.ReadFile(c.config(signer))
	config = append(fmt.Appendf(nil, "admin.listen = %q\nadmin.token_file = %q\n", address, tokenFile), config...)
	return "http://:" + token + "@" + address, errors.Join(err, os.WriteFile(tokenFile, []byte(token), 0o600),
		c.kill(signer), os.WriteFile(c.config(signer), config, 0o600), c.start(signer))
}

func wantMatch(t *testing.T, url, pattern string) {
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil) // the URL is well formed
	if text, err := readBody(http.DefaultClient.Do(req)); !regexp.MustCompile(pattern).MatchString(text) {
		t.Errorf("%s lacks %q: %.2000s, %v", url, pattern, text, err)
	}
}

// wantRefusal fails unless a read ends in an error. Until then a stream may give no bare cursor, which would
// say that nothing has happened.
func wantRefusal(t *testing.T, a *api, signer int, path string, body []byte) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	text, err := readBody(a.open(ctx, signer, path, body, nil))
	if err != nil || !strings.Contains(text, `{"error"`) || strings.Contains(text, `{"cursor"`) || strings.Contains(text, `"position"`) {
		t.Errorf("%s gives %.300q, %v", path, text, err)
	}
}
