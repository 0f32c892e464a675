package cut

import (
	"bytes"
	"encoding/binary"

	"quorate/internal/base/store"
)

// A disk from before a cut that its signer has made counts as a copy, or five such would found a second history. But that
// cut may have been the mistake. So the disk is only a suspect: it is an original again if it has epochs that the cut
// lacked, or once its operator withdraws the word that there was one.

// suspectPrefix begins a suspect's [store.Copied]. The last epoch before that cut follows.
const suspectPrefix = "before the cut at "

// Suspect counts a disk as a copy, unless it goes beyond an epoch.
func Suspect(disk store.Disk, base uint64) error {
	if _, suspect := suspectedAt(disk); !suspect && disk.Facts.Get(store.Copied) != nil {
		return disk.Facts.Put(store.Changes{store.Copied: {}})
	}
	return disk.Facts.Put(store.Changes{store.Copied: binary.AppendUvarint([]byte(suspectPrefix), base)})
}

// Acquit undoes [Suspect]. A disk that is a copy for another reason stays one.
func Acquit(disk store.Disk) error {
	if _, suspect := suspectedAt(disk); !suspect {
		return nil
	}
	return disk.Facts.Put(store.Changes{store.Copied: nil})
}

func suspectedAt(disk store.Disk) (base uint64, suspect bool) {
	rest, suspect := bytes.CutPrefix(disk.Facts.Get(store.Copied), []byte(suspectPrefix))
	base, _ = binary.Uvarint(rest)
	return base, suspect
}

// Advice returns what to add when the signer waits as a copy.
func (s *Signer) Advice() string {
	if !s.suspect {
		return ""
	}
	return ". This folder is from before an upgrade that its signer has made. Only if that was a rehearsal or a mistake, " +
		"delete the files UPGRADED-…, beside the key and in the data folder, and restart"
}
