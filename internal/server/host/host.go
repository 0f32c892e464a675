// Package host is the signer process: many groups behind one peer port, one
// API, one admin listener and one cache.
//
// Start at Run. Its goroutine alone starts and stops groups, so they come and
// go one reload at a time; HTTP handlers only read the table of groups.
package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"quorate/internal/base/openfiles"
	"quorate/internal/base/room"
	"quorate/internal/base/store"
	"quorate/internal/chain"
	"quorate/internal/chain/btc/rpc"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/crypto/ecdsa"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/identity/tlsid"
	"quorate/internal/server/config"
	"quorate/internal/server/logsink"
	"quorate/internal/server/peer"
)

// host is what the groups of a process share.
type host struct {
	config     *config.Config       // as at the start; a reload changes only the groups and the certificates
	directory  *directory.Directory // as at the last reload
	sink       *logsink.Sink
	log        *slog.Logger
	lock       *keys.Lock
	files      openfiles.Signer
	web        *web
	network    *peer.Network
	cache      *store.Cache
	filters    *ids.Budget
	alarm      *ecdsa.Alarm
	room       *room.Gauge
	backupLow  atomic.Bool
	ledgers    map[string]ledger.Node
	bitcoin    rpc.Pool
	groups     table
	poller     *poller
	identities tlsid.Keyring
	calls      int           // connections for each ledger node
	importing  sync.Mutex    // one founding at a time takes that memory
	ended      chan struct{} // a group has stopped, or its founding has

	backupShared atomic.Bool
	certificates atomic.Pointer[config.Certificates]
}

// Run serves the groups of a configuration file until ctx ends. A data folder
// that is not empty replaces the file's. SIGHUP reads the file and the
// directory again. Run fails if every group has stopped by itself.
func Run(ctx context.Context, configFile, data string, sink *logsink.Sink) error {
	return run(ctx, configFile, data, sink, false)
}

// RunFounding is Run, but first founds each group that has no history, while the others serve. See
// [Found] for why that must be asked for.
func RunFounding(ctx context.Context, configFile, data string, sink *logsink.Sink) error {
	return run(ctx, configFile, data, sink, true)
}

func run(ctx context.Context, configFile, data string, sink *logsink.Sink, found bool) (err error) {
	hangup := make(chan os.Signal, 1)
	signal.Notify(hangup, syscall.SIGHUP)
	defer signal.Stop(hangup)

	c, err := Load(configFile, data)
	if err != nil {
		return err
	}
	if err := c.CheckBackup(); err != nil { // before anything is written, so that the last release still runs here
		return err
	}
	h := &host{config: c, directory: c.Directory, sink: sink, log: sink.Logger(c.LogLevel, c.LogJSON), lock: c.Lock(), ledgers: map[string]ledger.Node{}, ended: make(chan struct{}, 1)}
	// All that an operator can get wrong fails here, before any group has started.
	first, err := h.unlock(ctx, c, c.Seats)
	if errors.Is(err, errStopped) {
		return nil
	} else if err != nil {
		return err
	}
	if h.files, err = divideFiles(c); err != nil {
		return err
	}
	tuneRuntime(ctx, c)
	h.poller = newPoller()
	h.alarm = signingAlarm(c, h.log)
	h.useCertificates(c)
	if h.web, err = h.listen(); err != nil {
		return err
	}
	if h.network, err = peer.Listen(c.PeerListen, h.log); err != nil {
		h.web.close()
		return fmt.Errorf("peer.listen: %w", err)
	}
	h.web.api.Reserve(h.network.Hosts())
	h.room = room.Watch(c.Data, c.MinFreeBytes, h.log) // before any folder opens
	defer h.room.Close()
	if c.Backup.Folder != "" {
		watching, stop := context.WithCancel(ctx)
		defer stop()
		go room.WatchBackup(watching, c.Backup.Folder, c.MinFreeBytes, &h.backupLow, h.log)
		go h.watchBackupShared(watching)
	}
	h.cache = store.NewCache(c.CacheBytes, max(1, len(first)))
	h.filters = ids.NewBudget(filterBytes(c))
	defer func() {
		h.web.close() // first, so that clients fail over at once
		err = errors.Join(err, h.stop(h.groups.all()), h.network.Close())
		h.cache.Close()
		h.log.Info("stopped")
	}()
	h.calls = h.ledgerCalls(c)
	h.start(first, found)
	h.web.serve()
	h.log.Info("serving", "groups", len(first), "peer", c.PeerListen, "api", c.API.Address, "admin", c.Admin.Address)

	for reminder := time.Tick(certificateReminder); ; {
		if err := h.groups.allFailed(); err != nil {
			return fmt.Errorf("no group is left: %w", err)
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-h.web.failed:
			return err
		case <-h.ended:
			h.reap()
			h.startFounded()
		case <-reminder:
			h.warnOfCertificates()
		case <-hangup:
			if err := h.reload(ctx, configFile, data); err != nil {
				h.log.Error("reload refused; nothing changed", "error", err)
			}
		}
	}
}

