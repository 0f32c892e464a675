package fleet

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/chain/amounts"
	"quorate/internal/chain/remote"
	"quorate/internal/core/ledger"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/directory"
)

// amounts yields a test treasury's opening coins. They follow from the seed, so
// the charter can hold their digest before any ledger exists, and the folder
// needn't hold them at all.
func (p *Plan) amounts(index int) iter.Seq[bitcoin.Amount] {
	return func(yield func(bitcoin.Amount) bool) {
		next := amounts.Opening(p.Seed, index)
		for range p.Treasuries[index].Coins {
			if !yield(next()) {
				return
			}
		}
	}
}

// opening predicts what the ledger will list once Mint has run.
func (p *Plan) opening(index int, script []byte) (o charter.Opening, err error) {
	if p.Treasuries[index].Coins == 0 {
		return o, nil
	}
	o.Digest, err = treasury.Digest(func(each func([]bitcoin.Coin) error) error {
		for coins := range ledger.Opening(script, p.amounts(index)) {
			o.Position++
			if err := each(coins); err != nil {
				return err
			}
		}
		return nil
	})
	return o, err
}

// Mint gives a treasury the opening coins that the plan has for it, unless the
// ledger has them already. It resumes after an interruption.
func (p *Plan) Mint(ctx context.Context, node *remote.Client, t *directory.Treasury) error {
	index := slices.IndexFunc(p.Treasuries, func(u Treasury) bool { return u.Name == t.Name })
	if index < 0 || p.Treasuries[index].Coins == 0 {
		return nil
	}
	script := t.Charter.Wallet().Script()
	head, err := node.Watch(script).Head(ctx)
	if err == nil && head < t.Charter.Opening.Position {
		_, err = node.Fund(ctx, script, p.amounts(index))
	}
	if err != nil {
		return fmt.Errorf("mint the opening coins of treasury %s: %w", t.Name, err)
	}
	return nil
}

// AdoptCoins makes whatever the ledger holds for a test treasury its opening,
// by rewriting the charter in dir. The group must not be founded yet.
func AdoptCoins(ctx context.Context, dir string, node *remote.Client, t *directory.Treasury) (err error) {
	pool := node.Watch(t.Charter.Wallet().Script())
	var o charter.Opening
	if o.Position, err = pool.Head(ctx); err != nil || o.Position == 0 {
		return err
	}
	o.Digest, err = treasury.Digest(func(each func([]bitcoin.Coin) error) error { return pool.Coins(ctx, o.Position, each) })
	if err != nil {
		return err
	}
	return saveWithOpening(t.Charter, o, CharterFile(dir, t.Name))
}
