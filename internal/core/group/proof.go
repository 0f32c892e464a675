package group

import (
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/receipt"
)

// maxProofBytes bounds factProofs. That is room for a dozen ordinary proofs.
const maxProofBytes = 16 << 10

// withProof returns the value of factProofs once a checkpoint is stored. It keeps the earlier proofs down to the
// floor, since a crash can leave the state of any of them.
//
// A state that has lost its own proof would otherwise be worthless, even if it is the group's only whole one.
func withProof(facts store.Facts, latest catchup.StateProof) []byte {
	if len(latest.Append(nil)) > maxProofBytes { // only peers need the certificate, and attestations bring another
		latest.Certificate = receipt.Certificate{}
	}
	value := codec.AppendBytes(nil, latest.Append(nil))
	for _, p := range repeatedProofs(facts) {
		if encoded := p.Append(nil); NeededHistory(facts) <= p.Epoch && p.Epoch < latest.Epoch && len(value)+len(encoded) < maxProofBytes {
			value = codec.AppendBytes(value, encoded)
		}
	}
	return value
}

func repeatedProofs(facts store.Facts) (proofs []*catchup.StateProof) {
	for r := codec.NewReader(facts.Get(factProofs)); r.Len() > 0; {
		if proof, err := catchup.DecodeStateProof(r.Bytes(r.Len())); err == nil {
			proofs = append(proofs, proof)
		}
	}
	return proofs
}

// repeatedProof returns the superblock's proof of a state, or nil. It has a certificate only if that holds.
func (e *env) repeatedProof(state store.Reader) (*catchup.StateProof, error) {
	listed, err := checkpoint.ListedSummary(state)
	for _, proof := range repeatedProofs(e.disk.Facts) {
		if err == nil && proof.State == listed {
			if !e.parser.certifies(proof) {
				proof.Certificate = receipt.Certificate{}
			}
			return proof, nil
		}
	}
	return nil, err
}

// spareProof is like repeatedProof for a peer, to which one with no certificate is of no use.
func (e *env) spareProof(state store.Reader) (*catchup.StateProof, error) {
	proof, err := e.repeatedProof(state)
	if proof == nil || len(proof.Statements) == 0 {
		return nil, err
	}
	return proof, nil
}

func (p *Parser) certifies(proof *catchup.StateProof) bool {
	return p.isFirstProof(proof.Append(nil)) || p.Verifier.CheckCertificate(receipt.Outcomes, proof.Head(p.Group.ID), &proof.Certificate) == nil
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

// repeatProof brings the superblock up to the proof of the disk's state, as at a start or after a copy.
func (e *env) repeatProof(proof catchup.StateProof) error {
	if err := e.relyOn(proof.Epoch); err != nil {
		return err
	}
	return e.disk.Facts.Put(store.Changes{factProofs: withProof(e.disk.Facts, proof)})
}

// restoreProof replaces a lost proof by its repetition, and returns that, or nil if there is none of the disk's state.
// It prefers known, if that is a proof of the same state.
func (e *env) restoreProof(known *catchup.StateProof) (*catchup.StateProof, error) {
	proof, err := e.repeatedProof(e.disk.State)
	if proof == nil {
		return nil, err
	}
	if known != nil && known.State == proof.State && len(known.Statements) > 0 {
		proof = known
	}
	if restored, err := checkpoint.RestoreStatus(e.disk.State, proof.State, proof.Append(nil)); !restored {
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
	if st.writing != nil {
		return
	}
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
