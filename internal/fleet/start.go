package fleet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/config"
	"quorate/internal/directory"
	"quorate/internal/host"
	"quorate/internal/keys"
	"quorate/internal/ledger/node"
	"quorate/internal/ledger/remote"
)

// Share says which host of a fleet to run, and how.
type Share struct {
	Dir, Host string
	Data      string // default DataFolder
	// Found founds the signer's groups that have no data yet. See host.Found
	// for why that must be asked for.
	Found       bool
	LedgerDelay time.Duration
	Log         *slog.Logger
}

// Start runs one host's share until ctx ends. Hosts may start in any order.
func Start(ctx context.Context, s Share) error {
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
		return s.runSigner(ctx)
	case Ledger:
		return s.runLedger(ctx, p, *h)
	}
	s.Log.Info("this host runs no server", "host", h.Name, "role", h.Role)
	return nil
}

func (s Share) runSigner(ctx context.Context) error {
	file := ConfigFile(s.Dir, s.Host)
	if s.Found {
		c, err := config.Load(file, s.Data)
		if err != nil {
			return err
		}
		for _, seat := range c.Seats {
			if err := host.Found(ctx, c, seat, s.Log); err != nil && !errors.Is(err, host.ErrFounded) {
				return err
			}
		}
	}
	return host.Run(ctx, file, s.Data)
}

func (s Share) runLedger(ctx context.Context, p *Plan, h Host) (err error) {
	hangup := make(chan os.Signal, 1)
	signal.Notify(hangup, syscall.SIGHUP)
	defer signal.Stop(hangup)

	c := node.Config{Dir: s.Data, Delay: s.LedgerDelay, Log: s.Log}
	if p.Encrypts(h) {
		if c.Key, err = keys.LoadKey(LedgerKeyFile(s.Dir, h.Name), keys.Plain()); err != nil {
			return err
		}
	}
	if requester, err := Requester(s.Dir); err == nil {
		c.FaucetKeys = []ed25519.PublicKey{requester.Public().(ed25519.PublicKey)} // for the benchmark's deposits
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	n, err := node.Open(c)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	d, err := s.route(n, h)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", h.listen(0))
	if err != nil {
		return err
	}
	running, runCtx := errgroup.WithContext(ctx)
	running.Go(func() error { return n.Serve(runCtx, listener) })
	running.Go(func() error {
		for {
			if err := s.mint(runCtx, d, h, c.Key); err != nil && runCtx.Err() == nil {
				s.Log.Error("minting failed; SIGHUP resumes it", "error", err)
			}
			select {
			case <-runCtx.Done():
				return nil
			case <-hangup:
			}
			if next, err := s.route(n, h); err != nil {
				s.Log.Error("reload refused; nothing changed", "error", err)
			} else {
				d = next
			}
		}
	})
	return running.Wait()
}

// route tells the node which treasuries are on other nodes.
func (s Share) route(n *node.Node, h Host) (*directory.Directory, error) {
	d, err := directory.Load(filepath.Join(s.Dir, directory.FileName))
	if err != nil {
		return nil, err
	}
	return d, n.UseDirectory(d, h.Endpoint())
}

// mint funds the treasuries of ledger host h, one after another, so that the
// signers of one can import while the next is minted.
func (s Share) mint(ctx context.Context, d *directory.Directory, h Host, key ed25519.PrivateKey) error {
	p, err := Open(s.Dir)
	if err != nil {
		return err
	}
	var self *remote.Client
	if key == nil {
		self = remote.New(h.Endpoint(), nil)
	} else {
		self = remote.New(h.Endpoint(), key.Public().(ed25519.PublicKey)).WithCredential(key)
	}
	defer self.Close()
	for _, t := range d.Treasuries {
		if t.Ledger.Address != h.Endpoint() {
			continue
		}
		if err := p.Mint(ctx, self, t); err != nil {
			return err
		}
		s.Log.Info("the treasury has its opening coins", "treasury", t.Name)
	}
	return nil
}
