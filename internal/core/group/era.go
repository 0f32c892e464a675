package group

import (
	"crypto/sha256"
	"encoding/binary"

	"quorate/internal/base/codec"
	"quorate/internal/base/invariant"
	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// eraFormat is the first byte of an encoded era. Its chain follows its certificate, and the founders' eras have none.
const eraFormat = 1

// An Era is one order of a group's blocks. The first begins at the founding, and is the zero Era. A later one
// begins from a state that a quorum has signed, with empty logs. Epochs count on.
//
// Its id is hashed into every block and every link of the chain of outcomes. So no block, attestation, history
// or checkpoint of one era passes in another.
type Era struct {
	Number   uint64
	Previous [32]byte           // the id of the era before
	Base     uint64             // the last epoch of that era which counts
	State    checkpoint.Summary // with which this one begins
	// Certificate has the statements of a quorum of the previous era. An honest member signs one successor.
	Certificate receipt.Certificate
	// Chain leads from the founders to the era's committee: see seats.go. It is nil while they hold the seats.
	Chain []byte
}

func (e *Era) appendUnsigned(dst []byte) []byte {
	dst = append(binary.AppendUvarint(append(dst, eraFormat), e.Number), e.Previous[:]...)
	dst = append(binary.AppendUvarint(dst, e.Base), e.State.Digest[:]...)
	return binary.AppendUvarint(dst, e.State.ManifestSize)
}

func (e *Era) append(dst []byte) []byte {
	return append(e.Certificate.Append(e.appendUnsigned(dst)), e.Chain...)
}

func readEra(r *codec.Reader) Era {
	if format := r.Byte(); format != eraFormat {
		r.Fail("an era in format %d, which this program doesn't know", format)
	}
	e := Era{Number: r.Uvarint(), Previous: receipt.ReadHash(r), Base: order.ReadRound(r)}
	e.State = checkpoint.Summary{Digest: receipt.ReadHash(r), ManifestSize: r.Uvarint()}
	e.Certificate = receipt.ReadCertificate(r)
	if r.Len() > 0 {
		e.Chain = r.Take(r.Len())
	}
	return e
}

// DecodeEra reads the value of a disk's [store.Era]. A disk without one is in the first era.
func DecodeEra(fact []byte) (Era, error) {
	if fact == nil {
		return Era{}, nil
	}
	r := codec.NewReader(fact)
	e := readEra(r)
	return e, r.Close()
}

// In returns the parser for another era of the same group, for which [Era.Committee] has passed.
func (p *Parser) In(e Era) *Parser {
	c, err := e.Committee(p.Committee)
	invariant.Assert(err == nil, "an era's chain is checked before the era is used")
	in := p.under(c)
	in.Era = e
	g := in.Group
	g.ID, g.Charter, g.Base = p.idOf(&e), [32]byte{}, e.Base
	if e.Number > 0 {
		g.Charter = p.Verifier.Charter
	}
	return in
}

// idOf returns the id of an era of the parser's group.
func (p *Parser) idOf(e *Era) [32]byte {
	if e.Number == 0 {
		return p.Verifier.Charter
	}
	return sha256.Sum256(e.appendUnsigned(append(codec.AppendBytes(nil, "quorate era"), p.Verifier.Charter[:]...)))
}

// eraName is what statuses call the era: its id, or zero for the first.
func (p *Parser) eraName() (name [32]byte) {
	if p.Era.Number > 0 {
		name = p.Group.ID
	}
	return name
}

// isEra reports whether a value of [store.Era] names the parser's.
func (p *Parser) isEra(fact []byte) bool {
	e, err := DecodeEra(fact)
	return err == nil && e.Number == p.Era.Number
}

// firstProof returns the proof of the state with which a later era begins.
func (e *Era) firstProof() *catchup.StateProof {
	return &catchup.StateProof{Epoch: e.Base, Step: catchup.Step{State: e.State}, Certificate: e.Certificate}
}

// firstHead returns what members sign to begin an era. It is also where the era's chain of outcomes starts.
func (p *Parser) firstHead(e *Era) receipt.Head { return e.firstProof().Head(p.idOf(e)) }

// firstState returns the disk's state as it would begin an era after epoch base. It writes nothing.
func firstState(disk store.KV, base uint64) (*checkpoint.Store, error) {
	pages, err := checkpoint.Open(disk)
	if err != nil {
		return nil, err
	}
	var batch store.Batch
	batch.Set(keyProgress, order.Progress{Next: base + 1}.Append(nil))
	batch.Delete(keyEnded)
	if err := pages.Write(&batch); err != nil {
		return nil, err
	}
	pages.Seal()
	return pages, nil
}

// Begin moves a closed member's disk into a certified era. The caller empties the logs, and makes both changes
// at once or neither: see [store.Convert]. mark is the member's last [Machine.Mark].
//
// A disk that lacks the era's first state keeps its pages, so that a copy fetches only those that differ. Either
// way the member stays as intact as it was, since this disk has signed nothing in the new era.
func Begin(disk store.Disk, e Era, mark uint64) error {
	integrity, pending := readIntegrity(disk.Facts.Get(factIntegrity))
	if pending != nil { // the gaps were in the logs of the old era
		integrity = pending.integrity
	}
	if err := beginState(disk.State, &e); err != nil {
		return err
	}
	if err := disk.State.Sync(); err != nil {
		return err
	}
	stored, _ := binary.Uvarint(disk.Facts.Get(factMark))
	changes := store.Changes{
		store.Era: e.append(nil), factGaps: nil, factMark: binary.AppendUvarint(nil, max(mark, stored)),
		factFloor: binary.AppendUvarint(nil, e.Base), factProofs: codec.AppendBytes(nil, e.firstProof().Append(nil)),
	}
	if TookPart(disk) {
		changes[factIntegrity] = []byte{byte(integrity)}
	}
	if c := readCopying(disk.Facts.Get(store.Copied)).claim; c != nil { // rounds above the base are used again
		changes[store.Copied] = claim{lapse: c.lapse, round: e.Base}.encode()
	}
	return disk.Facts.Put(changes)
}

// beginState writes the era's first state if the disk has that, and otherwise disowns the one that it has.
func beginState(disk store.KV, e *Era) error {
	batch := new(store.Batch)
	status, _, err := checkpoint.ReadStatus(disk)
	if err == nil && status == checkpoint.Whole {
		var pages *checkpoint.Store
		if pages, err = firstState(disk, e.Base); err == nil && pages.Summary() == e.State {
			return pages.Commit(1, e.firstProof().Append(nil), batch)
		}
	}
	switch {
	case err == nil && status == checkpoint.Unindexed:
		batch.Delete(keyProgress) // or the next start would take the pages for an interrupted founding
	case err == nil || store.IsBadValue(err):
		checkpoint.Disown(batch)
	default:
		return err
	}
	return disk.Write(batch)
}
