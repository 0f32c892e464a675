package rules

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// closure is what the operators have decided about a treasury's end. It never opens again, but Retire can name another address.
type closure struct {
	names     []byte   // the requesters and their keys when the group closed; nil while it is open
	successor string   // the address that the funds go to, once that is approved
	script    []byte   // the same
	former    []string `state:"shared"` // the earlier addresses, which an audit must know
}

// Closed reports whether the group has stopped admitting requests for good.
func (b *Book) Closed() bool { return b.closure.names != nil }

// Successor returns the address that a closed group's funds go to, and its script, or else nothing.
func (b *Book) Successor() (address string, script []byte) {
	return b.closure.successor, b.closure.script
}

// FormerSuccessors returns the addresses that the funds went to before the present one. The list never changes.
func (b *Book) FormerSuccessors() []string { return b.closure.former }

// Names returns what [Book.Inherit] needs of a closed group: every requester that it had, with their
// keys and their pasts. It is fixed at the close, since no later key can have a request.
func (b *Book) Names() []byte { return b.closure.names }

// closureApplies is [Book.applies] for Close, Sweep and Retire.
func (b *Book) closureApplies(change charter.Change) bool {
	if change.Action == charter.Close {
		return !b.Closed()
	}
	if change.Action == charter.Sweep {
		return b.Closed() && b.closure.successor == ""
	}
	return true // the same address too: that frees money which was swept too often
}

// Follow carries out a Close, Retire, Pause or Resume that the whole group or its predecessor has decided. That is no
// vote of this book's, so its version and its approvals stay.
func (b *Book) Follow(change charter.Change) {
	if change.Action == charter.Pause || change.Action == charter.Resume {
		b.paused, b.dirty = change.Action == charter.Pause, true
	} else {
		b.advanceClosure(change)
	}
}

// advanceClosure carries out Close or Sweep, or Retire, which is both.
func (b *Book) advanceClosure(change charter.Change) {
	if !b.Closed() {
		b.closure.names = b.AppendNames(nil)
	}
	if last := b.closure.successor; last != "" && last != change.Successor && !slices.Contains(b.closure.former, last) {
		b.closure.former = append(slices.Clip(b.closure.former), last)
	}
	if change.Action != charter.Close {
		b.setSuccessor(change.Successor)
	}
	page := codec.AppendBytes(codec.AppendBytes(nil, b.closure.names), b.closure.successor)
	for _, address := range b.closure.former {
		page = codec.AppendBytes(page, address)
	}
	b.store.Set(b.closureKey(), page)
}

func (b *Book) setSuccessor(address string) {
	script, err := bitcoin.ParseAddress(b.charter.Network, address)
	if err != nil {
		paged.Corrupt("the successor's address was checked, yet is %q: %v", address, err)
	}
	b.closure.successor, b.closure.script = address, script
}

func (b *Book) loadClosure() {
	page := b.store.Find(b.closureKey())
	if page == nil {
		return
	}
	paged.Decode(b.closureKey(), page, func(r *codec.Reader) {
		b.closure.names = bytes.Clone(r.Bytes(r.Len()))
		if address := r.Bytes(r.Len()); len(address) > 0 {
			b.setSuccessor(string(address))
		}
		for r.Len() > 0 && r.Err() == nil {
			b.closure.former = append(b.closure.former, string(r.Bytes(r.Len())))
		}
	})
}

func (b *Book) closureKey() paged.Key { return b.key(math.MaxUint16) }

// Requesters returns every name that a policy has listed.
func (b *Book) Requesters() []string { return append([]string(nil), b.names...) }

// AddName makes a requester known with no key, for a handover that is salvaged from an old state.
func (b *Book) AddName(name string) { b.addName(name) }

// AppendNames appends the group's ancestors, and all that says whose an id is.
func (b *Book) AppendNames(dst []byte) []byte {
	dst = codec.AppendInt(append(dst, b.store.Find(b.ancestorsKey())...), len(b.names))
	for _, name := range b.names {
		dst = codec.AppendBytes(dst, name)
	}
	dst = b.keys.append(dst, len(b.names))
	if b.treasury != 0 { // only the charter's treasury can be older than plan 5
		return codec.AppendInt(dst, 0)
	}
	dst = codec.AppendInt(dst, b.oldNames)
	for _, request := range b.store.Part(b.claimKey(0)) {
		dst = appendNames(binary.AppendUvarint(dst, request), b.claimants(request))
	}
	return dst
}

// CutLastOld takes the number of the last request of rules 1 out of what [Book.AppendNames] wrote.
func CutLastOld(names []byte) (rest []byte, last uint64) {
	r := codec.NewReader(names)
	skipSalvaged(r)
	readAncestors(r)
	for range r.Count(math.MaxInt, 1) {
		r.Bytes(charter.MaxName)
	}
	before := names[:len(names)-r.Len()]
	last = r.Uvarint()
	return slices.Concat(before, r.Peek()), last
}

// Inherit gives a new book its predecessor's [Book.Names], so that each id belongs to the same name and
// each key stays bound to it.
func (b *Book) Inherit(names []byte) error {
	r := codec.NewReader(names)
	skipSalvaged(r)
	if err := b.inheritAncestors(readAncestors(r)); err != nil {
		return err
	}
	b.names, b.qualified, b.numbers = nil, nil, nil
	for range r.Count(math.MaxInt, 1) {
		b.addName(string(r.Bytes(charter.MaxName)))
	}
	b.keys.read(r, len(b.names))
	b.oldNames = r.Int(len(b.names))
	for r.Len() > 0 {
		b.store.Set(b.claimKey(r.Uvarint()), appendNames(nil, readNames(r, len(b.names))))
	}
	if err := r.Close(); err != nil {
		return fmt.Errorf("the predecessor's requesters: %w", err)
	}
	if b.keys.renames(b.policy, b.names) {
		return errors.New("the policy lists a key under another name than the predecessor gave it, " +
			"so its old requests would be paid again; keep the name, or use a new key")
	}
	if b.treasury == 0 {
		b.TraceAncestors()
	}
	b.setPolicy(b.policy)
	return nil
}

// skipSalvaged reads past two counts with which release 0.4.0 began the names of some salvaged handovers.
func skipSalvaged(r *codec.Reader) {
	const mark = "\xfe\xff\xff\xff\x0f"
	if bytes.HasPrefix(r.Peek(), []byte(mark)) {
		r.Take(len(mark))
		r.Uvarint()
		r.Uvarint()
	}
}
