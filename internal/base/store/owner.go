package store

import (
	"cmp"
	"errors"
	"fmt"
)

// ErrForeign means that a folder is not shown to be its caller's. Nothing in it has been changed.
var ErrForeign = errors.New("the data folder is not this one's own")

// OwnerKind says which program a folder is for. The values are stored.
type OwnerKind uint8

// The kinds of folder.
const (
	Signer OwnerKind = iota + 1
	Ledger
)

// Owner says whose a folder is. A field that is zero is not known, and fits any value.
type Owner struct {
	Kind    OwnerKind
	Charter [32]byte // the fingerprint of a signer's
	Member  uint8    // its place in that, from 1
}

const factOwner Fact = "store/owner"

func (o Owner) encode() []byte { return append([]byte{byte(o.Kind), o.Member}, o.Charter[:]...) }

func ownerIn(facts Facts) Owner {
	stored := facts.Get(factOwner)
	if len(stored) != len(Owner{}.encode()) {
		return Owner{}
	}
	return Owner{Kind: OwnerKind(stored[0]), Member: stored[1], Charter: [32]byte(stored[2:])}
}

// or fills in what o doesn't know from other.
func (o Owner) or(other Owner) Owner {
	return Owner{cmp.Or(o.Kind, other.Kind), cmp.Or(o.Charter, other.Charter), cmp.Or(o.Member, other.Member)}
}

// mayUse returns [ErrForeign] unless o fits the owner that a folder has.
func (o Owner) mayUse(found Owner) error {
	switch ours, theirs := o.or(found), found.or(o); {
	case ours.Kind != theirs.Kind && found.Kind == Ledger:
		return fmt.Errorf("%w: it is a ledger node's folder, not a signer's", ErrForeign)
	case ours.Kind != theirs.Kind:
		return fmt.Errorf("%w: it is not a ledger's folder, but a signer's", ErrForeign)
	case ours != theirs:
		return fmt.Errorf("%w: it belongs to another member, or to a group with another charter", ErrForeign)
	}
	return nil
}

// Identify returns what a folder shows of its owner, which is nothing if it has no disk. It changes
// nothing, and works on a folder that is damaged, in use, or an earlier release's.
func Identify(dir string) (Owner, error) {
	var o Options
	defer o.fillIn()()
	owner, _, err := identify(dir, o)
	return owner, err
}

// identify also reports whether damage may be hiding what kind of owner the disk has.
func identify(dir string, o Options) (_ Owner, doubt bool, err error) {
	disk, err := latestDisk(o.FS, dir)
	if err != nil {
		return Owner{}, false, err
	}
	if used, err := hasFiles(o.FS, disk); !used {
		return Owner{}, false, err
	}
	s, err := readSuperblock(o.FS, disk)
	if errors.Is(err, ErrCorrupt) {
		return inferOwner(disk, o)
	} else if err != nil {
		return Owner{}, false, err
	}
	return ownerIn(s), false, nil
}

// proveOwner returns the owner that a folder will have if the caller uses it, or [ErrForeign].
//
// Doubt stops only a signer. Its repairs go on past lost data, which a ledger node could never fetch again.
func proveOwner(dir string, o Options) (Owner, error) {
	found, doubt, err := identify(dir, o)
	if err == nil && doubt && o.Owner.Kind == Signer {
		err = fmt.Errorf("%w, as far as can be told: it is damaged, and may be a ledger node's folder. If it is this signer's, move it away and start empty", ErrForeign)
	}
	return found.or(o.Owner), cmp.Or(err, o.Owner.mayUse(found))
}
