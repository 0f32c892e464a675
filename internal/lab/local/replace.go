package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/base/bitcoin"
	"quorate/internal/base/sleep"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
	"quorate/internal/identity/keys"
	"quorate/internal/ops/fleet"
	"quorate/internal/ops/members"
	"quorate/internal/server/config"
)

// Replace gives the i-th signer's seat in every group to a new operator. A willing leaver hands its wallet keys over, and
// runs until each group has changed. A lost one is killed first. The newcomer then starts on the leaver's ports, with an
// empty folder. Replace doesn't wait for it to be ready.
func (c *Cluster) Replace(ctx context.Context, i int, lost bool) error {
	plan, err := fleet.Open(c.dir)
	if err != nil {
		return err
	}
	p := c.signers[i]
	if lost {
		if err := p.Kill(); err != nil {
			return err
		}
	}
	c.replaced++
	leaver, newcomer := plan.Host(p.name).Operator, fmt.Sprint("newcomer", c.replaced)
	var groups errgroup.Group
	for _, name := range p.groups {
		groups.Go(func() error {
			placed := plan.Treasury(name)
			return c.replaceIn(ctx, placed, plan.SeatOf(placed, leaver), newcomer, lost)
		})
	}
	if err := cmp.Or(groups.Wait(), p.Kill(), os.RemoveAll(p.dataDir)); err != nil {
		return err
	}
	plan.Host(p.name).Operator = newcomer
	if err := cmp.Or(plan.Save(c.dir), c.nameKeys(p.name, newcomer)); err != nil {
		return err
	}
	if _, unbacked := os.Stat(filepath.Join(filepath.Dir(p.dataDir), "backup")); unbacked == nil {
		err = p.backup("init")
	}
	return errors.Join(err, p.Restart())
}

// nameKeys has a host's configuration name the keys of the operator that has just taken its seats.
func (c *Cluster) nameKeys(host, operator string) error {
	plan, err := fleet.Open(c.dir)
	if err != nil {
		return err
	}
	return config.Edit(fleet.ConfigFile(c.dir, host), func(f *config.File) {
		for i, g := range f.Groups {
			t := plan.Treasury(g.Treasury)
			f.Groups[i].Keys = filepath.Base(t.KeyFile(c.dir, plan.SeatOf(t, operator)))
		}
	})
}

// replaceIn has one group vote, and puts the newcomer's keys in place of the leaver's.
func (c *Cluster) replaceIn(ctx context.Context, placed *fleet.Treasury, seat int, name string, lost bool) error {
	listed, err := directory.Load(c.directoryFile())
	if err != nil {
		return err
	}
	t, err := listed.Find(placed.Name)
	if err != nil {
		return err
	}
	file := placed.KeyFile(c.dir, seat)
	var wallets []bitcoin.PrivateKey
	if !lost && t.Committee().Holds(seat, t.Committee().Wallet().Number()) {
		if wallets, err = members.LoadWallets(file, keys.Plain()); err != nil {
			return err
		}
	}
	k, err := members.NewKeys(t.Committee(), wallets)
	if err != nil {
		return err
	}
	card := k.Consent(t.Charter, name, charter.Hints(t.Signers[seat]))
	vote, err := members.Propose(t.Committee(), members.Proposal{Leaver: t.Committee().Card(seat).Name, Cards: []charter.Card{card}})
	if err != nil {
		return err
	}
	b, err := openBoard(c.dir, t, seat)
	if err != nil {
		return err
	}
	defer b.Close()
	if err := b.replace(ctx, t, vote); err != nil {
		return fmt.Errorf("replacing a member of %s: %w", t.Name, err)
	}
	next := filepath.Join(filepath.Dir(file), config.LaterKeyName(t.Name, card.Member.Identity))
	return cmp.Or(os.Remove(file), k.Save(next, keys.Plain()))
}

// replace returns once the change has taken effect, and the fleet's folder says so.
func (b *Board) replace(ctx context.Context, t *directory.Treasury, p *charter.Replacement) error {
	ctx, stop := context.WithTimeout(ctx, voteLife)
	defer stop()
	group := b.client.Treasury(client.All)
	rules, err := group.RulesInForce(ctx)
	if err != nil {
		return err
	}
	change := charter.Change{Action: charter.Amend, Treasury: charter.Group, Version: rules.Version, Replaces: p}
	if _, err := group.Preview(ctx, change); err != nil { // which gives the reason for a change that no vote would enact
		return err
	}
	if err := b.enact(ctx, change); err != nil {
		return err
	}
	for !b.client.Committee().CameBy(p) {
		if !sleep.For(ctx, pollInterval) {
			return ctx.Err()
		}
		b.client.Refresh(ctx)
	}
	return b.client.Committee().SaveChain(t.ErasFile)
}
