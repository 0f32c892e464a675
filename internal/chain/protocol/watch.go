package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter"
)

const (
	// ScriptSize is that of a P2WSH script.
	ScriptSize = 34
	// MaxRanges is the most ranges in one [Widening].
	MaxRanges = 1024

	maxWitnessScript = 1024
)

// Voucher is one member's signature of a note to the node.
type Voucher struct {
	Witness   []byte // the witness script of the group's address
	Key       bitcoin.PublicKey
	Signature bitcoin.Signature
}

// Vouch signs a note with one of the keys in a witness script.
func Vouch(witness []byte, key bitcoin.PrivateKey, note []byte) Voucher {
	return Voucher{witness, key.Public(), key.SignNote(slices.Concat(bitcoin.P2WSH(witness), note))}
}

// Check fails unless one of an address's keys has signed the note.
func (v *Voucher) Check(script, note []byte) error {
	keys, err := v.keysOf(script)
	if err == nil && (!slices.Contains(keys, v.Key) || !v.signs(script, note)) {
		return errors.New("none of this address's keys has signed the call")
	}
	return err
}

func (v *Voucher) signs(script, note []byte) bool {
	return v.Key.VerifyNote(slices.Concat(script, note), v.Signature)
}

func (v *Voucher) keysOf(script []byte) ([]bitcoin.PublicKey, error) {
	_, keys, ok := bitcoin.ParseMultisig(v.Witness)
	if !ok || !bytes.Equal(bitcoin.P2WSH(v.Witness), script) {
		return nil, errors.New("the witness script is not this address's")
	}
	return keys, nil
}

// Group returns a charter with only the size and the threshold of the witness script, for its counts of members.
func (v *Voucher) Group() *charter.Charter {
	threshold, keys, _ := bitcoin.ParseMultisig(v.Witness)
	return &charter.Charter{Threshold: threshold, Members: make([]charter.Member, len(keys))}
}

// Append appends the voucher.
func (v *Voucher) Append(dst []byte) []byte {
	return append(append(codec.AppendBytes(dst, v.Witness), v.Key[:]...), v.Signature[:]...)
}

// Read reads what Append wrote.
func (v *Voucher) Read(r *codec.Reader) {
	v.Witness = bytes.Clone(r.Bytes(maxWitnessScript))
	r.Fill(v.Key[:])
	r.Fill(v.Signature[:])
}

// Link names a beginning of a group's list of ranges, with all its content. The zero Link names the empty one.
type Link [32]byte

// Next returns the link of the list with one more range.
func (l Link) Next(script []byte, chainCode [32]byte, r ledger.Range) Link {
	var room [128]byte
	return sha256.Sum256(appendRange(append(append(append(room[:0], l[:]...), script...), chainCode[:]...), r))
}

// These stand in place of the treasury, in a range that begins a wallet or closes some.
const walletMark, closureMark = math.MaxUint32, math.MaxUint32 - 1

func appendRange(dst []byte, r ledger.Range) []byte {
	if r.Wallet != "" {
		return codec.AppendBytes(codec.AppendUvarint(dst, walletMark), r.Wallet)
	}
	if r.Closes > 0 {
		return codec.AppendInt(codec.AppendUvarint(dst, closureMark), r.Closes)
	}
	return AppendPlace(dst, Place{Treasury: r.Treasury, Index: r.Addresses})
}

func readRange(r *codec.Reader) ledger.Range {
	treasury := readUint32(r)
	if treasury == walletMark {
		return ledger.Range{Wallet: string(r.Bytes(maxWitnessScript))}
	}
	if treasury == closureMark {
		return ledger.Range{Closes: r.Int(bitcoin.MaxWallets - 1)}
	}
	return ledger.Range{Treasury: treasury, Addresses: readUint32(r)}
}

// Widening asks the node to watch the ranges that follow a link.
type Widening struct {
	ChainCode [32]byte // from which the addresses are derived
	After     Link
	Ranges    []ledger.Range
}

// Append appends the widening.
func (w *Widening) Append(dst []byte) []byte {
	dst = codec.AppendInt(append(append(dst, w.ChainCode[:]...), w.After[:]...), len(w.Ranges))
	for _, r := range w.Ranges {
		dst = appendRange(dst, r)
	}
	return dst
}

// Read reads what Append wrote.
func (w *Widening) Read(r *codec.Reader) {
	r.Fill(w.ChainCode[:])
	r.Fill(w.After[:])
	w.Ranges = make([]ledger.Range, r.Count(MaxRanges, 2))
	for i := range w.Ranges {
		w.Ranges[i] = readRange(r)
	}
}

// Note returns what a member signs.
func (w *Widening) Note() []byte { return w.Append([]byte(Watch)) }

// Tag is the first four bytes of the hash in a P2WSH script.
type Tag uint32

// TagOf returns a P2WSH script's tag.
func TagOf(script []byte) Tag { return Tag(binary.BigEndian.Uint32(script[2:])) }

// AppendTags appends a list of tags.
func AppendTags(dst []byte, tags []Tag) []byte {
	dst = codec.AppendInt(dst, len(tags))
	for _, tag := range tags {
		dst = binary.BigEndian.AppendUint32(dst, uint32(tag))
	}
	return dst
}

// ReadTags reads what AppendTags wrote.
func ReadTags(r *codec.Reader) []Tag {
	tags := make([]Tag, r.Count(MaxList, 4))
	for i := range tags {
		var b [4]byte
		r.Fill(b[:])
		tags[i] = Tag(binary.BigEndian.Uint32(b[:]))
	}
	return tags
}

// AppendScripts appends P2WSH scripts, which must end the message.
func AppendScripts(dst []byte, scripts []string) []byte {
	for _, script := range scripts {
		dst = append(dst, script...)
	}
	return dst
}

// ReadScripts reads what AppendScripts wrote.
func ReadScripts(r *codec.Reader) (scripts []string) {
	for r.Len() > 0 {
		script := r.Take(ScriptSize)
		if !bitcoin.IsP2WSH(script) {
			r.Fail("script %d is not P2WSH", len(scripts))
			return nil
		}
		scripts = append(scripts, string(script))
	}
	return scripts
}

// MaxAsked is how many scripts one call of [Groups] may have.
const MaxAsked = 4096
