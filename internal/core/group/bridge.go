package group

import (
	"bytes"
	"encoding/binary"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
)

// factEnd is in a backup's entry, and says where its logs end: the last epoch, and then the member's last block. A later
// run that goes on from that entry must meet both: see the argument in package backup's bridge.go.
const factEnd store.Fact = "group/end"

func (s backupSource) end() []byte {
	return s.signed.Append(binary.AppendUvarint(nil, s.order.Next()-1))
}

func (s backupSource) Bridge(facts store.Changes) (epochs []backup.Epoch, ok bool, err error) {
	r := codec.NewReader(facts[factEnd])
	epoch, signed := order.ReadRound(r), s.parser.Group.ReadRef(r)
	_, unchains := s.machine.(Unchainer)
	switch {
	case r.Close() != nil: // release 0.6.0 wrote the entry
	case unchains: // some epochs may be in no history
	case s.Moved() && !s.restoredFrom(facts): // the backup may hold epochs that the group has now forgotten
	case bytes.Equal(facts[factEndorsed], s.parser.Group.ID[:]): // see cross.go
		return s.historyAfter(s.parser.Era.Base)
	case !bytes.Equal(facts[store.Era], s.disk.Facts.Get(store.Era)):
	case !s.remembers(signed):
	default:
		return s.historyAfter(epoch)
	}
	return nil, false, nil
}

// restoredFrom reports whether the disk was made from an entry that ends where this one does. Only a restore puts factEnd
// on a disk, which has then applied all the entry's epochs itself.
func (s *State) restoredFrom(facts store.Changes) bool {
	return bytes.Equal(facts[factEnd], s.disk.Facts.Get(factEnd))
}

// remembers reports whether the member still has an own block. One that reached only the backup was never sent, so the
// member may sign its round anew. A disk that was restored with both would show the peers twins.
func (s *State) remembers(own order.Ref) bool {
	return own.Round == 0 || own == s.signed || s.order.Block(own) != nil
}

// historyAfter returns the epochs from the one after some up to the stored checkpoint. It reports false if the log lacks
// one, or if they are more than a backup's log is meant to hold.
func (s *State) historyAfter(epoch uint64) (epochs []backup.Epoch, ok bool, err error) {
	stored, room := s.storage.stored.Epoch, s.cfg.Limits.BackupLogBytes
	if epoch >= stored {
		return nil, true, nil
	}
	err = s.disk.History.Read(epoch+1, func(key uint64, record []byte) bool {
		if key == epoch+1 && catchup.IsRecord(record) {
			epochs = append(epochs, backup.Epoch{Key: key, Record: record})
			epoch, room = key, room-len(record)
		}
		return epoch < stored && room >= 0
	})
	return epochs, err == nil && epoch == stored, err
}

// noteSigned takes a block that is in the log.
func (s *State) noteSigned(b *order.Block) {
	if b.Author == s.self && b.Round >= s.signed.Round {
		s.signed = b.Ref
	}
}
