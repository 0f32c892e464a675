package backup

import (
	"context"
	"errors"
	"fmt"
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
	found, err := p.readEnd(ctx)
	return lastOf(found.last), err
}

// logEnd is how a store's log ends.
type logEnd struct {
	numbers []uint64 // of all its entries
	head    *entry   // nil if it has none that is of use
	last    *entry   // see [Place.witness], as for sound
	sound   bool
}

func (p Place) readEnd(ctx context.Context) (end logEnd, _ error) {
	names, err := p.Store.List(ctx, logKind)
	if err != nil {
		return end, err
	}
	end.numbers = numbersOf(names)
	read := func(name string) (*entry, error) { return p.readListed(ctx, name, names) }
	switch head, err := read(headName); {
	case err == nil && head.whole():
		end.head = head
	case err != nil && !unusable(err):
		return end, err
	}
	end.last, end.sound, err = p.witness(read, end.head, end.numbers)
	return end, err
}

// readListed is [Place.readEntry], but believes no loss and no damage that the store's listing contradicts. Something
// else has answered then, and the entry may be the one which shows that the disk has gone back.
func (p Place) readListed(ctx context.Context, name string, listed []string) (*entry, error) {
	withheld := fmt.Errorf("the store lists %s, and doesn't give it; check any proxy before the store, or else delete that object", name)
	data, err := p.get(ctx, name)
	if errors.Is(err, ErrCut) && slices.Contains(listed, name) {
		return nil, withheld
	} else if err != nil {
		return nil, err
	}
	e, unsound := p.unseal(name, data)
	if sizer, ok := p.Store.(objects.Sizer); ok && unsound != nil {
		if size, err := sizer.Size(ctx, name); err != nil || size != int64(len(data)) {
			return nil, errors.Join(withheld, err)
		}
	}
	return e, unsound
}

// EraIn returns the value of [store.Era] in a store's head, or failing that in its last whole entry. It returns nil if the store
// has never had one. No signature is checked, since that takes a [Place]. The era's chain proves itself, and says who has signed.
func EraIn(ctx context.Context, s objects.Store) (_ []byte, unreadable error) {
	names, err := s.List(ctx, logKind)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Backward(names) { // the head sorts last
		data, err := Place{Store: s}.get(ctx, name)
		var e *claimed
		if err == nil {
			e, err = decodeEntry(name, data)
		}
		switch {
		case Lacks(err):
			unreadable = err
		case err != nil:
			return nil, err
		case e.whole():
			return e.facts[store.Era], nil
		}
	}
	return nil, unreadable
}

// Found returns the last entry of a backup that the stream has read and not yet taken over, or nil.
func (s *Stream) Found() *Last {
	if s.run == nil || s.run.open || s.run.unknown {
		return nil
	}
	return s.run.found
}

// witness returns the last whole entry that can be read, or nil, and whether a restore would take that one. A backup
// that damage has spoilt for a restore still shows how far its signer had got.
func (p Place) witness(read entryReader, head *entry, numbers []uint64) (last *entry, sound bool, err error) {
	if head != nil {
		if last, err = p.newestFrom(read, head, numbers); !unusable(err) {
			return last, err == nil, err
		}
	}
	for _, number := range slices.Backward(numbers) {
		if head != nil && number <= head.number {
			break
		}
		if e, err := read(entryName(number)); !unusable(err) && (err != nil || e.whole()) {
			return e, false, err
		}
	}
	return head, false, nil
}
