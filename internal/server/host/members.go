package host

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	core "quorate/internal/core/group"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
	"quorate/internal/server/config"
	"quorate/internal/server/signer"
)

// Recall puts each of a configuration's seats under the latest members that its data folder or the directory knows. The
// signer may be running. A folder that can't be read adds nothing, since a command may be about to replace it.
func Recall(c *config.Config) {
	all, _ := surveyFolders(c.Data)
	for i, seat := range c.Seats {
		if folder, err := all.find(c.Data, c.Directory, seat); err == nil {
			c.Seats[i].Treasury = seat.Under(recallIn(folder, seat.Committee()))
		}
	}
}

// Load reads a signer's configuration, as [config.LoadDespiteEras] does, and adds the keys of any rotation that it has missed.
//
// A fleet's configurations may be written in a copy of its folder that knows of no rotation. The signer's data folder
// does, and the present identity's file lies beside the retired one's.
func Load(file, data string) (*config.Config, error) {
	c, err := config.LoadDespiteEras(file, data)
	if err != nil {
		return nil, err
	}
	recalled := *c
	recalled.Seats = slices.Clone(c.Seats)
	Recall(&recalled)
	for i, seat := range recalled.Seats {
		switch later := laterKeyFile(seat); {
		case later == "":
		case seat.NextKeyFile == "":
			c.Seats[i].NextKeyFile = later
		default: // that may be for a rotation which is still to come
			c.Seats[i].KeyFile = later
		}
	}
	return c, nil
}

// laterKeyFile returns another file beside a seat's keys that is named for a present member's identity, or "".
func laterKeyFile(seat config.Seat) string {
	if seat.Committee().Era() == 0 {
		return ""
	}
	named := []string{filepath.Clean(seat.KeyFile), filepath.Clean(seat.NextKeyFile)}
	for _, identity := range seat.Committee().Identities() {
		file := filepath.Join(filepath.Dir(seat.KeyFile), config.LaterKeyName(seat.Name, identity))
		if _, absent := os.Stat(file); absent == nil && !slices.Contains(named, file) {
			return file
		}
	}
	return ""
}

func recallIn(folder string, known *charter.Committee) *charter.Committee {
	if later, err := known.FollowFile(filepath.Join(folder, signer.ErasFile)); err == nil {
		known = later
	}
	if fact, err := store.ReadFact(folder, store.Era); err == nil {
		known, _ = followEra(known, fact)
	}
	return known
}

// followEra returns the later of some known members and those of a stored era. With an error it returns the known ones.
func followEra(known *charter.Committee, fact []byte) (*charter.Committee, error) {
	stored, err := core.CommitteeOf(fact, known)
	if err != nil || stored.Era() <= known.Era() {
		return known, err
	}
	return stored, nil
}

// FindBackup returns the backup of the last of a seat's identities that has been a member. It asks the backups who the
// members are, since all other files may be lost.
func FindBackup(ctx context.Context, c *config.Config, seat config.Seat, ring []*keys.Signer) (backup.Place, error) {
	known := seat.Committee()
	for _, k := range ring {
		if k.For == [32]byte{} { // a founder's seat is in the charter
			continue
		}
		at := c.Backup.Open(backup.PathOf(seat.Charter, identityOf(k)))
		fact, err := backup.EraIn(ctx, at)
		if err == nil && fact != nil {
			known, err = followEra(known, fact)
		}
		if err != nil {
			return backup.Place{}, fmt.Errorf("%s: %w", at, err)
		}
	}
	last, member := keys.Latest(known, ring...).LastSeat(known)
	if last == nil {
		return backup.Place{}, fmt.Errorf("%w: its keys are not known to have had a seat", backup.ErrNone)
	}
	return BackupPlace(c, last, member), nil
}

func identityOf(k *keys.Signer) ed25519.PublicKey { return k.Identity.Public().(ed25519.PublicKey) }

// isFounder reports whether the group's keys are a founder's, and no member is known to have changed. A chain
// of eras that can't be read is a sign that one has.
func (g group) isFounder() bool {
	return g.seat.Committee().Era() == 0 && g.seat.ErasErr == nil && g.keys.For == [32]byte{}
}

// prepareRotation gives an operator's next identity what its present one has: the marks beside the key, and a folder for
// its backup. The present one's folder shows that the disk is mounted. It may hang on that disk.
func (h *host) prepareRotation(g group) {
	if g.next == nil {
		return
	}
	err := CopyMarks(h.config.Data, g.seat, g.seat.NextKeyFile)
	if h.config.Backup.Folder != "" {
		if _, absent := os.Stat(BackupFolder(h.config, g.seat, g.keys)); absent == nil {
			_, madeErr := MakeBackupFolder(h.config, g.seat, BackupFolder(h.config, g.seat, g.next))
			err = errors.Join(err, madeErr)
		}
	}
	if err != nil {
		h.log.Warn("the next identity lacks some of the present one's files", "treasury", g.seat.Name, "error", err)
	}
}
