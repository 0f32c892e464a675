package host

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"quorate/internal/base/durable"
	"quorate/internal/base/mounts"
	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/server/config"
	"quorate/internal/server/signer"
)

// BackupPlace returns where a member's backup lies. Its store is nil if the configuration has none.
func BackupPlace(c *config.Config, seat config.Seat, member int) backup.Place {
	p := backup.Place{Committee: seat.Committee(), Member: member}
	if c.Backup.Open != nil {
		p.Store = c.Backup.Open(backup.Path(seat.Charter, member))
	}
	return p
}

func backupOf(c *config.Config, seat config.Seat, member int) signer.Backup {
	return signer.Backup{Store: BackupPlace(c, seat, member).Store, Optional: c.Backup.Optional}
}

// MakeBackupFolder makes the folder of a seat's backup, which its signer never does. It reports whether that was missing.
func MakeBackupFolder(c *config.Config, seat config.Seat, dir string) (made bool, _ error) {
	if err := mounts.System().Check(dir); err != nil {
		return false, err
	}
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	owned := seat.KeyFile
	if data, err := os.Stat(c.Data); err == nil && ownerOf(data).Uid != 0 {
		owned = c.Data
	}
	if err := makeForOwner(dir, owned); err != nil {
		return false, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return false, err
	}
	return true, durable.SyncName(dir)
}

// Restore is [signer.Restore] for a seat. It also returns the data folder.
func Restore(ctx context.Context, c *config.Config, seat config.Seat, from backup.Place) (string, backup.Contents, error) {
	folder, err := Folder(c, seat)
	if err != nil {
		return "", backup.Contents{}, err
	}
	if err := makeForOwner(c.Data, seat.KeyFile); err != nil {
		return "", backup.Contents{}, err
	}
	contents, err := signer.Restore(ctx, folder, from, store.Changes{factMoves: encodeMoves(seat.Moves())})
	return folder, contents, errors.Join(err, handToOwner(c.Data, folder))
}
