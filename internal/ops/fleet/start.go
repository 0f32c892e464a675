package fleet

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/chain/node"
	"quorate/internal/chain/remote"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/server/host"
	"quorate/internal/server/logsink"
)

// Share says which host of a fleet to run, and how.
type Share struct {
	Dir, Host string
	Data      string // default DataFolder
	// Found founds the signer's groups that have no data yet. See host.Found
	// for why that must be asked for.
	Found       bool
	LedgerDelay time.Duration

	log *slog.Logger
}

// Start runs one host's share until ctx ends. Hosts may start in any order.
func Start(ctx context.Context, s Share, sink *logsink.Sink) error {
	s.log = sink.Logger(slog.LevelInfo, false)
	p, err := Open(s.Dir)
	if err != nil {
		return err
	}
	h := p.Host(s.Host)
	if h == nil {
		return fmt.Errorf("%s has no host %q", planFile(s.Dir), s.Host)
	}
	if s.Data == "" {
		s.Data = DataFolder(s.Dir, s.Host)
	}
	switch h.Role {
	case Signer:
		return s.runSigner(ctx, sink)
	case Ledger:
		if p.Encrypts(*h) && !p.usesLedger(h.Name) && !exists(LedgerKeyFile(s.Dir, h.Name)) {
			return s.awaitTreasury(ctx, sink)
		}
		return s.runLedger(ctx, p, *h)
	}
	s.log.Info("this host runs no server", "host", h.Name, "role", h.Role)
	return nil
}

// awaitTreasury starts a spare ledger host again at a SIGHUP. It gets its key with its first treasury.
func (s Share) awaitTreasury(ctx context.Context, sink *logsink.Sink) error {
	hangup := make(chan os.Signal, 1)
	signal.Notify(hangup, syscall.SIGHUP)
	defer signal.Stop(hangup)
	s.log.Info("this ledger host has no treasury yet; send SIGHUP once it has one, and its key", "host", s.Host)
	select {
	case <-ctx.Done():
		return nil
	case <-hangup:
		return Start(ctx, s, sink)
	}
}

func (s Share) runSigner(ctx context.Context, sink *logsink.Sink) error {
	file := ConfigFile(s.Dir, s.Host)
	if s.Found {
		return host.RunFounding(ctx, file, s.Data, sink)
	}
	return host.Run(ctx, file, s.Data, sink)
}

func (s Share) runLedger(ctx context.Context, p *Plan, h Host) (err error) {
	c, self := node.Config{Dir: s.Data, Delay: s.LedgerDelay, Log: s.log}, remote.New(h.Endpoint(), nil)
	if p.Encrypts(h) {
		if c.Key, err = keys.LoadKey(LedgerKeyFile(s.Dir, h.Name), keys.Plain()); err != nil {
			return err
		}
		self = remote.New(h.Endpoint(), c.Key.Public().(ed25519.PublicKey)).WithCredential(c.Key)
	}
	defer self.Close()
	running, ctx := errgroup.WithContext(ctx)
	if p.Test {
		requester, err := Requester(s.Dir)
		if err != nil {
			return err
		}
		c.FaucetKeys = []ed25519.PublicKey{requester.Public().(ed25519.PublicKey)} // for the benchmark's deposits
		running.Go(func() error {
			s.keepMinting(ctx, self)
			return nil
		})
	}
	running.Go(func() error { return node.Run(ctx, c, h.listen(0), s.directoryFile(), h.Endpoint()) })
	return running.Wait()
}

// keepMinting funds the node's treasuries once it answers, and again at each
// SIGHUP, which may have added some.
func (s Share) keepMinting(ctx context.Context, self *remote.Client) {
	hangup := make(chan os.Signal, 1)
	signal.Notify(hangup, syscall.SIGHUP)
	defer signal.Stop(hangup)
	for retry := time.After(100 * time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return
		case <-hangup:
		case <-retry:
		}
		if err := s.mint(ctx, self); err != nil && ctx.Err() == nil {
			s.log.Warn("can't mint yet", "error", err)
			retry = time.After(time.Second)
		}
	}
}

// mint takes only as many treasuries at once as keep the cores busy, so that the
// signers of some can import while the next are minted.
func (s Share) mint(ctx context.Context, self *remote.Client) error {
	p, err := Open(s.Dir)
	if err != nil {
		return err
	}
	d, err := directory.Load(s.directoryFile())
	if err != nil {
		return err
	}
	var minting errgroup.Group
	minting.SetLimit(runtime.GOMAXPROCS(0))
	for _, t := range d.Treasuries {
		if placed := p.Treasury(t.Name); placed == nil || placed.Ledger != s.Host {
			continue
		}
		minting.Go(func() error {
			err := p.Mint(ctx, self, t)
			if err == nil {
				s.log.Info("the treasury has its opening coins", "treasury", t.Name)
			}
			return err
		})
	}
	return minting.Wait()
}

func (s Share) directoryFile() string { return filepath.Join(s.Dir, directory.FileName) }
