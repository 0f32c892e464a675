package node

import (
	"bytes"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
)

// dial sends the start of a call, and reads nothing.
func (r *running) dial(t *testing.T, method string, tr *treasury, path string, length int) net.Conn {
	conn, err := net.Dial("tcp", r.addr)
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = fmt.Fprintf(conn, "%s %s%x%s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", method, protocol.Prefix, tr.Script(), path, length)
	must(t, err)
	return conn
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testLimit); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func (r *running) holders(tr *treasury) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.accounts[string(tr.Script())]; a != nil {
		return a.holders
	}
	return 0
}

func runWithBudget(t *testing.T, size int) *running {
	n, err := start(Config{}, memstore.New().State)
	must(t, err)
	n.callers.size = size
	return serve(t, n, "127.0.0.1:0")
}

func TestAClaimedLengthTakesNoMemory(t *testing.T) {
	const calls = 20
	r, tr := run(t, Config{}), newTreasury(t, 1)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range calls {
		r.dial(t, "POST", tr, protocol.Submit, protocol.MaxBody)
	}
	eventually(t, "all have begun", func() bool { return r.holders(tr) == calls })
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; taken > calls*protocol.MaxBody/4 {
		t.Errorf("%d heads took %d MiB", calls, taken>>20)
	}
}

func TestSlowSendersGiveWay(t *testing.T) {
	r, tr := runWithBudget(t, 2<<20), newTreasury(t, 1)
	coin := r.fund(t, tr, 1)[0]
	const senders = 20
	var dropped atomic.Int64
	for range senders {
		conn := r.dial(t, "POST", tr, protocol.Submit, 1<<20)
		_, _ = conn.Write(make([]byte, 1<<20-1)) // it may be dropped meanwhile
		go func() {
			_, _ = conn.Read(make([]byte, 1))
			dropped.Add(1)
		}()
	}
	eventually(t, "only two are left", func() bool { return dropped.Load() >= senders-2 })
	results := r.submit(t, tr, bytes.Repeat([]byte{1}, 300_000), tr.sign(tr.pay(payee, 5000, coin)))
	if results[1].Verdict != ledger.Accepted {
		t.Errorf("%+v", results)
	}
}

func TestStuckFollowersShareOneBudget(t *testing.T) {
	r, tr := runWithBudget(t, 1<<20), newTreasury(t, 1)
	a, err := r.hold(tr.Script())
	must(t, err)
	const followers = 8
	ended := make(chan error, followers)
	for range followers {
		stuck, hungUp := make(chan struct{}), make(chan struct{})
		go func() {
			ended <- r.follow(t.Context(), a, 0, r.callers.share(func() { close(hungUp) }), func([]byte) error {
				close(stuck)
				<-hungUp
				return errCrowded
			})
		}()
		<-stuck
	}
	const entries = 400 // more bytes than the budget, and far fewer than maxBacklog
	r.fund(t, tr, entries*ledger.MaxEntryEvents)
	eventually(t, "they are dropped", func() bool { return len(ended) == followers })
	if v := r.now(t, tr); len(v.entries) != entries {
		t.Errorf("another follower saw %d entries", len(v.entries))
	}
}

func TestHeadOnTheFeedLeavesNoFollower(t *testing.T) {
	r, tr := run(t, Config{}), newTreasury(t, 1)
	must(t, r.client.Mint(t.Context(), tr.Script(), "", slices.Repeat([]bitcoin.Amount{testCoin}, 2)))
	conn := r.dial(t, "HEAD", tr, protocol.Feed+"?after=0", 0)
	_, err := conn.Read(make([]byte, 1))
	must(t, err)
	eventually(t, "the call has ended", func() bool { return r.holders(tr) == 0 })
}
