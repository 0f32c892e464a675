package signertest

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/node"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	"quorate/internal/core/order"
)

const coins = 100

var errOutOfReach = errors.New("the test keeps the ledger out of reach")

// Ledger is a real node, behind switches for its faults.
type Ledger struct {
	t      *testing.T
	script []byte
	dir    string
	stop   func()

	mu        sync.Mutex
	client    *remote.Client
	chains    [Size]ledger.Ledger // on that client
	members   [Size]ledger.Member
	unreached order.Set
	rejection string
	streams   [Size]context.CancelFunc
}

func startLedger(t *testing.T, script []byte) *Ledger {
	l := &Ledger{t: t, script: script}
	must(l.serve(t.TempDir()).Fund(t.Context(), script, slices.Values(slices.Repeat([]bitcoin.Amount{1e8}, coins))))
	return l
}

func (l *Ledger) serve(dir string) *remote.Client {
	n := must(node.Open(node.Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { _ = n.Serve(ctx, listener) })
	c := remote.New(listener.Addr().String(), nil)
	l.dir, l.stop = dir, sync.OnceFunc(func() {
		l.mu.Lock()
		l.client, l.chains = nil, [Size]ledger.Ledger{} // before its port is free for others
		l.mu.Unlock()
		cancel()
		serving.Wait()
		c.Close()
		must(0, n.Close())
	})
	l.t.Cleanup(l.stop)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.client = c
	return c
}

// Backup restarts the node, and returns a function that puts it back to what it holds now.
func (l *Ledger) Backup() (restore func()) {
	l.stop()
	backup := l.t.TempDir()
	must(0, os.CopyFS(backup, os.DirFS(l.dir)))
	l.serve(l.dir)
	return func() {
		l.stop()
		l.serve(backup)
	}
}

// KeepFrom puts the ledger out of the reach of exactly these members.
func (l *Ledger) KeepFrom(members order.Set) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unreached = members
	for i := range members.All() {
		if l.streams[i] != nil {
			l.streams[i]()
		}
	}
}

// Reject has every transaction rejected for a reason, or none if that is empty.
func (l *Ledger) Reject(reason string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rejection = reason
}

func (l *Ledger) seenBy(member int) ledger.Ledger { return view{l, member} }

// view is the ledger as one member sees it.
type view struct {
	*Ledger
	member int
}

func (v view) reach() (chain ledger.Ledger, rejection string, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.client == nil || v.unreached.Has(v.member) {
		return nil, "", errOutOfReach
	}
	if v.chains[v.member] == nil {
		v.chains[v.member] = v.client.Watch(v.script)
		v.chains[v.member].(ledger.Vouching).VouchAs(v.members[v.member])
	}
	return v.chains[v.member], v.rejection, nil
}

func (v view) VouchAs(member ledger.Member) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.members[v.member], v.chains[v.member] = member, nil
}

func (v view) Ordered(applied uint64, ranges func(int) []ledger.Range) {
	if chain, _, err := v.reach(); err == nil {
		chain.(ledger.Paced).Ordered(applied, ranges)
	}
}

func (v view) Submit(ctx context.Context, txs [][]byte) ([]ledger.Result, error) {
	chain, rejection, err := v.reach()
	switch {
	case err != nil:
		return nil, err
	case rejection != "":
		return slices.Repeat([]ledger.Result{{Verdict: ledger.Rejected, Reason: rejection}}, len(txs)), nil
	}
	return chain.Submit(ctx, txs)
}

func (v view) Follow(ctx context.Context, after ledger.Point, each func(ledger.Update) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v.mu.Lock()
	v.streams[v.member] = cancel
	v.mu.Unlock()
	chain, _, err := v.reach()
	if err != nil {
		return err
	}
	return chain.Follow(ctx, after, each)
}

func (v view) Coins(ctx context.Context, upTo uint64, each func([]bitcoin.Coin) error) error {
	chain, _, err := v.reach()
	if err != nil {
		return err
	}
	return chain.Coins(ctx, upTo, each)
}

func (v view) Head(ctx context.Context) (uint64, error) {
	chain, _, err := v.reach()
	if err != nil {
		return 0, err
	}
	return chain.Head(ctx)
}

func (v view) Settle(ctx context.Context) (uint64, error) {
	chain, _, err := v.reach()
	if err != nil {
		return 0, err
	}
	return chain.Settle(ctx)
}
