package host

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"quorate/internal/base/durable"
	"quorate/internal/base/objects"
	"quorate/internal/server/config"
)

// placePrefix begins the name of a file that holds a [config.BackupAddress].
const placePrefix = "BACKUP-"

// backupPlaces keeps a file in a group's folder for each place where its backup may claim to be current. An operator
// deletes one to say that the backup there is destroyed.
type backupPlaces struct {
	data, folder, within string
	seat                 config.Seat
	present              config.BackupAddress
	opened               map[config.BackupAddress]objects.Store // so that each try doesn't leave a connection open
}

func placeName(at config.BackupAddress) string {
	hash := sha256.Sum256([]byte(at.Endpoint + " " + at.Place))
	return hex.EncodeToString(hash[:8])
}

const leftPrefix = "LEFT-"

// left marks a place that the signer has gone on without, and could not tell so. It outlasts the data folder.
func left(at config.BackupAddress) mark { return mark(leftPrefix + placeName(at)) }

// leftHangs is how long an old place may take to answer before it gets that mark.
const leftHangs = 2 * time.Second

func (p *backupPlaces) presentFile() string {
	return filepath.Join(p.folder, placePrefix+placeName(p.present))
}

// note writes the file of the present place, if there is one.
func (p *backupPlaces) note() error {
	path := p.presentFile()
	text, err := json.Marshal(p.present)
	if noted, _ := os.ReadFile(path); err != nil || p.present.Place == "" || bytes.Equal(noted, text) {
		return err
	}
	if err := renameio.WriteFile(path, text, 0o644, renameio.WithTempDir(p.folder)); err != nil {
		return err
	}
	return durable.SyncName(path)
}

// leave is for [signer.Backup].
func (p *backupPlaces) leave(end func(objects.Store) error) error {
	files, err := os.ReadDir(p.folder)
	err = cmp.Or(err, p.note(), left(p.present).remove(p.data, p.seat))
	for _, file := range files {
		if path := filepath.Join(p.folder, file.Name()); strings.HasPrefix(file.Name(), placePrefix) && path != p.presentFile() {
			if failure := p.leaveOne(path, end); failure != nil {
				marks := mark(leftPrefix+strings.TrimPrefix(file.Name(), placePrefix)).files(p.data, p.seat)
				err = fmt.Errorf("the earlier backup that %s names could still pass for current: bring it back, or destroy it and delete that file. "+
					"If it is the present backup under an old name, stop the signer, and delete only that file, %s (%w)",
					path, strings.Join(marks, " and "), failure)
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
	markLeft := sync.OnceValue(func() error {
		_, set, err := left(at).read(p.data, p.seat)
		if !set {
			_, err = left(at).write(p.data, p.seat)
		}
		return err
	})
	overdue := time.AfterFunc(leftHangs, func() { _ = markLeft() }) // the next call returns any error
	if err = p.end(at, end); !overdue.Stop() || err != nil {
		err = errors.Join(err, markLeft())
	}
	if err != nil {
		return err
	}
	return errors.Join(left(at).remove(p.data, p.seat), os.Remove(path))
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
