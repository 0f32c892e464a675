package replica

import (
	"bytes"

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

// repeatProof brings keyEpoch up to the disk's state, as after a copy.
func repeatProof(disk store.KV) error {
	proof, err := storedProof(disk)
	if proof == nil {
		return err
	}
	value := withoutCertificate(*proof)
	if repeated, err := disk.Get(keyEpoch); err != nil || bytes.Equal(repeated, value) {
		return err
	}
	var batch store.Batch
	batch.Set(keyEpoch, value)
	if err := disk.Write(&batch); err != nil {
		return err
	}
	return disk.Sync()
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
// It adds the certificate of known, if that is a proof of the same state.
func restoreProof(disk store.KV, known *catchup.StateProof) (*catchup.StateProof, error) {
	proof, err := repeatedProof(disk)
	if proof == nil {
		return nil, err
	}
	if known != nil && known.State == proof.State {
		proof = known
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
func (c *certifier) hear(x *executor, peer int, s PeerStatus) {
	if suspended := s.Frontier.Next == 0 && s.Offers > 0; !suspended {
		return
	}
	if _, _, lacks := x.storage.uncertified(s.Offers - 1); lacks {
		x.sendBulk(peer, catchup.Query{ID: c.id, Subject: catchup.Offer})
	}
}

func (c *certifier) receive(peer int, reply catchup.Reply) {
	if reply.ID == c.id {
		c.replies[peer] = reply.Body
	}
}

// store writes any checkpoint for which a certificate has come, with the signer's own mark.
func (c *certifier) store(x *executor, mark uint64) {
	for _, body := range c.replies {
		if body == nil || x.err != nil {
			continue
		}
		proof, err := catchup.DecodeStateProof(body)
		own, n, lacks := x.storage.uncertified(proof.Epoch)
		if err == nil && lacks && x.verifier.CheckCertificate(receipt.Outcomes, own.Head(x.group.ID), &proof.Certificate) == nil {
			own.Certificate = proof.Certificate
			x.storage.write(n, own, mark)
		}
	}
	clear(c.replies)
}
