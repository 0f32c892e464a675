package signer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"quorate/internal/base/objects"
	"quorate/internal/core/backup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/ids"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
)

// ReadRemains gives read what a stopped signer's data folder knows, with every epoch that its logs decide.
// It joins no group. It rebuilds damaged files as a start does, but never sets the folder aside.
// An earlier release's folder stays as it is: its state is converted in memory. Old records come from the signer's
// backup, which may be nil if it had none.
func ReadRemains(dir string, c *charter.Charter, k *keys.Signer, archive objects.Store, read func(treasury.Remains) error) error {
	if _, err := os.Stat(dir); err != nil { // opening would create it
		return err
	}
	self, ok := k.Place(c)
	if !ok {
		return errors.New("the keys are not those of any member of the charter")
	}
	cfg := Config{Charter: c, Keys: k, Dir: dir, Backup: Backup{Store: archive}, Filters: ids.NewBudget(ids.DefaultBudget), Log: slog.New(slog.DiscardHandler)}
	l, err := (&Signer{cfg: cfg, self: self}).openSalvaged(nil)
	if err != nil {
		return err
	}
	t, err := l.remains()
	if t != nil {
		err = read(t.Remains())
	} else if err == nil {
		err = fmt.Errorf("%s holds no whole state: it is empty or damaged", dir)
	}
	if _, absent := errors.AsType[*checkpoint.Absent](err); absent || backup.Lacks(err) {
		err = fmt.Errorf("%w. This folder needs the signer's backup for its old records: check the setting 'backup' "+
			"and its mount, or use another operator's folder", err)
	}
	return cmp.Or(err, l.close()) // which repeats the error of a read
}

func (l *loop) remains() (*treasury.Treasury, error) {
	l.replica.RecallInPlace(context.Background())
	return l.replica.Treasury(), nil
}

func (u *upgrade) remains() (*treasury.Treasury, error) { return u.cut.Convert() }
