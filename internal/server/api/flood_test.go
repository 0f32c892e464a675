package api

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/core/access"
	"quorate/internal/core/plan"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// jammed is a group that keeps every call until it is opened, and counts them.
type jammed struct {
	Group
	open  chan struct{}
	calls atomic.Int64
}

func (g *jammed) keep(ctx context.Context) error {
	g.calls.Add(1)
	select {
	case <-g.open:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *jammed) Submit(ctx context.Context, b *request.Batch) ([]request.Answer, error) {
	return make([]request.Answer, len(b.Items)), g.keep(ctx)
}

func (g *jammed) View(ctx context.Context, _ func(*plan.View) error) error {
	return g.keep(ctx)
}

func (g *jammed) ViewRules(ctx context.Context, _ uint32, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

func (g *jammed) ViewStatuses(ctx context.Context, read func(*plan.View) error) error {
	return g.View(ctx, read)
}

func (g *jammed) Lookup(ctx context.Context, refs []request.Ref) ([]request.Record, error) {
	return make([]request.Record, len(refs)), g.keep(ctx)
}

func (g *jammed) Follow(ctx context.Context, _ uint64, _ treasury.Filter, _ access.Scope, _ func([]treasury.Event, uint64, bool) error) error {
	return g.keep(ctx)
}

func (g *jammed) Approve(ctx context.Context, a *charter.Approval) error {
	if err := g.keep(ctx); err != nil {
		return err
	}
	return g.Group.Approve(ctx, a)
}

// jam runs a test against a jammed group, with a clock that stands still.
func jam(t *testing.T, test func(h *harness, g *jammed)) {
	synctest.Test(t, func(t *testing.T) {
		h := unserved(t)
		g := &jammed{Group: h.Group, open: make(chan struct{})}
		h.served = g
		test(h, g)
	})
}

// post starts n copies of a call, and returns once each is answered or waits. It returns the last.
func (h *harness) post(r *http.Request, n int, hangUp bool) (last *httptest.ResponseRecorder) {
	return h.postEach(func() *http.Request { return r }, n, hangUp)
}

// postEach is like post for calls that may differ. They hang up once they wait.
func (h *harness) postEach(next func() *http.Request, n int, hangUp bool) (last *httptest.ResponseRecorder) {
	ctx, cancel := context.WithCancel(h.Context())
	h.Cleanup(cancel)
	for range n {
		r := next()
		again := r.Clone(ctx)
		again.Body, _ = r.GetBody()
		w := httptest.NewRecorder()
		go h.handler.ServeHTTP(w, again)
		last = w
	}
	if synctest.Wait(); hangUp {
		cancel()
		synctest.Wait()
	}
	return last
}

func TestOneRequestersFloodShutsOutNoOther(t *testing.T) {
	ids := 0 // copies would share a place
	submission := func(h *harness, key ed25519.PrivateKey) *http.Request {
		ids++
		return h.submission(key, "", pay(fmt.Sprint(ids), 1000))
	}
	read := func(h *harness, key ed25519.PrivateKey) *http.Request { return h.read(key, "balance", "") }
	stream := func(h *harness, key ed25519.PrivateKey) *http.Request { return h.read(key, "events?after=0", "") }
	for name, c := range map[string]struct {
		call   func(*harness, ed25519.PrivateKey) *http.Request
		room   int
		hangUp bool
	}{
		"submissions":              {submission, submissionRoom, false},
		"submissions that hang up": {submission, submissionRoom, true},
		"reads":                    {read, readRoom, false},
		"reads that hang up":       {read, readRoom, true},
		"streams":                  {stream, streamRoom, false},
	} {
		t.Run(name, func(t *testing.T) {
			jam(t, func(h *harness, g *jammed) {
				defer close(g.open)
				half := c.room / callWeight / 2
				h.postEach(func() *http.Request { return c.call(h, exchange) }, half+20, c.hangUp)
				flood := g.calls.Load()
				if flood > int64(half) || flood < int64(half)*9/10 || h.post(c.call(h, exchange), 1, false).Code != http.StatusTooManyRequests {
					h.Fatalf("%d calls of the flood reached the group, and half the room is %d", flood, half)
				}
				h.postEach(func() *http.Request { return c.call(h, shop) }, half/4, false)
				if others := g.calls.Load() - flood; others != int64(half/4) {
					h.Errorf("%d of another requester's %d calls reached the group", others, half/4)
				}
			})
		})
	}
}

func TestTheAnswersThatOneRequesterAwaitsFitItsShare(t *testing.T) {
	batches, short := 0, strings.Repeat(`,"a"`, wire.MaxIDs)[1:]
	for name, c := range map[string]struct {
		call func(*harness) *http.Request
		room int
	}{
		"pages":    {func(h *harness) *http.Request { return h.read(exchange, "withdrawals?limit=1000", "") }, readRoom},
		"look-ups": {func(h *harness) *http.Request { return h.read(exchange, "status", `{"ids":[`+short+`]}`) }, readRoom},
		"batches": {func(h *harness) *http.Request {
			batches++
			return h.submission(exchange, "", pay(slices.Repeat([]any{fmt.Sprint(batches), 1000}, wire.MaxIDs)...))
		}, submissionRoom},
	} {
		t.Run(name, func(t *testing.T) {
			jam(t, func(h *harness, g *jammed) {
				defer close(g.open)
				most := c.room / 2 / (wire.MaxIDs * resultSize)
				h.postEach(func() *http.Request { return c.call(h) }, most+10, false)
				if n := g.calls.Load(); n > int64(most) || n < int64(most)/3 {
					h.Errorf("%d calls reached the group, and the answers of %d fill half the room", n, most)
				}
			})
		})
	}
}

func TestAHeadTakesNoPlaceAmongTheStreams(t *testing.T) {
	jam(t, func(h *harness, g *jammed) {
		defer close(g.open)
		for _, path := range []string{"events?after=0", "confirmations"} {
			head := h.read(exchange, path, "")
			head.Method = http.MethodHead
			if w := h.post(head, 1, false); w.Code != http.StatusNotFound || g.calls.Load() > 0 {
				h.Errorf("%s: got %d, and %d calls are open", path, w.Code, g.calls.Load())
			}
		}
	})
}

func TestAnyNumberOfFloodsLeaveRoomForOneMore(t *testing.T) {
	r := room{size: streamRoom}
	for n := range 100 {
		taken := 0
		for r.take(holderIn(0, n), callWeight) {
			taken++
		}
		if taken < sureShare/callWeight || r.used > r.size+int64(n)*sureShare {
			t.Fatalf("holder %d got %d, and %d is used", n, taken, r.used)
		}
	}
}

func holderIn(treasury uint32, requester int) holder {
	return holder{Share: access.Share{Treasury: treasury, Requester: request.Qualify(treasury, fmt.Sprint(requester))}}
}

func TestATreasuryWithManyFloodsLeavesRoomForAnother(t *testing.T) {
	r := room{size: submissionRoom}
	fill := func(h holder) (taken int64) {
		for r.take(h, callWeight) {
			taken += callWeight
		}
		return taken
	}
	for n := range 50 {
		fill(holderIn(1, n))
	}
	if taken := fill(holderIn(2, 0)); taken < r.size/12 {
		t.Errorf("the other treasury got %d of %d", taken, r.size)
	}
}

func TestOneKeyInAMillionTreasuriesHasBoundedRoom(t *testing.T) {
	r := room{size: submissionRoom}
	for treasury := uint32(0); treasury < 1e6 && r.take(holderIn(treasury, 0), callWeight); treasury++ {
		continue
	}
	if r.used > sureByKey {
		t.Errorf("it holds %d", r.used)
	}
}

func TestNoReplayKeepsAVoteToPauseFromTheGroup(t *testing.T) {
	for _, hangUp := range []bool{false, true} {
		jam(t, func(h *harness, g *jammed) {
			const version = 20
			for range version / 2 {
				h.Change(charter.Change{Action: charter.Pause})
				h.Change(charter.Change{Action: charter.Resume})
			}
			expires := time.Now().Add(time.Hour)
			flood := func() {
				h.post(h.plain("approvals", `{"approval":"AAAA"}`), 100, hangUp)
				for member := range 3 { // the voters' own old votes, and their open proposals
					for old := range uint64(version) {
						h.post(h.approval(member, charter.Change{Action: charter.Pause, Version: old}, expires), 3, hangUp)
						h.post(h.approval(member, charter.Change{Action: charter.Resume, Version: version + old}, expires), 3, hangUp)
						// Pauses that they signed in advance, and some for the present version that have expired.
						h.post(h.approval(member, charter.Change{Action: charter.Pause, Version: version + 1 + old}, expires), 3, hangUp)
						h.post(h.approval(member, charter.Change{Action: charter.Pause, Version: version}, time.Now().AddDate(0, 0, -2-int(old))), 3, hangUp)
					}
				}
			}
			flood()
			var votes []*httptest.ResponseRecorder
			for member := range 3 {
				vote := h.approval(member, charter.Change{Action: charter.Pause, Version: version}, expires)
				h.post(vote, 100, hangUp)
				votes = append(votes, h.post(vote, 1, false))
			}
			flood()
			close(g.open)
			synctest.Wait()
			for _, w := range votes {
				if w.Body.String() != "{}\n" {
					h.Errorf("a vote got %d %s", w.Code, w.Body)
				}
			}
			if n := g.calls.Load(); n > 3*2*maxQueued {
				h.Errorf("%d approvals reached the group", n)
			}
		})
	}
}

// stall begins a call with the largest body, and returns once the signer waits for that body.
func (h *harness) stall(r *http.Request) net.Conn {
	conn, err := net.Dial("tcp", r.URL.Host)
	h.must(err)
	h.Cleanup(func() { _ = conn.Close() })
	var head strings.Builder
	fmt.Fprintf(&head, "POST %s HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: %d\r\n", r.URL.Path, request.MaxBody)
	h.must(r.Header.Write(&head))
	_, err = conn.Write([]byte(head.String() + "\r\n"))
	h.must(err)
	_, err = conn.Read(make([]byte, 100))
	h.must(err)
	return conn
}

// A requester's public key is no secret, and an approval needs no key until its body has come.
func TestBodiesThatNeverArriveShutOutNobody(t *testing.T) {
	h := start(t)
	padded := func(body string) string { return body + strings.Repeat(" ", request.MaxBody-len(body)) }
	slowBody := padded(pay("slow", 1000))
	slow := h.stall(h.submission(shop, "", slowBody))
	for range lobbyRoom/request.MaxBody + 10 {
		h.stall(h.submission(exchange, "", "forged"))
		h.stall(h.plain("approvals", "forged"))
	}
	h.expect(h.submission(exchange, "?wait=confirmed", padded(pay("a", 1000))), "a confirmed")
	pause, err := io.ReadAll(h.approval(0, charter.Change{Action: charter.Pause}, time.Now().Add(time.Hour)).Body)
	h.must(err)
	ok[struct{}](h, h.plain("approvals", padded(string(pause))))

	_, err = io.WriteString(slow, slowBody)
	h.must(err)
	_, err = slow.Read(make([]byte, 100))
	h.must(err)
	if got := ok[wire.Results](h, h.read(shop, "status?id=slow", "")); got.Results[0].Status == request.Unknown {
		t.Error("the flood dropped another requester's body on its way")
	}
}
