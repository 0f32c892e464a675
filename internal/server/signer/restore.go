package signer

import (
	"context"
	"errors"

	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/core/group"
	"quorate/internal/core/replica"
)

// Backup says how a signer is backed up.
type Backup = group.Backup

// Restore gives a data folder the disk that a backup stands for, with some facts of the caller's own. It returns
// [ErrFounded] if the folder's disk has a history. If it fails or is interrupted, the folder stays as it was.
func Restore(ctx context.Context, dir string, from backup.Place, facts store.Changes) (contents backup.Contents, err error) {
	err = store.Create(dir, onlyBlank, owner(from.Charter, from.Member+1), func(disk store.Disk) (err error) {
		contents, err = backup.Restore(ctx, from, disk, replica.Cross(from.Committee))
		return errors.Join(err, disk.Facts.Put(facts))
	})
	return contents, err
}
