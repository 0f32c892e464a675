package host_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/internal/base/sleep"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/lab/local"
	"quorate/internal/ops/fleet"
)

const lowLimit = 256

// What an idle connection may have sent: nothing, half of something, or a call without a key.
var (
	plainOpenings = []string{"", "POST / HTTP/1.1\r\nHost: flood\r\n", "GET / HTTP/1.1\r\nHost: flood\r\n\r\n"}
	tlsOpenings   = []string{"", "\x16\x03\x01"}
)

// limited returns a program that runs quorate with a limit on open files.
func limited(t *testing.T, files int) string {
	path := filepath.Join(t.TempDir(), "quorate")
	must(t, os.WriteFile(path, fmt.Appendf(nil, "#!/bin/sh\nulimit -n %d\nexec '%s' \"$@\"\n", files, binary), 0o700))
	return path
}

// flood holds more connections to an address than its process may have files, and replaces those
// that are dropped, until the test ends. Each sends one of the openings, and then nothing.
func flood(t *testing.T, openings []string, address string) {
	ctx, stop := context.WithCancel(t.Context())
	var running, connected sync.WaitGroup
	t.Cleanup(func() { stop(); running.Wait() })
	for i := range lowLimit + 16 {
		connected.Add(1)
		tried := sync.OnceFunc(connected.Done)
		running.Go(func() {
			for again := true; again; again = sleep.For(ctx, 250*time.Millisecond) {
				idle(ctx, address, openings[i%len(openings)], tried)
			}
		})
	}
	connected.Wait()
}

func idle(ctx context.Context, address, opening string, tried func()) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	tried()
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_, _ = io.WriteString(conn, opening)
	_, _ = io.Copy(io.Discard, conn)
	_ = conn.Close()
}

func withoutScheme(url string) string { return url[strings.Index(url, "//")+2:] }

func TestPaymentsAndAPauseGetThroughAFloodOfEveryPort(t *testing.T) {
	for _, secure := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", secure), func(t *testing.T) {
			c := start(t, local.Options{Binary: limited(t, lowLimit), TLS: secure})
			treasury := c.Directory().Treasuries[0]
			must(t, c.Signer(3).Kill()) // so that each of the others is needed
			openings := map[bool][]string{false: plainOpenings, true: tlsOpenings}[secure]
			flood(t, openings, treasury.Ledger.Address)
			flood(t, plainOpenings, withoutScheme(c.Signer(0).AdminURL()))
			for _, s := range treasury.Signers[:3] {
				flood(t, openings, withoutScheme(s.API))
				flood(t, tlsOpenings, s.Peer)
			}

			c.pay("t0", "during the flood")
			// A new process has to open its disk, and make all its links, through the flood.
			must(t, c.Signer(1).Kill())
			must(t, c.Signer(1).Restart())
			c.pay("t0", "after a restart")
			c.eventually("the admin port answers", func() bool { return c.get(c.Signer(0).AdminURL()+"/readyz") == http.StatusOK })
			c.pause()

			for _, p := range slices.Concat(c.Signers()[:3], c.Ledgers()) {
				must(t, p.Err())
				if n := logged(p, "too many open files") + logged(p, "handshake error"); n > 0 || logged(p, "too many connections") == 0 {
					t.Errorf("%s ran out of files or filled its log %d times, or never said that it was flooded", p.Name(), n)
				}
			}
		})
	}
}

func (c *cluster) pause() {
	cl := c.connect("t0")
	for member := range cl.Charter().Needs(charter.Pause) {
		secrets, err := keys.Load(fleet.KeyFile(c.dir, c.Signer(member).Name(), "t0"), keys.Plain())
		must(c.t, err)
		approval, err := cl.Committee().Approve(secrets.Identity, charter.Change{Action: charter.Pause}, time.Now().Add(time.Hour))
		must(c.t, err)
		must(c.t, cl.Approve(c.ctx, approval))
	}
	rules, err := cl.Rules(c.ctx)
	if err != nil || !rules.Paused {
		c.t.Errorf("after the votes to pause: %+v, %v", rules, err)
	}
}

// get returns the status of an answer, or 0.
func (c *cluster) get(url string) int {
	answer, err := (&http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}).Get(url)
	if err != nil {
		return 0
	}
	_ = answer.Body.Close()
	return answer.StatusCode
}

func TestALimitTooLowForTheGroupsIsRefusedAtTheStart(t *testing.T) {
	c := start(t, local.Options{Binary: binary, Treasuries: 5})
	must(t, c.Signer(0).Kill())
	out, err := exec.CommandContext(c.ctx, limited(t, lowLimit), "signer", "--config", fleet.ConfigFile(c.dir, c.Signer(0).Name())).CombinedOutput()
	if want := "the limit of 256 open files is too low for 5 groups; raise it to 512"; err == nil || !strings.Contains(string(out), want) {
		t.Errorf("got %v and %s, want %q", err, out, want)
	}
}
