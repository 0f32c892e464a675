package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/core/request"
)

// holdDials makes every new connection of the client wait for release.
func (h *harness) holdDials() (release func()) {
	open := make(chan struct{})
	for _, e := range h.signers() {
		transport := e.transport.(*http.Transport)
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			<-open
			return dial(ctx, network, address)
		}
	}
	release = sync.OnceFunc(func() { close(open) })
	h.Cleanup(release)
	return release
}

// posts counts the client's POSTs that have begun, and those that are still open.
type posts struct {
	transport
	begun, open *atomic.Int64
}

func (p posts) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		p.open.Add(1)
		p.begun.Add(1)
		defer p.open.Add(-1)
	}
	return p.transport.RoundTrip(r)
}

func (h *harness) countPosts() posts {
	p := posts{begun: new(atomic.Int64), open: new(atomic.Int64)}
	for _, e := range h.signers() {
		e.transport = posts{e.transport, p.begun, p.open}
	}
	return p
}

func TestWhatIsWithdrawnWhileConnectingIsNotSent(t *testing.T) {
	for _, signer := range []int{anySigner, 3} {
		t.Run("", func(t *testing.T) {
			h := start(t)
			release := h.holdDials()
			sent := h.countPosts()
			cancelled, cancel := context.WithCancel(h.ctx)
			hurried, stop := context.WithTimeout(h.ctx, 300*time.Millisecond)
			defer stop()
			// A batcher that nothing runs, so that the three are sure to share a batch.
			l := &batcher{signer: signer, filled: make(chan struct{}, 1)}
			ended := make(chan notice, 3)
			for id, ctx := range map[string]context.Context{"cancelled": cancelled, "hurried": hurried, "patient": h.ctx} {
				progress := func(r Result, err error) { ended <- notice{result: r, err: err} }
				h.send(ctx, &call{Withdrawal: withdrawal(id, 1000), batcher: l, until: Received, progress: progress})
			}
			b, _ := h.take(h.ctx, l, maxBatch)
			go b.deliver(signer)
			h.eventually("the batch was tried", func() bool { return sent.begun.Load() > 0 })
			cancel()
			for range 2 {
				if n := <-ended; codeOf(n.err) != CodeTimeout {
					t.Fatalf("%+v", n)
				}
			}
			release()
			if n := <-ended; n.err != nil || n.result.ID != "patient" {
				t.Fatalf("%+v", n)
			}
			h.eventually("every try ended", func() bool { return sent.open.Load() == 0 })
			records, err := h.group.Lookup(h.ctx, request.Refs("exchange", "cancelled", "hurried"))
			if h.must(err); records[0].Status != Unknown || records[1].Status != Unknown {
				t.Errorf("the group was sent %+v", records)
			}
			if err := h.router.lastProblem(); err != nil {
				t.Errorf("a signer was blamed: %v", err)
			}
		})
	}
}

func TestTheTransportsOwnRetryIsGatedToo(t *testing.T) {
	withdrawn := false
	r := &http.Request{}
	gateBody(r, message{body: []byte("batch"), withdrawn: func() bool { return withdrawn }})
	if sent, err := io.ReadAll(r.Body); err != nil || string(sent) != "batch" {
		t.Fatalf("%q, %v", sent, err)
	}
	withdrawn = true
	again, _ := r.GetBody()
	if sent, err := io.ReadAll(again); err == nil || len(sent) > 0 {
		t.Errorf("%q, %v", sent, err)
	}
}

// slowStart holds every call back until release, and notes the bodies that can then be read.
type slowStart struct {
	transport
	release chan struct{}
	left    chan string
}

func (s slowStart) RoundTrip(r *http.Request) (*http.Response, error) {
	<-s.release
	body, _ := io.ReadAll(r.Body)
	if strings.HasSuffix(r.URL.Path, "approvals") {
		s.left <- string(body)
	}
	return nil, io.EOF
}

func TestAnApprovalIsNotSentAfterItsContextEnded(t *testing.T) {
	h := start(t)
	release, left := make(chan struct{}), make(chan string, len(h.signers()))
	for _, e := range h.signers() {
		e.transport = slowStart{e.transport, release, left}
	}
	sent := h.countPosts()
	ctx, cancel := context.WithCancel(h.ctx)
	ended := make(chan error)
	go func() { ended <- h.Approve(ctx, new(Approval)) }()
	h.eventually("it was tried", func() bool { return sent.begun.Load() > 0 })
	cancel()
	err := <-ended
	close(release)
	if body := <-left; codeOf(err) != CodeTimeout || body != "" {
		t.Errorf("after %v it sent %q", err, body)
	}
}

func TestACancelIsNotSentAfterItsContextEnded(t *testing.T) {
	h := start(t)
	release := h.holdDials()
	sent := h.countPosts()
	ctx, cancel := context.WithCancel(h.ctx)
	ended := make(chan error)
	go func() {
		_, err := h.Cancel(ctx, "a")
		ended <- err
	}()
	h.eventually("it was tried", func() bool { return sent.begun.Load() > 0 })
	cancel()
	err := <-ended
	release()
	h.eventually("every try ended", func() bool { return sent.open.Load() == 0 })
	if n := h.total(func(f *fake) int64 { return f.batches.Load() }); codeOf(err) != CodeTimeout || n > 0 {
		t.Errorf("after %v it sent %d copies", err, n)
	}
}
