package fleet

import (
	"fmt"
	"slices"
)

// funding is what the list says of a successor. No charter shows whether it got its predecessor's funds, or was given up.
type funding uint8

const (
	unstated funding = iota
	unfunded
	funded
)

// findHeirs finds the way that each group's funds have gone: to a funded successor, and through the groups before that.
func (k *Packing) findHeirs() error {
	for _, last := range k.bins {
		if last.funding != funded {
			continue
		}
		for b := last; b != nil && b.isSuccessor() && k.heirs[b.predecessor.Address] != b; b = k.predecessorOf(b) {
			if rival := k.heirs[b.predecessor.Address]; rival != nil {
				return fmt.Errorf("the column funded has the funds of %s going to both %s and %s; only one can have got them", b.predecessor.Address, rival.Name, b.Name)
			}
			k.heirs[b.predecessor.Address] = b
		}
	}
	return nil
}

func (b *bin) isSuccessor() bool { return b.predecessor.Address != "" }

// lacksFunds reports whether b is a successor that no name may lead to.
func (k *Packing) lacksFunds(b *bin) bool {
	return b.isSuccessor() && k.heirs[b.predecessor.Address] != b
}

// isSucceeded reports whether any successor of b is listed. It has then closed, and can create no treasury.
func (k *Packing) isSucceeded(b *bin) bool {
	return slices.ContainsFunc(k.bins, func(next *bin) bool { return next.isSuccessor() && next.predecessor.Address == b.address })
}

// predecessorOf returns nil if none is listed.
func (k *Packing) predecessorOf(b *bin) *bin {
	if i := slices.IndexFunc(k.bins, func(old *bin) bool { return old.address == b.predecessor.Address }); i >= 0 {
		return k.bins[i]
	}
	return nil
}

// holderOf follows one of b's treasuries back out of groups that lack the funds, and on to the last that has inherited it.
func (k *Packing) holderOf(b *bin, number uint32) *bin {
	for range k.bins { // charters can name each other in a circle
		next := k.heirs[b.address]
		heir := next
		if k.lacksFunds(b) {
			next, heir = k.predecessorOf(b), b
		}
		if next == nil || number >= heir.predecessor.Treasuries {
			break
		}
		b = next
	}
	return b
}
