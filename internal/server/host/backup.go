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
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/server/config"
	"quorate/internal/server/signer"
)

// BackupPlace returns where a member's backup lies. Its store is nil if the configuration has none.
func BackupPlace(c *config.Config, committee *charter.Committee, member int) backup.Place {
	p := backup.Place{Committee: committee, Member: member}
	if c.Backup.Open != nil {
		p.Store = c.Backup.Open(backup.Path(committee, member))
	}
	return p
}

// BackupFolder returns where the backup of some keys lies, if the configuration names a folder. They need no seat yet.
func BackupFolder(c *config.Config, seat config.Seat, k *keys.Signer) string {
	return c.Backup.Open(backup.PathOf(seat.Charter, identityOf(k))).String()
}

func backupOf(c *config.Config) func(*charter.Committee, int) signer.Backup {
	return func(committee *charter.Committee, member int) signer.Backup {
		return signer.Backup{Store: BackupPlace(c, committee, member).Store, Optional: c.Backup.Optional}
	}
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
