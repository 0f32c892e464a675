package catchup

import (
	"crypto/sha256"
	"encoding/binary"

	"quorate/internal/base/codec"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// Step is all that one link of the chain of outcomes covers.
type Step struct {
	Order receipt.Hash       // of the epoch's blocks: see [OrderHash]
	Vote  receipt.Hash       // the plan's own chain after it
	Facts receipt.Hash       // the root of the requests that it recorded
	State checkpoint.Summary // after it, if it is a checkpoint
}

// OrderHash stands for all that a replay needs of an epoch.
func OrderHash(e order.Epoch) receipt.Hash {
	text := appendHeader(make([]byte, 0, 16+40*len(e.Blocks)), e)
	for _, b := range e.Blocks {
		text = append(appendPlace(text, e, b), b.PayloadHash[:]...)
	}
	return sha256.Sum256(text)
}

// Context returns the link's context in the group with the given id.
func (s *Step) Context(group [32]byte) receipt.Hash {
	return sha256.Sum256(s.append(append(make([]byte, 0, 192), group[:]...)))
}

func (s *Step) digest(group [32]byte) receipt.Hash { return receipt.Node(s.Facts, s.Context(group)) }

func (s *Step) append(dst []byte) []byte {
	dst = append(append(append(dst, s.Order[:]...), s.Vote[:]...), s.Facts[:]...)
	return binary.AppendUvarint(append(dst, s.State.Digest[:]...), s.State.ManifestSize)
}

func readStep(r *codec.Reader) Step {
	return Step{
		Order: receipt.ReadHash(r), Vote: receipt.ReadHash(r), Facts: receipt.ReadHash(r),
		State: checkpoint.Summary{Digest: receipt.ReadHash(r), ManifestSize: r.Uvarint()},
	}
}

// StateProof shows what the state was after one epoch. A signer stores it with that state.
type StateProof struct {
	Epoch    uint64
	Previous receipt.Hash // the chain's hash before the epoch
	Step
	receipt.Certificate
}

// Head returns the chain's head after the epoch.
func (p *StateProof) Head(group [32]byte) receipt.Head {
	return receipt.Head{Height: p.Epoch, Hash: receipt.Link(p.Previous, p.Epoch, p.digest(group))}
}

// Append appends the encoding of p.
func (p *StateProof) Append(dst []byte) []byte {
	return p.Certificate.Append(p.append(append(binary.AppendUvarint(dst, p.Epoch), p.Previous[:]...)))
}

// DecodeStateProof undoes [StateProof.Append]. It checks no signature.
func DecodeStateProof(data []byte) (*StateProof, error) {
	r := codec.NewReader(data)
	p := &StateProof{order.ReadRound(r), receipt.ReadHash(r), readStep(r), receipt.ReadCertificate(r)}
	return p, r.Close()
}
