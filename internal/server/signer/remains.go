package signer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"quorate/internal/core/backup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/group"
	"quorate/internal/core/treasury"
)

// ReadRemains gives read what a stopped signer's data folder knows, with every epoch that its logs decide.
// It joins no group. It rebuilds damaged files as a start does, but never sets the folder aside.
// An earlier release's folder stays as it is: its state is converted in memory. Old records come from the signer's
// backup, if it had one, and the folder is an original only if that is not ahead of it.
// It needs only the committee, the keys, the folder and the backup of cfg.
func ReadRemains(cfg Config, read func(treasury.Remains) error) error {
	if _, err := os.Stat(cfg.Dir); err != nil { // opening would create it
		return err
	}
	s := newSigner(cfg)
	s.reading = true
	l, err := s.openSalvaged(nil)
	if err != nil {
		return err
	}
	disk, err := l.remains()
	if disk != nil {
		err = read(*disk)
	} else if err == nil {
		err = fmt.Errorf("%s holds no whole state: it is empty or damaged", cfg.Dir)
	}
	if _, absent := errors.AsType[*checkpoint.Absent](err); absent || backup.Lacks(err) {
		err = fmt.Errorf("%w. This folder needs the signer's backup for its old records: check the setting 'backup' "+
			"and its mount, or use another operator's folder", err)
	}
	return cmp.Or(err, l.close()) // which repeats the error of a read
}

func (l *loop) remains() (*treasury.Remains, error) {
	l.replica.RecallInPlace(context.Background())
	t := l.replica.Treasury()
	if t == nil {
		return nil, nil
	}
	disk := t.Remains()
	if group.KeptAll(l.folder.Facts) {
		disk.Unwitnessed = l.replica.CheckAgainstBackup(context.Background())
		disk.Original = disk.Unwitnessed == nil
	}
	return &disk, nil
}

// remains never finds an original, since a folder from before the cut may not know that it was copied.
func (u *upgrade) remains() (*treasury.Remains, error) {
	t, err := u.cut.Convert()
	if t == nil {
		return nil, err
	}
	return new(t.Remains()), nil
}
