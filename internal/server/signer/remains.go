package signer

import (
	"errors"
	"log/slog"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
)

// ReadRemains gives read what a stopped signer's data folder knows, with every epoch that its logs decide.
// It joins no group, and never sets a damaged folder aside.
func ReadRemains(dir string, c *charter.Charter, k *keys.Signer, read func(treasury.Remains) error) error {
	l, err := newLoop(&Signer{cfg: Config{Charter: c, Keys: k, Dir: dir, Filters: ids.NewBudget(ids.DefaultBudget), Log: slog.New(slog.DiscardHandler)}})
	if err != nil {
		return err
	}
	switch t := l.replica.Treasury(); {
	case t != nil:
		err = read(t.Remains())
	case c.IsSuccessor():
		err = errors.New("the data folder holds no whole state, and only such a one has the ids of the group's predecessor")
	default:
		err = read(treasury.NoRemains(memstore.New().State, c))
	}
	return errors.Join(err, l.close())
}
