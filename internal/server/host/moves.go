package host

import (
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/server/config"
)

// factMoves holds how often a fleet had moved each member's signer, when the folder was founded or last used.
// It lists every member, since founding has no keys to tell which one this is.
const factMoves store.Fact = "host/moves"

func encodeMoves(moves []int) (stored []byte) {
	for _, n := range moves {
		stored = codec.AppendInt(stored, n)
	}
	return stored
}

// noteMoves returns what counts a member's disk as a copy, if its signer has been moved since it last ran on that. A
// signer that returns to a host finds the original that it left there, which can't tell that it has run elsewhere meanwhile.
func noteMoves(folder string, seat config.Seat) func(store.Disk, int) error {
	return func(disk store.Disk, member int) error {
		now, had := seat.Moves(), 0
		if stored := disk.Facts.Get(factMoves); stored != nil {
			for r, i := codec.NewReader(stored), 0; i <= member; i++ {
				had = int(r.Uvarint())
			}
		} else {
			had = 1 + append(readLabel(folder).Moves, make([]int, member+1)...)[member] // a label may trail by one
		}
		changes := store.Changes{}
		if now[member] > had {
			changes[store.Copied] = []byte{}
		}
		changes[factMoves] = encodeMoves(now)
		return disk.Facts.Put(changes)
	}
}
