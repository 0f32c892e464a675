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
func Load(file, data string) (*config.Config, error) {
	c, err := config.LoadDespiteEras(file, data)
	if err == nil {
		addLaterKeys(c)
	}
	return c, err
}

// LoadForCommand is [Load] for a command that acts as the signer. It can't ask peers for a chain of eras, so it refuses a damaged
// one, and puts each seat under the latest members that are known here.
func LoadForCommand(file, data string) (*config.Config, error) {
	c, err := config.Load(file, data)
	if err == nil {
		addLaterKeys(c)
		Recall(c)
	}
	return c, err
}

// addLaterKeys is for a fleet, whose configurations may be written in a copy of its folder that knows of no rotation. The signer's
// data folder does, and the present identity's file lies beside the retired one's.
func addLaterKeys(c *config.Config) {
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

// unlockEvery returns a seat's keys, and those beside them of which no known chain of eras tells. The data folder that did may be lost.
func unlockEvery(c *config.Config, seat config.Seat, lock *keys.Lock) ([]*keys.Signer, error) {
	ring, err := c.UnlockAll(seat, lock)
	if err != nil {
		return nil, err
	}
	passed := []string{filepath.Base(seat.KeyFile), filepath.Base(seat.NextKeyFile)}
	for known := seat.Committee(); known != nil; known = known.Previous() {
		for _, identity := range known.Identities() {
			passed = append(passed, config.LaterKeyName(seat.Name, identity))
		}
	}
	for _, file := range seat.LaterKeyFiles() {
		if slices.Contains(passed, filepath.Base(file)) {
			continue
		}
		k, err := keys.Load(file, lock)
		if err != nil {
			return nil, fmt.Errorf("this may be the signer's present identity; if it is not, move it away: %w", err)
		}
		if k.For == seat.Charter.Fingerprint() {
			ring = append(ring, k)
		}
	}
	return ring, nil
}

// FindBackup returns the backup of the last of a seat's identities that has been a member, and whether a change of members has
// retired that one too. It asks the backups who the members are, since all other files may be lost.
func FindBackup(ctx context.Context, c *config.Config, seat config.Seat, lock *keys.Lock) (_ backup.Place, retired bool, _ error) {
	ring, err := unlockEvery(c, seat, lock)
	if err != nil {
		return backup.Place{}, false, err
	}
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
			return backup.Place{}, false, fmt.Errorf("%s: %w", at, err)
		}
	}
	last, member := keys.Latest(known, ring...).LastSeat(known)
	if last == nil {
		return backup.Place{}, false, fmt.Errorf("%w: its keys are not known to have had a seat", backup.ErrNone)
	}
	return BackupPlace(c, last, member), known.Retired(last.Card(member).Identity), nil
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
