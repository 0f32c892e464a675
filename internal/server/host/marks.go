package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"quorate/internal/base/durable"
	"quorate/internal/server/config"
)

// A mark is a small file. It says something of a seat that must hold whichever folder its signer is started on.
type mark string

const (
	ended    mark = "ENDED"    // see [End]
	upgraded mark = "UPGRADED" // see [noteCut]
)

// files returns a mark's places. The one beside the key outlasts a lost or restored disk, and the one among the data
// serves where the keys are read-only.
func (m mark) files(data string, seat config.Seat) []string {
	fingerprint := seat.Charter.Fingerprint()
	name := fmt.Sprintf("%s-%x", m, fingerprint[:8])
	return []string{seat.KeyFile + "." + name, filepath.Join(data, name)}
}

// write returns the files that it has written, and fails if there are none.
func (m mark) write(data string, seat config.Seat, text ...byte) (written []string, err error) {
	for _, path := range m.files(data, seat) {
		if failure := writeMark(path, text...); failure != nil {
			err = errors.Join(err, failure)
		} else {
			written = append(written, path)
		}
	}
	if written == nil {
		return nil, err
	}
	return written, nil
}

func (m mark) read(data string, seat config.Seat) (text []byte, set bool, _ error) {
	for _, path := range m.files(data, seat) {
		if text, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
			return text, err == nil, err
		}
	}
	return nil, false, nil
}

// remove looks first, since a read-only folder refuses even to remove what it lacks.
func (m mark) remove(data string, seat config.Seat) (err error) {
	for _, path := range m.files(data, seat) {
		if _, absent := os.Stat(path); absent == nil {
			err = errors.Join(err, os.Remove(path), durable.SyncName(path))
		}
	}
	return err
}

// CopyMarks puts a seat's marks beside the file to which its key is moving.
func CopyMarks(data string, seat config.Seat, keyFile string) error {
	moved := seat
	moved.KeyFile = keyFile
	for _, m := range []mark{ended, upgraded} {
		text, set, err := m.read(data, seat)
		if set {
			err = writeMark(m.files(data, moved)[0], text...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func writeMark(path string, text ...byte) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncName(path))
}
