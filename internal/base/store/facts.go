package store

import (
	"bytes"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Facts holds the few things that a disk's owner knows only of itself, and that no peer could give back. They lie
// in the superblock, apart from the state, so no damage to that touches them. It is safe for concurrent use.
type Facts interface {
	// Get returns a copy of a fact's value, or nil if it is absent. An empty value is not nil.
	Get(Fact) []byte
	// Put makes some changes atomically and durably. Unless they change nothing, that takes two fsyncs. All
	// facts together may take 60 KiB. A Put is not atomic with any write to the state.
	Put(Changes) error
}

// Fact names one of the [Facts]. The names are stored.
type Fact string

const (
	// Era says which era of its group a signer's disk belongs to. The store doesn't read it.
	Era Fact = "era"
	// Copied means that the disk is a copy, so its original may have gone further. [Open] sets it, and the owner deletes it.
	Copied Fact = "store/copied"
)

// The store sets these facts when it goes on past damage, and before it removes any trace of that. The owner deletes them.
const (
	// Suspect means that any key may be missing or out of date, and that those for which [Options.Checked]
	// holds may be wrong. The state as a whole may have gone back.
	Suspect Fact = "store/suspect"
	// Forgot means that a log has lost records which its mark doesn't bound, or that facts are lost.
	Forgot Fact = "store/forgot"
	// Gaps means that a log has lost records. Its value is [Bounds] that hold for all that the log of blocks had, or
	// whose key is beyond all that history had. Beside [Forgot], they hold only for what is still known.
	Gaps Fact = "store/gaps"
)

// RaiseGaps sets [Gaps], to bounds that also hold for any gaps that the owner has yet to hear of.
func RaiseGaps(facts Facts, bounds Bounds) error {
	return facts.Put(Changes{Gaps: bounds.Max(DecodeBounds(facts.Get(Gaps))).Append(nil)})
}

// ReadFact returns a fact of a folder's own disk, and changes nothing. It returns nil if there is no
// superblock to be read: the folder is empty, an earlier release's, or has lost every copy.
func ReadFact(dir string, fact Fact) ([]byte, error) {
	files := sectorAware{vfs.Default}
	disk, err := latestDisk(files, dir)
	if err != nil {
		return nil, err
	}
	if format, _ := formatOf(files, disk); format < formatVersion { // an old backup may have been put back over a superblock
		return nil, nil // and [Open] reports any error
	}
	s, err := readSuperblock(files, disk)
	if err != nil {
		return nil, unlessDamage(err)
	}
	return s.Get(fact), nil
}

// Changes gives facts new values. A nil value deletes its fact.
type Changes map[Fact][]byte

// With returns the facts of c after some changes, and leaves c as it is.
func (c Changes) With(changes Changes) Changes {
	facts := Changes{}
	maps.Copy(facts, c)
	for fact, value := range changes {
		if facts[fact] = bytes.Clone(value); value == nil {
			delete(facts, fact)
		}
	}
	return facts
}
