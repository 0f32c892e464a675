package host

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"quorate/internal/base/objects"
	"quorate/internal/server/config"
)

// placePrefix begins the name of a file that holds a [config.BackupAddress].
const placePrefix = "BACKUP-"

// backupPlaces keeps a file in a group's folder for each place where its backup may claim to be current. An operator
// deletes one to have the signer stop looking there.
//
// A place that the signer has gone on without has a [mark] too, until it has been told so. That outlasts the data folder.
type backupPlaces struct {
	folder, within string
	marks          marks
	present        config.BackupAddress
	opened         map[config.BackupAddress]objects.Store // so that each try doesn't leave a connection open
}

func placeName(at config.BackupAddress) string {
	hash := sha256.Sum256([]byte(at.Endpoint + " " + at.Place))
	return hex.EncodeToString(hash[:8])
}

func (ms marks) left(place string) mark { return ms.ofCharter(left + place) }

func (p *backupPlaces) presentFile() string {
	return filepath.Join(p.folder, placePrefix+placeName(p.present))
}

// note writes the file of the present place, if there is one.
func (p *backupPlaces) note() error {
	text, err := json.Marshal(p.present)
	if err != nil || p.present.Place == "" {
		return err
	}
	return writeSmall(p.presentFile(), text)
}

// leave is for [signer.Backup].
func (p *backupPlaces) leave(end func(objects.Store) error) error {
	files, err := os.ReadDir(p.folder)
	err = cmp.Or(err, p.note(), p.marks.left(placeName(p.present)).remove())
	for _, file := range files {
		if path := filepath.Join(p.folder, file.Name()); strings.HasPrefix(file.Name(), placePrefix) && path != p.presentFile() {
			if failure := p.leaveOne(path, end); failure != nil {
				err = fmt.Errorf("the earlier backup that %s names could still pass for current: bring it back, or destroy it and delete that file. "+
					"If it is the present backup under an old name, only delete the file (%w)", path, failure)
			}
		}
	}
	return err
}

func (p *backupPlaces) leaveOne(path string, end func(objects.Store) error) error {
	var at config.BackupAddress
	text, err := os.ReadFile(path)
	if err := cmp.Or(err, json.Unmarshal(text, &at)); err != nil {
		return err
	}
	mark := p.marks.left(placeName(at))
	var unmarked error
	if _, set, _ := mark.read(); !set { // first, since the place may never answer
		_, unmarked = mark.write(nil)
	}
	if err := p.end(at, end); err != nil {
		return errors.Join(err, unmarked)
	}
	return errors.Join(mark.remove(), os.Remove(path))
}

func (p *backupPlaces) end(at config.BackupAddress, end func(objects.Store) error) (err error) {
	if p.opened == nil {
		p.opened = map[config.BackupAddress]objects.Store{}
	}
	if p.opened[at] == nil {
		if p.opened[at], err = at.Open(p.within); err != nil {
			return err
		}
	}
	if err := end(p.opened[at]); err != nil {
		return fmt.Errorf("%s: %w", p.opened[at], err)
	}
	return nil
}