// divideFiles shares the process's limit on open files out for the groups of c.
func divideFiles(c *config.Config) (openfiles.Signer, error) {
	peers := 0
	for _, seat := range c.Seats {
		peers += seat.Charter.Size() - 1
	}
	return openfiles.ForSigner(openfiles.Limit(), len(c.Seats), peers)
}

// ledgerCalls returns how many connections each of c's ledger nodes gets for calls. Each has its
// own, so that one that hangs holds up no other.
func (h *host) ledgerCalls(c *config.Config) int {
	nodes := map[string]bool{}
	for _, seat := range c.Seats {
		nodes[seat.Ledger.Address] = true
	}
	return max(1, h.files.LedgerCalls/max(1, len(nodes)))
}

// ledger returns a seat's client of its node. Groups on the simulated ledger share theirs, and those on Bitcoin its connections.
func (h *host) ledger(seat config.Seat) (ledger.Node, error) {
	if seat.Charter.OnBitcoin() {
		node, err := chain.ForSigner(seat.Charter, seat.Bitcoin, &h.bitcoin, h.config.Data)
		return withHolderMarks(node, h.config.Data, seat), err
	}
	id := seat.Ledger.Address + " " + string(seat.Ledger.Key)
	if h.ledgers[id] == nil {
		h.ledgers[id] = chain.OpenShared(seat.Ledger, h.calls)
	}
	return h.ledgers[id], nil
}

// tuneRuntime sets what the Go runtime's own variables leave open.
func tuneRuntime(ctx context.Context, c *config.Config) {
	// Signing takes one P for each core, and a goroutine in the C signing code
	// or in fsync holds its P until the runtime notices. A spare one keeps the
	// loops and the network running, and the kernel shares the cores. On a
	// single core, the switching between threads costs more than that gains.
	if os.Getenv("GOMAXPROCS") == "" && runtime.NumCPU() > 1 {
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + 1)
	}
	// The live heap is small and the collector shares the signer's core, so
	// collect rarely, and rely on the limit when a backlog makes the heap grow.
	// The signers of a group allocate alike. With equal settings they would all
	// collect at the same moment, and leave no quorum that is free to run rounds.
	early := rand.Float64() / 4
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(int(450 * (1 - early)))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		limitMemory(ctx, int64(float64(heapBytes(c))*(1-early/2)))
	}
}

// heapBytes is the limit of the heap. The cache and the write buffers are outside it.
func heapBytes(c *config.Config) int64 { return c.MemoryBytes - c.CacheBytes*3/2 }

// filterBytes is what the groups' id filters may take: about half of the heap, and on a small host [ids.DefaultBudget].
func filterBytes(c *config.Config) int { return int(heapBytes(c) * 51 / 100) }
