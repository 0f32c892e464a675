package host

import (
	"bytes"
	"context"
	"errors"
	"log/slog"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/objects"
	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	core "quorate/internal/core/group"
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

func placesOf(c *config.Config, seat config.Seat, member int, folder string) *backupPlaces {
	return &backupPlaces{marks: marks{c.Data, seat}, folder: folder, within: backup.Path(seat.Charter, member), present: c.Backup.Address}
}

func backupOf(c *config.Config, seat config.Seat, member int, folder string) signer.Backup {
	return signer.Backup{
		Store: BackupPlace(c, seat, member).Store, Name: addressName(c.Backup.Address), Optional: c.Backup.Optional, Places: placesOf(c, seat, member, folder),
	}
}

// WasLeft reports whether a seat's signer went on without a backup, and could not tell it so.
func WasLeft(ctx context.Context, c *config.Config, seat config.Seat, at backup.Place) (bool, error) {
	_, wasLeft, err := placesOf(c, seat, at.Member, "").read(ctx, at)
	return wasLeft, err
}

func (p *backupPlaces) read(ctx context.Context, at backup.Place) (last backup.Latest, wasLeft bool, err error) {
	if last, err = at.Latest(ctx); err == nil {
		_, wasLeft, err = p.marks.left(p.at(last).name).read()
	}
	if err == nil && !wasLeft && last.Name == "" {
		_, wasLeft, err = p.marks.left(p.unidentified().name).read()
	}
	return last, wasLeft, err
}

// noteEarlierRelease records the place that release 0.5.0 has used, which may never answer this one.
func (p *backupPlaces) noteEarlierRelease(disk store.Disk, present backup.Place) error {
	if !present.LastUsedUnidentified(disk) {
		return nil
	}
	return p.note(p.unidentified())
}

// confirmClaim makes a plain copy of a restored disk, unless a restore from its source would still give the same claim.
// The signer may have gone on from another disk since.
func (p *backupPlaces) confirmClaim(disk store.Disk, present backup.Place, log *slog.Logger) error {
	claim := disk.Facts.Get(store.Copied)
	if !core.IsClaim(claim) {
		return nil
	}
	confirms := func(source objects.Store) bool {
		ctx, cancel := context.WithTimeout(context.Background(), answerWithin)
		defer cancel()
		last, wasLeft, err := p.read(ctx, backup.Place{Store: source, Charter: present.Charter, Member: present.Member})
		return err == nil && !wasLeft && bytes.Equal(last.Claim, claim)
	}
	confirmed := present.Store != nil && confirms(present.Store)
	_ = p.eachBut(place{}, func(at place) error { // the settings may have changed since the restore
		if source, err := p.open(at); err == nil && at.BackupAddress != p.present {
			confirmed = confirmed || confirms(source)
		}
		return nil
	})
	if confirmed {
		return nil
	}
	log.Warn("this folder counts as a plain copy: the backup that it was restored from has gone on, or is out of reach. " +
		"If too few originals are left, move the folder away, and restore it again")
	return disk.Facts.Put(store.Changes{store.Copied: {}})
}

// Restore is [signer.Restore] for a seat. It also returns the data folder.
func Restore(ctx context.Context, c *config.Config, seat config.Seat, from backup.Place) (string, backup.Contents, error) {
	folder, err := Folder(c, seat)
	if err != nil {
		return "", backup.Contents{}, err
	}
	facts := store.Changes{factMoves: encodeMoves(seat.Moves())}
	places := placesOf(c, seat, from.Member, folder)
	last, wasLeft, err := places.read(ctx, from)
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
		err = places.note(places.at(last))
	}
	return folder, contents, errors.Join(err, handToOwner(c.Data, folder))
}
