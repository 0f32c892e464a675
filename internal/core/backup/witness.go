package backup

import (
	"context"
	"slices"

	"quorate/internal/base/objects"
	"quorate/internal/base/store"
)

// Last is what a backup's last whole entry says of how far its signer had got. A run replaces a backup only if
// [Source.Admit] finds that the disk has got as far.
type Last struct {
	Facts store.Changes
	Round uint64 // the last in which the signer may have signed a block
}

func lastOf(e *entry) *Last {
	if e == nil {
		return nil
	}
	return &Last{e.facts, e.round}
}

// Last reads the backup and changes nothing. It returns nil if the store has no whole entry of this signer's.
func (p Place) Last(ctx context.Context) (*Last, error) {
	numbers, err := p.entryNumbers(ctx)
	if err != nil {
		return nil, err
	}
	head, err := p.readHead(ctx)
	if err != nil {
		return nil, err
	}
	last, _, err := p.witness(ctx, head, numbers)
	return lastOf(last), err
}

// EraIn returns the value of [store.Era] in a store's head, or nil if it has none that can be read. No signature is
// checked, since that takes a [Place]. The era's chain proves itself, and says who has signed.
func EraIn(ctx context.Context, s objects.Store) ([]byte, error) {
	data, err := Place{Store: s}.get(ctx, headName)
	var head *claimed
	if err == nil {
		head, err = decodeEntry(headName, data)
	}
	if Lacks(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return head.facts[store.Era], nil
}

// Found returns the last entry of a backup that the stream has read and not yet taken over, or nil.
func (s *Stream) Found() *Last {
	if s.run == nil || s.run.open {
		return nil
	}
	return s.run.found
}

// readHead returns nil if the store has no head that is of use.
func (p Place) readHead(ctx context.Context) (*entry, error) {
	head, err := p.readEntry(ctx, headName)
	if unusable(err) || err == nil && !head.whole() {
		return nil, nil
	}
	return head, err
}

// witness returns the last whole entry that can be read, or nil, and whether a restore would take that one. A backup
// that damage has spoilt for a restore still shows how far its signer had got.
func (p Place) witness(ctx context.Context, head *entry, numbers []uint64) (last *entry, sound bool, err error) {
	if head != nil {
		if last, err = p.newestFrom(ctx, head, numbers); !unusable(err) {
			return last, err == nil, err
		}
	}
	for _, number := range slices.Backward(numbers) {
		if head != nil && number <= head.number {
			break
		}
		if e, err := p.readEntry(ctx, entryName(number)); !unusable(err) && (err != nil || e.whole()) {
			return e, false, err
		}
	}
	return head, false, nil
}
