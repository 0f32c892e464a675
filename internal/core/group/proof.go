package group

import (
	"bytes"
	"encoding/binary"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/receipt"
)

// keyEpoch repeats the proof of the last checkpoint that the signer stored, less its certificate. That is small
// enough to lie in the index, where no bad page can hide it. Only the epoch, with which it begins, is always there.
//
// A certificate is for the peers. The signer needs none to go on from a state that it stored itself, and gets a
// new one from the attestations in its logs, or from the next that it hears.
var keyEpoch = []byte("\x00replica/epoch")

// withoutCertificate returns the value of keyEpoch for a checkpoint.
func withoutCertificate(p catchup.StateProof) []byte {
	p.Certificate = receipt.Certificate{}
	return p.Append(nil)
}

// prefixSpare, followed by a number, holds a second copy of the whole proof in pieces. They too lie in the
// index. It is for when the only whole state loses its certificate, and too few peers are left to attest it again.
const (
	prefixSpare, endSpare = "\x00replica/spare/", "\x00replica/spare0"
	sparePiece            = store.MaxInline
)

// repeat adds the changes that make keyEpoch and the second copy those of a checkpoint.
func repeat(b *store.Batch, p catchup.StateProof) {
	b.Set(keyEpoch, withoutCertificate(p))
	whole := codec.AppendBytes(nil, p.Append(nil)) // its length leaves out the last pieces of a longer one
	for n, piece := range slices.Collect(slices.Chunk(whole, sparePiece)) {
		b.Set(binary.BigEndian.AppendUint16([]byte(prefixSpare), uint16(n)), piece)
	}
}

// spareProof returns the second copy, or nil unless it has a certificate that holds.
func (p *Parser) spareProof(disk store.Reader) (*catchup.StateProof, error) {
	var whole []byte
	err := disk.Scan([]byte(prefixSpare), []byte(endSpare), func(_, piece []byte) bool {
		whole = append(whole, piece...)
		return true
	})
	proof, malformed := catchup.DecodeStateProof(codec.NewReader(whole).Bytes(len(whole)))
	if err != nil || malformed != nil || !p.certifies(proof) {
		return nil, err
	}
	return proof, nil
}

func (p *Parser) certifies(proof *catchup.StateProof) bool {
	return p.Verifier.CheckCertificate(receipt.Outcomes, proof.Head(p.Group.ID), &proof.Certificate) == nil
}

// storedProof returns the proof that is stored with the disk's state, or nil if there is none that can be read.
func storedProof(disk store.Reader) (*catchup.StateProof, error) {
	_, stored, err := checkpoint.ReadStatus(disk)
	if signOfDamage(err) {
		return nil, nil
	}
	if proof, malformed := catchup.DecodeStateProof(stored); malformed == nil {
		return proof, err
	}
	return nil, err
}

// repeatProof brings keyEpoch up to the disk's state, as after a copy, and puts it in the index's tables.
//
// If it is the first, a lost volume would otherwise leave no proof at all. A key that is
// already right needs the flush too: the run that wrote it may have been killed before its own.
func repeatProof(disk store.KV) error {
	if err := updateRepetition(disk); err != nil {
		return err
	}
	return disk.Flush()
}

func updateRepetition(disk store.KV) error {
	proof, err := storedProof(disk)
	if proof == nil {
		return err
	}
	repeated, err := disk.Get(keyEpoch)
	if err != nil || bytes.Equal(repeated, withoutCertificate(*proof)) {
		return err
	}
	var batch store.Batch
	repeat(&batch, *proof)
	return disk.Write(&batch)
}

// repeatedProof returns the proof in keyEpoch, or nil if that has none.
func repeatedProof(disk store.Reader) (*catchup.StateProof, error) {
	repeated, err := disk.Get(keyEpoch)
	proof, malformed := catchup.DecodeStateProof(repeated)
	if err != nil || malformed != nil {
		return nil, err
	}
	return proof, nil
}

// restoreProof replaces a lost proof by its repetition, and returns that, or nil if it is not of the disk's state.
// It adds the certificate of known, or else of the second copy, if that is a proof of the same state.
func restoreProof(disk store.KV, p *Parser, known *catchup.StateProof) (*catchup.StateProof, error) {
	proof, err := repeatedProof(disk)
	if proof == nil {
		return nil, err
	}
	spare, err := p.spareProof(disk)
	if err != nil {
		return nil, err
	}
	for _, other := range []*catchup.StateProof{known, spare} {
		if other != nil && other.State == proof.State && len(proof.Statements) == 0 {
			proof = other
		}
	}
	if restored, err := checkpoint.RestoreStatus(disk, proof.State, proof.Append(nil)); !restored {
		return nil, err
	}
	return proof, nil
}

// certifier fetches the certificate of a suspended peer's checkpoint, if this signer has derived the same and has
// none. The peer attests nothing, and may be waiting for that very state to reach this signer's disk.
type certifier struct {
	id      uint64   // of all its queries
	replies [][]byte // by peer
}

// hear takes a peer's status.
func (c *certifier) hear(st *storage, peer int, s PeerStatus) {
	if suspended := s.Frontier.Next == 0 && s.Offers > 0; !suspended {
		return
	}
	if _, _, lacks := st.uncertified(s.Offers - 1); lacks {
		st.sendBulk(peer, catchup.Query{ID: c.id, Subject: catchup.Offer})
	}
}

func (c *certifier) receive(peer int, reply catchup.Reply) {
	if reply.ID == c.id {
		c.replies[peer] = reply.Body
	}
}

// store writes any checkpoint for which a certificate has come, with the signer's own mark.
func (c *certifier) store(p *Parser, st *storage, mark uint64) {
	for _, body := range c.replies {
		if body == nil || st.err != nil {
			continue
		}
		proof, err := catchup.DecodeStateProof(body)
		own, n, lacks := st.uncertified(proof.Epoch)
		if err == nil && lacks && p.Verifier.CheckCertificate(receipt.Outcomes, own.Head(p.Group.ID), &proof.Certificate) == nil {
			own.Certificate = proof.Certificate
			st.write(n, own, mark)
		}
	}
	clear(c.replies)
}
