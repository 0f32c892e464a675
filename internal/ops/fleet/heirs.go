package fleet

import (
	"fmt"
	"slices"
)

// findHeirs fails unless the list leaves one way for each group's funds. No charter shows which of two successors got them.
func (k *Packing) findHeirs() error {
	for _, b := range k.bins {
		before := b.predecessor.Address
		if before == "" || b.abandoned {
			continue
		}
		name := before
		if old := k.predecessorOf(b); old != nil {
			if name = old.Name; old.abandoned {
				return fmt.Errorf("group %s is marked as abandoned, but %s succeeds it; mark both or neither", name, b.Name)
			}
		}
		if rival := k.heirs[before]; rival != nil {
			return fmt.Errorf("groups %s and %s both succeed %s; put yes in the column abandoned for the one that doesn't get its funds", rival.Name, b.Name, name)
		}
		k.heirs[before] = b
	}
	return nil
}

// predecessorOf returns nil if none is listed. A group that was founded anew shares its address with an abandoned one.
func (k *Packing) predecessorOf(b *bin) *bin {
	for _, abandoned := range []bool{false, true} {
		if i := slices.IndexFunc(k.bins, func(old *bin) bool { return old.address == b.predecessor.Address && old.abandoned == abandoned }); i >= 0 {
			return k.bins[i]
		}
	}
	return nil
}

// holderOf follows one of b's treasuries back out of abandoned groups, and on to the last group that has inherited it.
func (k *Packing) holderOf(b *bin, number uint32) *bin {
	for range k.bins { // charters can name each other in a circle
		next := k.heirs[b.address]
		heir := next
		if b.abandoned {
			next, heir = k.predecessorOf(b), b
		}
		if next == nil || number >= heir.predecessor.Treasuries {
			break
		}
		b = next
	}
	return b
}
