package host

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"quorate/internal/base/objects"
	"quorate/internal/core/backup"
	core "quorate/internal/core/group"
	"quorate/internal/server/config"
)

// placePrefix begins the name of a file that holds a [place]. Its [storeName] follows.
const placePrefix = "BACKUP-"

// answerWithin bounds a start's wait for an earlier store.
const answerWithin = 20 * time.Second

// backupPlaces is the [core.Places]. It keeps a file in a group's folder for each store whose backup may claim to be
// current. An operator deletes one to say that the store is destroyed.
//
// Invariant: before a store counts as the backup, each earlier one has been told so, or has a [mark] beside the key.
// Nothing else outlasts the data folder.
type backupPlaces struct {
	folder, within string
	marks          marks
	present        config.BackupAddress
	opened         sync.Map // stores by address, so that each try doesn't leave a connection open
}

// place is a store, and where it was last seen.
type place struct {
	config.BackupAddress
	Identity objects.Identity `json:"identity"`
	name     string
}

func addressName(at config.BackupAddress) string { return shortHash(at.Endpoint + " " + at.Place) }

// storeName takes both, since disks can follow each other at one address, and buckets at two servers have one identity.
func storeName(addressName string, id objects.Identity) string {
	return shortHash(fmt.Sprintln(addressName, id.Name, id.Born))
}

func shortHash(text string) string {
	hash := sha256.Sum256([]byte(text))
	return hex.EncodeToString(hash[:8])
}

func (ms marks) left(storeName string) mark { return ms.ofCharter(left + storeName) }

func (p *backupPlaces) file(name string) string { return filepath.Join(p.folder, placePrefix+name) }

// at returns the place of a backup at the present address. Its store keeps the name under which it was last written.
func (p *backupPlaces) at(last backup.Latest) place {
	return place{p.present, last.Origin, storeName(cmp.Or(last.Name, addressName(p.present)), last.Origin)}
}

func (p *backupPlaces) note(at place) error {
	text, err := json.Marshal(at)
	if err != nil || at.Place == "" {
		return err
	}
	return writeSmall(p.file(at.name), text)
}

// unidentified is the place of whichever store release 0.5.0 has used at the present address.
func (p *backupPlaces) unidentified() place { return p.at(backup.Latest{}) }

// eachBut visits the noted places but one, and returns the last failure.
func (p *backupPlaces) eachBut(but place, visit func(place) error) error {
	files, err := os.ReadDir(p.folder)
	for _, file := range files {
		name, noted := strings.CutPrefix(file.Name(), placePrefix)
		if !noted || name == but.name {
			continue
		}
		at := place{name: name}
		text, failure := os.ReadFile(p.file(name))
		if failure = cmp.Or(failure, json.Unmarshal(text, &at)); failure == nil {
			failure = visit(at)
		}
		if failure != nil {
			err = fmt.Errorf("the earlier backup that %s names could still pass for current: bring it back, or destroy it and delete that file. "+
				"If it is the present backup under an old name, only delete the file (%w)", p.file(name), failure)
		}
	}
	return err
}

var errBeginAgain = errors.New("it begins again, now that the earlier backup was told")

// Adopt asks an earlier store only if it can't be marked, since it may never answer. That may be the present store under
// an old name, and telling it then breaks the run's chain of entries. So a call that has told one fails the run.
func (p *backupPlaces) Adopt(ctx context.Context, id objects.Identity, disclaim core.Disclaimer) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	if err := p.forget(p.unidentified()); err != nil {
		return err
	}
	present, told := p.at(backup.Latest{Origin: id}), false
	if err := p.eachBut(present, func(old place) error {
		unmarked := p.marks.left(old.name).setBesideKey()
		if unmarked == nil {
			return nil
		}
		if err := p.end(ctx, old, present, disclaim); err != nil {
			return fmt.Errorf("%w; %w", err, unmarked)
		}
		told = true
		return nil
	}); err != nil {
		return err
	} else if told {
		return errBeginAgain
	}
	return p.note(present)
}

// Leave marks too, since a backup that is switched off has none to follow it.
func (p *backupPlaces) Leave(ctx context.Context, id objects.Identity, disclaim core.Disclaimer) error {
	present := p.at(backup.Latest{Origin: id})
	return errors.Join(p.note(present), p.marks.left(present.name).remove(), p.eachBut(present, func(old place) error {
		_ = p.marks.left(old.name).setBesideKey() // without it, a lapse or the choice of progress voids that one
		return p.end(ctx, old, present, disclaim)
	}))
}

// end tells an earlier store that it was left, and forgets it.
func (p *backupPlaces) end(ctx context.Context, old, present place, disclaim core.Disclaimer) error {
	store, err := p.open(old)
	if err != nil {
		return err
	}
	err = disclaim(ctx, store, old.Identity)
	// Folders on two file systems can have one identity, so only one that has vanished can have been renamed.
	if renamed := errors.Is(err, fs.ErrNotExist) && old.Identity.Is(present.Identity); err != nil && !renamed {
		return fmt.Errorf("%s: %w", store, err)
	}
	return errors.Join(p.marks.left(old.name).remove(), p.forget(old))
}

func (p *backupPlaces) forget(at place) error { return unlessAbsent(os.Remove(p.file(at.name))) }

func (p *backupPlaces) open(at place) (objects.Store, error) {
	if store, ok := p.opened.Load(at.BackupAddress); ok {
		return store.(objects.Store), nil
	}
	store, err := at.Open(p.within)
	if err == nil {
		p.opened.Store(at.BackupAddress, store)
	}
	return store, err
}
