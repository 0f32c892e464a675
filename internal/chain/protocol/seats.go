package protocol

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
)

// Seating names who vouches for a group's ranges once its members have changed. Former members keep their wallet keys,
// and a newcomer may have none, so from then on identities count.
type Seating struct {
	ChainCode  [32]byte // of the group's charter
	Era        uint64   // with which these members took their seats
	Identities []ed25519.PublicKey
}

// Append appends the seating.
func (s *Seating) Append(dst []byte) []byte {
	dst = codec.AppendInt(binary.AppendUvarint(append(dst, s.ChainCode[:]...), s.Era), len(s.Identities))
	for _, identity := range s.Identities {
		dst = append(dst, identity...)
	}
	return dst
}

// Read reads what Append wrote.
func (s *Seating) Read(r *codec.Reader) {
	r.Fill(s.ChainCode[:])
	s.Era = r.Uvarint()
	s.Identities = make([]ed25519.PublicKey, r.Count(charter.MaxSize, ed25519.PublicKeySize))
	for i := range s.Identities {
		s.Identities[i] = bytes.Clone(r.Take(ed25519.PublicKeySize))
	}
}

// Note returns what a member signs.
func (s *Seating) Note() []byte { return s.Append([]byte(Seats)) }

// SeatedVoucher is a signature of a note by an identity, and by a wallet key too if the signer has one of the group's.
type SeatedVoucher struct {
	Voucher  // its Key is zero if there is none
	Identity [ed25519.PublicKeySize]byte
	Signed   [ed25519.SignatureSize]byte
	// Later has the signer's keys of the wallets after the charter's, since it can't know which is the node's latest. Witness is unset.
	Later []Voucher
}

// VouchSeated signs a note with an identity, and with a wallet key if that is in the witness script, and with each later key.
func VouchSeated(witness []byte, identity ed25519.PrivateKey, key bitcoin.PrivateKey, note []byte, later ...bitcoin.PrivateKey) SeatedVoucher {
	v := SeatedVoucher{Voucher: Voucher{Witness: witness}}
	if _, keys, _ := bitcoin.ParseMultisig(witness); slices.Contains(keys, key.Public()) {
		v.Voucher = Vouch(witness, key, note)
	}
	for _, key := range later {
		signed := Vouch(witness, key, note)
		v.Later = append(v.Later, Voucher{Key: signed.Key, Signature: signed.Signature})
	}
	copy(v.Identity[:], identity.Public().(ed25519.PublicKey))
	copy(v.Signed[:], ed25519.Sign(identity, identityText(bitcoin.P2WSH(witness), note)))
	return v
}

func identityText(script, note []byte) []byte {
	return slices.Concat([]byte("quorate ledger note 1\n"), script, note)
}

// Check fails unless the signatures hold. It doesn't say whether the identity is a member's.
func (v *SeatedVoucher) Check(script, note []byte) error {
	if !ed25519.Verify(v.Identity[:], identityText(script, note), v.Signed[:]) {
		return errors.New("the identity has not signed the call")
	} else if slices.ContainsFunc(v.Later, func(l Voucher) bool { return !l.signs(script, note) }) {
		return errors.New("a later wallet's key has not signed the call")
	} else if v.Key != (bitcoin.PublicKey{}) {
		return v.Voucher.Check(script, note)
	}
	_, err := v.keysOf(script)
	return err
}

// Keys returns the wallet keys that have signed.
func (v *SeatedVoucher) Keys() (keys []bitcoin.PublicKey) {
	for _, signed := range append([]Voucher{v.Voucher}, v.Later...) {
		keys = append(keys, signed.Key)
	}
	return keys
}

// Append appends the voucher, which must end the message.
func (v *SeatedVoucher) Append(dst []byte) []byte {
	dst = append(append(v.Voucher.Append(dst), v.Identity[:]...), v.Signed[:]...)
	for _, later := range v.Later {
		dst = later.Append(dst)
	}
	return dst
}

// Read reads what Append wrote.
func (v *SeatedVoucher) Read(r *codec.Reader) {
	v.Voucher.Read(r)
	r.Fill(v.Identity[:])
	r.Fill(v.Signed[:])
	for r.Len() > 0 && r.Err() == nil && len(v.Later) < bitcoin.MaxWallets {
		var later Voucher
		later.Read(r)
		v.Later = append(v.Later, later)
	}
}
