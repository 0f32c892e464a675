package signer

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
)

// ReadRemains gives read what a stopped signer's data folder knows, with every epoch that its logs decide.
// It joins no group. It rebuilds damaged files as a start does, but never sets the folder aside.
func ReadRemains(dir string, c *charter.Charter, k *keys.Signer, read func(treasury.Remains) error) error {
	if _, err := os.Stat(dir); err != nil { // opening would create it
		return err
	}
	self, ok := k.Place(c)
	if !ok {
		return errors.New("the keys are not those of any member of the charter")
	}
	cfg := Config{Charter: c, Keys: k, Dir: dir, Filters: ids.NewBudget(ids.DefaultBudget), Log: slog.New(slog.DiscardHandler)}
	l, err := (&Signer{cfg: cfg, self: self, parser: replica.NewParser(c)}).openSalvaged(nil)
	if err != nil {
		return err
	}
	if t := l.replica.Treasury(); t != nil {
		err = read(t.Remains())
	} else {
		err = fmt.Errorf("%s holds no whole state: it is empty or damaged", dir)
	}
	return errors.Join(err, l.close())
}
