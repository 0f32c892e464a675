package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"quorate/internal/chain/remote"
	"quorate/internal/identity/directory"
	"quorate/internal/ops/fleet"
	"quorate/internal/server/config"
	"quorate/internal/server/host"
)

// found funds and founds the treasuries that have never run. A mark in the
// cluster's folder says which have: an empty data folder doesn't, because it
// may be a wiped signer's, and that one must recover from its peers.
func (c *Cluster) found(ctx context.Context, plan *fleet.Plan) (err error) {
	fresh := map[string]int{}
	for i, t := range c.directory.Treasuries {
		if _, err := os.Stat(c.foundedMark(t.Name)); errors.Is(err, os.ErrNotExist) {
			fresh[t.Name] = i
		} else if err != nil {
			return err
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	defer debug.FreeOSMemory() // the imports' memory would count against the caller
	c.options.Log.Info("founding", "treasuries", len(fresh))
	funding, fundCtx := parallel(ctx)
	for _, i := range fresh {
		funding.Go(func() error { return c.fund(fundCtx, plan, i) })
	}
	if err := funding.Wait(); err != nil {
		return err
	}
	for name := range fresh {
		if c.options.OtherRelease {
			err = errors.Join(err, c.adoptProgramsPlan(name))
		}
	}
	if err != nil {
		return err
	}
	if c.directory, err = directory.Load(c.directoryFile()); err != nil {
		return err
	}
	if err := c.foundSigners(ctx, fresh); err != nil {
		return err
	}
	for name := range fresh {
		if err := os.MkdirAll(c.foundedMark(name), 0o755); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) foundedMark(treasury string) string {
	return filepath.Join(c.dir, "founded", treasury)
}

func (c *Cluster) fund(ctx context.Context, plan *fleet.Plan, index int) error {
	t := c.directory.Treasuries[index]
	node := remote.New(t.Ledger.Address, t.Ledger.Key)
	defer node.Close()
	if c.options.Fund == nil {
		return plan.Mint(ctx, node, t)
	}
	if err := c.options.Fund(index, node, t.Charter.Wallet().Script()); err != nil {
		return fmt.Errorf("fund treasury %s: %w", t.Name, err)
	}
	return fleet.AdoptCoins(ctx, c.dir, node, t)
}

func (c *Cluster) foundSigners(ctx context.Context, fresh map[string]int) error {
	founding, ctx := parallel(ctx)
	folders := map[string][]string{}
	for _, p := range c.signers {
		cfg, err := config.Load(fleet.ConfigFile(c.dir, p.name), "")
		if err != nil {
			return errors.Join(err, founding.Wait())
		}
		for _, seat := range cfg.Seats {
			if _, ok := fresh[seat.Name]; !ok {
				continue
			}
			folders[seat.Name] = append(folders[seat.Name], cfg.Folder(seat))
			founding.Go(func() error {
				if c.options.OtherRelease {
					return runCommand(c.options.Binary, "init", "--config", fleet.ConfigFile(c.dir, p.name), "--treasury", seat.Name)
				}
				err := host.Found(ctx, cfg, seat, c.options.Log.With("host", p.name))
				if errors.Is(err, host.ErrFounded) {
					return nil // by an earlier start that was interrupted
				}
				return err
			})
		}
	}
	err := founding.Wait()
	for name, i := range fresh {
		if err == nil && c.options.Founded != nil {
			err = c.options.Founded(c.directory.Treasuries[i].Charter, folders[name])
		}
	}
	return err
}

func parallel(ctx context.Context) (*errgroup.Group, context.Context) {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(max(4, runtime.GOMAXPROCS(0)))
	return g, ctx
}
