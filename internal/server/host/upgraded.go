package host

import (
	"errors"
	"math"
	"strconv"

	"quorate/internal/base/store"
	core "quorate/internal/core/group"
	"quorate/internal/past/cut"
	"quorate/internal/server/config"
)

// noteCut marks a seat whose disk is past the cut, and from then on counts a disk from before the cut as a copy. An
// earlier release's folder may have no other sign of that, and five of them would found a second history.
func noteCut(data string, seat config.Seat, disk store.Disk) error {
	era, err := core.DecodeEra(disk.Facts.Get(store.Era))
	if err != nil || !cut.Pending(seat.Charter, core.Era{}) { // a later charter has no cut
		return err
	}
	mark := marks{data, seat}.ofCharter(upgraded)
	text, marked, err := mark.read()
	base, unreadable := strconv.ParseUint(string(text), 10, 64) // the last epoch before the latest cut
	switch pending := cut.Pending(seat.Charter, era); {
	case err != nil, !pending && unreadable == nil && base >= era.Base:
		return err
	case !pending:
		_, err := mark.write(strconv.AppendUint(nil, era.Base, 10))
		return err
	case !marked:
		return cut.Acquit(disk)
	case unreadable != nil:
		base = math.MaxUint64
	}
	if used, err := core.Used(disk); !used && err == nil { // a disk that can't be read is not empty
		return nil
	}
	return cut.Suspect(disk, base)
}

// noteCopies returns what finds the copies that a folder's own seals don't show.
func noteCopies(data string, seat config.Seat, folder string) func(store.Disk, int) error {
	return func(disk store.Disk, member int) error {
		return errors.Join(noteCut(data, seat, disk), noteMoves(folder, seat)(disk, member))
	}
}
