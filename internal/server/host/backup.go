package host

import (
	"context"
	"errors"

	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/server/config"
	"quorate/internal/server/signer"
)

// BackupPlace returns where a member's backup lies. Its store is nil if the configuration has none.
func BackupPlace(c *config.Config, seat config.Seat, member int) backup.Place {
	p := backup.Place{Charter: seat.Charter, Member: member}
	if c.Backup.Open != nil {
		p.Store = c.Backup.Open(backup.Path(seat.Charter, member))
	}
	return p
}

func backupOf(c *config.Config, seat config.Seat, member int, folder string) signer.Backup {
	places := &backupPlaces{data: c.Data, seat: seat, folder: folder, within: backup.Path(seat.Charter, member), present: c.Backup.Address}
	return signer.Backup{Store: BackupPlace(c, seat, member).Store, Optional: c.Backup.Optional, Leave: places.leave}
}

// Restore is [signer.Restore] for a seat. It also returns the data folder.
func Restore(ctx context.Context, c *config.Config, seat config.Seat, from backup.Place) (string, backup.Contents, error) {
	folder, err := Folder(c, seat)
	if err != nil {
		return "", backup.Contents{}, err
	}
	facts := store.Changes{factMoves: encodeMoves(seat.Moves())}
	_, wasLeft, err := left(c.Backup.Address).read(c.Data, seat)
	if err != nil {
		return "", backup.Contents{}, err
	} else if wasLeft {
		facts[store.Copied] = []byte{}
	}
	contents, err := signer.Restore(ctx, folder, from, facts)
	if contents.Left = wasLeft; err == nil {
		err = (&backupPlaces{folder: folder, present: c.Backup.Address}).note()
	}
	return folder, contents, errors.Join(err, handToOwner(c.Data, folder))
}
