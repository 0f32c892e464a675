package host

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/google/renameio/v2"

	"quorate/internal/base/durable"
	"quorate/internal/server/config"
)

// A mark is a small file. It says something of a key that must hold whichever folder or host its signer is started on.
//
// It lies in two places. The one beside the key outlasts a lost or restored disk, and the one among the data serves
// where the keys are read-only. Its name is a kind and then its subject, which is a charter or an address. So
// [CopyMarks] finds every mark without knowing the kinds.
type mark [2]string

// The kinds of mark.
const (
	ended    = "ENDED"    // of a charter: see [End]
	upgraded = "UPGRADED" // of a charter: see [noteCut]
	heldBy   = "HOLDER-"  // and a network; of an address: see [holderMarks]
)

var markName = regexp.MustCompile(`^[A-Z]+(?:-\w+)*-([0-9a-f]{16})$`)

// marks are those of one seat.
type marks struct {
	data string
	seat config.Seat
}

func (ms marks) named(name string) mark {
	return mark{ms.seat.KeyFile + "." + name, filepath.Join(ms.data, name)}
}

func (ms marks) subjects() (charter, address string) {
	fingerprint, script := ms.seat.Charter.Fingerprint(), ms.seat.Charter.Wallet().Script()
	return fmt.Sprintf("%x", fingerprint[:8]), fmt.Sprintf("%x", script[len(script)-8:])
}

func (ms marks) ofCharter(kind string) mark {
	charter, _ := ms.subjects()
	return ms.named(kind + "-" + charter)
}

func (ms marks) ofAddress(kind string) mark {
	_, address := ms.subjects()
	return ms.named(kind + "-" + address)
}

// names returns those of all marks beside the key, of whichever charter, and of the seat's among the data. One may come twice.
func (ms marks) names() (names []string, _ error) {
	beside, keyErr := os.ReadDir(filepath.Dir(ms.seat.KeyFile))
	for _, file := range beside {
		if name, ok := strings.CutPrefix(file.Name(), filepath.Base(ms.seat.KeyFile)+"."); ok && markName.MatchString(name) {
			names = append(names, name)
		}
	}
	among, dataErr := os.ReadDir(ms.data)
	charter, address := ms.subjects()
	for _, file := range among {
		if m := markName.FindStringSubmatch(file.Name()); m != nil && (m[1] == charter || m[1] == address) {
			names = append(names, file.Name())
		}
	}
	return names, errors.Join(unlessAbsent(keyErr), unlessAbsent(dataErr))
}

// CopyMarks puts a seat's marks beside the file to which its key is moving.
func CopyMarks(data string, seat config.Seat, keyFile string) error {
	from, to := marks{data, seat}, marks{data, seat}
	to.seat.KeyFile = keyFile
	names, err := from.names()
	if err != nil {
		return err
	}
	for _, name := range names {
		text, set, err := from.named(name).read()
		if set {
			err = writeSmall(to.named(name)[0], text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// write returns the files that it has written, and fails if there are none.
func (m mark) write(text []byte) (written []string, err error) {
	for _, path := range m {
		if failure := writeSmall(path, text); failure != nil {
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

func (m mark) read() (text []byte, set bool, _ error) {
	for _, path := range m {
		if text, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
			return text, err == nil, err
		}
	}
	return nil, false, nil
}

// name has a mark name a charter. It may come before anything else is in the data folder.
func (m mark) name(charter [32]byte) error {
	made := os.MkdirAll(filepath.Dir(m[1]), 0o700)
	if _, err := m.write(naming(charter[:])); err != nil {
		return errors.Join(made, err)
	}
	return nil
}

func naming(charter []byte) []byte {
	return fmt.Appendf(nil, "%x %08x\n", charter, crc32.ChecksumIEEE(charter))
}

// other returns a charter that either of a mark's files names, or own if they name no other. A damaged one names none.
func (m mark) other(own [32]byte) ([32]byte, error) {
	for _, path := range m {
		text, err := os.ReadFile(path)
		if err := unlessAbsent(err); err != nil {
			return own, err
		}
		named, _ := hex.AppendDecode(nil, text) // up to the space
		if len(named) == len(own) && bytes.Equal(text, naming(named)) && [32]byte(named) != own {
			return [32]byte(named), nil
		}
	}
	return own, nil
}

// writeSmall leaves a file with all of a text or as it was, even after a power loss.
func writeSmall(path string, text []byte) error {
	if there, err := os.ReadFile(path); err != nil || !bytes.Equal(there, text) {
		if err := renameio.WriteFile(path, text, 0o644, renameio.WithTempDir(filepath.Dir(path))); err != nil {
			return err
		}
	}
	return durable.SyncName(path)
}
