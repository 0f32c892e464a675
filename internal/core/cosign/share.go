package cosign

import (
	"encoding/binary"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// maxShareSignatures bounds the signatures in one message.
const maxShareSignatures = 4096

// sharedSignatures is how many signatures share an allocation. One that is kept keeps them all.
const sharedSignatures = 16

// Signatures are one signer's on one template: one for each input.
type Signatures = []bitcoin.Signature

// Share is what a signer sends a collector.
type Share struct {
	Number     uint64
	Signatures Signatures
}

// AppendShares appends the encoding of shares.
func AppendShares(dst []byte, shares []Share) []byte {
	dst = codec.AppendInt(dst, len(shares))
	var previous uint64
	for _, s := range shares {
		dst = codec.AppendInt(binary.AppendUvarint(dst, s.Number-previous), len(s.Signatures))
		for i := range s.Signatures {
			dst = append(dst, s.Signatures[i][:]...)
		}
		previous = s.Number
	}
	return dst
}

// ReadShares reads what [AppendShares] wrote.
func ReadShares(r *codec.Reader) []Share {
	const size = len(bitcoin.Signature{})
	shares := make([]Share, r.Count(maxShareSignatures, size))
	var room Signatures
	var number uint64
	left := maxShareSignatures
	for i := range shares {
		number += r.Uvarint()
		n := r.Count(left, size)
		if left -= n; n > len(room) {
			room = make(Signatures, max(n, sharedSignatures))
		}
		shares[i], room = Share{Number: number, Signatures: room[:n:n]}, room[n:]
		for j := range n {
			r.Fill(shares[i].Signatures[j][:])
		}
	}
	return shares
}
