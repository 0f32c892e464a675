package host

import (
	"cmp"
	"context"
	"errors"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/server/config"
	"quorate/internal/server/signer"
)

// BackupPlace returns where a member's backup lies. Its store is nil if the configuration has none.
func BackupPlace(c *config.Config, seat config.Seat, member int) backup.Place {
	p := backup.Place{Charter: seat.Charter, Member: member}
	if c.Backup.Open != nil {
		p.Store = c.Backup.Open(backup.Path(seat.Charter, member), seat.Charter.Network == bitcoin.Regtest)
	}
	return p
}

func backupOf(c *config.Config, seat config.Seat, member int, folder string) signer.Backup {
	places := &backupPlaces{marks: marks{c.Data, seat}, folder: folder, within: backup.Path(seat.Charter, member), present: c.Backup.Address}
	return signer.Backup{Store: BackupPlace(c, seat, member).Store, Name: placeName(c.Backup.Address), Optional: c.Backup.Optional, Leave: places.leave}
}

// WasLeft reports whether a seat's signer went on without a backup, and could not tell it so. One store can have many
// names, so it goes by the one under which the signer last wrote there.
func WasLeft(ctx context.Context, c *config.Config, seat config.Seat, at backup.Place) (bool, error) {
	name, err := at.Name(ctx)
	if err != nil {
		return false, err
	}
	_, set, err := marks{c.Data, seat}.left(cmp.Or(name, placeName(c.Backup.Address))).read()
	return set, err
}

// Restore is [signer.Restore] for a seat. It also returns the data folder.
func Restore(ctx context.Context, c *config.Config, seat config.Seat, from backup.Place) (string, backup.Contents, error) {
	folder, err := Folder(c, seat)
	if err != nil {
		return "", backup.Contents{}, err
	}
	facts := store.Changes{factMoves: encodeMoves(seat.Moves())}
	wasLeft, err := WasLeft(ctx, c, seat, from)
	if err == nil {
		err = makeForOwner(c.Data, seat.KeyFile)
	}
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
