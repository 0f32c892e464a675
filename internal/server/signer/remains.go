package signer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"quorate/internal/core/backup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/ids"
)

// ReadRemains gives read what a stopped signer's data folder knows, with every epoch that its logs decide.
// It joins no group. It rebuilds damaged files as a start does, but never sets the folder aside.
// An earlier release's folder stays as it is: its state is converted in memory. Old records come from the signer's
// backup, if it had one. It needs only the committee, the keys and the folder of cfg.
func ReadRemains(cfg Config, read func(treasury.Remains) error) error {
	if _, err := os.Stat(cfg.Dir); err != nil { // opening would create it
		return err
	}
	self, ok := cfg.Keys.Place(cfg.Committee)
	if !ok {
		return errors.New("the keys are not those of any member of the charter")
	}
	cfg.Filters, cfg.Log = ids.NewBudget(ids.DefaultBudget), slog.New(slog.DiscardHandler)
	l, err := (&Signer{cfg: cfg, self: self}).openSalvaged(nil)
	if err != nil {
		return err
	}
	t, original, err := l.remains()
	if t != nil {
		disk := t.Remains()
		disk.Original = original
		err = read(disk)
	} else if err == nil {
		err = fmt.Errorf("%s holds no whole state: it is empty or damaged", cfg.Dir)
	}
	if _, absent := errors.AsType[*checkpoint.Absent](err); absent || backup.Lacks(err) {
		err = fmt.Errorf("%w. This folder needs the signer's backup for its old records: check the setting 'backup' "+
			"and its mount, or use another operator's folder", err)
	}
	return cmp.Or(err, l.close()) // which repeats the error of a read
}

func (l *loop) remains() (*treasury.Treasury, bool, error) {
	l.replica.RecallInPlace(context.Background())
	return l.replica.Treasury(), group.KeptAll(l.folder.Facts), nil
}

// remains never finds an original, since a folder from before the cut may not know that it was copied.
func (u *upgrade) remains() (*treasury.Treasury, bool, error) {
	t, err := u.cut.Convert()
	return t, false, err
}
