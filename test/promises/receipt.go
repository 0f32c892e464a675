package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/btcsuite/btcd/chainhash/v2"
)

// This file follows docs/receipts.md, and nothing else.

const (
	outcomes      = 0
	confirmations = 1
)

// bound is the format of a receipt that names its charter.
const bound = 2

type hash = [sha256.Size]byte

type chainHead struct {
	Height uint64
	Hash   hash
}

type statement struct {
	Member    uint8
	Block     hash
	Heads     [2]chainHead
	Signature [ed25519.SignatureSize]byte
}

type receiptStart struct {
	Format, Chain     uint8
	Height            uint64
	Previous, Context hash
	Leaves            uint32
}

type receipt struct {
	receiptStart
	indexes         []uint32
	siblings, links []hash
	statements      []statement
	blocks          [][]byte // if it is bound: what each statement's block is the hash of
}

// A fact is a result, with the script of its address.
type fact struct {
	result
	script []byte
}

func parseReceipt(raw []byte) (r receipt, err error) {
	in := bytes.NewReader(raw)
	err = errors.Join(binary.Read(in, binary.BigEndian, &r.receiptStart),
		readList(in, &r.indexes), readList(in, &r.siblings), readList(in, &r.links), readList(in, &r.statements))
	if r.Format == bound {
		r.blocks = make([][]byte, len(r.statements))
		for i := range r.blocks {
			err = errors.Join(err, readList(in, &r.blocks[i]))
		}
	}
	if err == nil && (r.Format != 1 && r.Format != bound || r.Chain > confirmations || in.Len() > 0) {
		err = fmt.Errorf("format %d, chain %d, and %d bytes left over", r.Format, r.Chain, in.Len())
	}
	return r, err
}

func readList[T any](in *bytes.Reader, list *[]T) error {
	var count uint32
	if err := binary.Read(in, binary.BigEndian, &count); err != nil || int(count) > in.Len() {
		return errors.New("a list is cut short")
	}
	*list = make([]T, count)
	return binary.Read(in, binary.BigEndian, *list)
}

// join encodes values of fixed size, and byte slices, one after another.
func join(parts ...any) (joined []byte) {
	for _, part := range parts {
		var err error
		if joined, err = binary.Append(joined, binary.BigEndian, part); err != nil {
			panic(err)
		}
	}
	return joined
}

func hashOf(parts ...any) hash { return sha256.Sum256(join(parts...)) }

func text[T string | []byte](t T) []byte { return join(uint32(len(t)), []byte(t)) }

func node(left, right hash) hash { return hashOf(uint8(1), left[:], right[:]) }

func (f fact) leaf(chain uint8) (hash, error) {
	var last []byte
	switch st := parseStatus(f.Status); {
	case chain == outcomes && st == received && f.refusal() == "", chain == outcomes && st == refused && f.refusal() != "":
		last = text(f.refusal())
	case chain == outcomes && f.Status == pending:
		chain, last = 2, text("")
	case chain == confirmations && st == confirmed && f.Vout != nil:
		txid, err := chainhash.NewHashFromStr(f.TxID)
		if err != nil {
			return hash{}, err
		}
		last = join(txid[:], *f.Vout)
	default:
		return hash{}, fmt.Errorf("chain %d can't prove %s to be %s", chain, f.ID, f.Status)
	}
	return hashOf(uint8(0), chain, f.Number, f.Amount, text(f.Requester), text(f.ID), text(f.script), last), nil
}

// root climbs from the leaves at the receipt's indexes.
func (r receipt) root(hashes []hash) (hash, error) {
	places, siblings := slices.Clone(r.indexes), r.siblings
	if len(places) == 0 || len(places) != len(hashes) || !slices.IsSorted(places) ||
		len(slices.Compact(slices.Clone(places))) < len(places) || places[len(places)-1] >= r.Leaves {
		return hash{}, fmt.Errorf("the indexes %v don't fit %d facts among %d leaves", places, len(hashes), r.Leaves)
	}
	for width := r.Leaves; width > 1; width -= width / 2 {
		parents := 0
		for i := 0; i < len(places); i, parents = i+1, parents+1 {
			place, h := places[i], hashes[i]
			switch {
			case place^1 == width: // the last, with no sibling
			case i+1 < len(places) && places[i+1] == place^1:
				i++
				h = node(h, hashes[i])
			case len(siblings) == 0:
				return hash{}, errors.New("too few siblings")
			case place%2 == 0:
				h, siblings = node(h, siblings[0]), siblings[1:]
			default:
				h, siblings = node(siblings[0], h), siblings[1:]
			}
			places[parents], hashes[parents] = place/2, h
		}
		places = places[:parents]
	}
	if len(siblings) > 0 {
		return hash{}, errors.New("siblings are left over")
	}
	return hashes[0], nil
}

func (r receipt) rootOf(facts []fact) (hash, error) {
	leaves := make([]hash, len(facts))
	for i, f := range facts {
		var err error
		if leaves[i], err = f.leaf(r.Chain); err != nil {
			return hash{}, err
		}
	}
	return r.root(leaves)
}

// checkBatch checks that the facts' tree also has the leaf of the batch with this signature.
func (r receipt) checkBatch(path, signature []byte, facts []fact) error {
	in, batch := bytes.NewReader(path), receipt{receiptStart: r.receiptStart, indexes: []uint32{0}}
	if err := errors.Join(binary.Read(in, binary.BigEndian, batch.indexes), readList(in, &batch.siblings)); err != nil {
		return err
	}
	want, err := r.rootOf(facts)
	if got, batchErr := batch.root([]hash{hashOf(uint8(2), signature)}); err != nil || batchErr != nil || got != want || in.Len() > 0 {
		return errors.Join(errors.New("the batch's path doesn't lead to the receipt's root"), err, batchErr)
	}
	return nil
}

// heads are the chain's heads from the facts' link on.
func (r receipt) heads(facts []fact) ([]chainHead, error) {
	root, err := r.rootOf(facts)
	var heads []chainHead
	last := r.Previous
	for i, digest := range slices.Concat([]hash{node(root, r.Context)}, r.links) {
		height := r.Height + uint64(i)
		last = hashOf(last[:], height, digest[:])
		heads = append(heads, chainHead{height, last})
	}
	return heads, err
}

func (s statement) signed(address string) []byte {
	return join([]byte("quorate block 2\n"+address+"\n"), s.Block[:], s.Heads)
}

// A verifier checks the receipts of one treasury.
type verifier struct {
	address string
	charter []byte // its fingerprint
	lineups *lineups
	needed  [2]int // by chain
	good    map[statement]bool
}

func newVerifier(h header) verifier {
	quorum, honest := quorums(h.Threshold, len(h.Members))
	return verifier{h.Address, h.Fingerprint, newLineups(h.Members), [2]int{honest, quorum}, map[statement]bool{}}
}

func (v verifier) verify(raw []byte, facts []fact) (receipt, error) {
	r, err := parseReceipt(raw)
	if err != nil {
		return r, err
	}
	heads, err := r.heads(facts)
	if err != nil {
		return r, err
	}
	keys, err := v.lineups.signersOf(r)
	if err != nil {
		return r, err
	}
	members := map[uint8]bool{}
	for i, s := range r.statements {
		if r.Format == bound && (sha256.Sum256(r.blocks[i]) != s.Block || !bytes.HasPrefix(r.blocks[i], v.charter)) {
			return r, fmt.Errorf("member %d's statement is not bound to this charter", s.Member)
		}
		if !slices.Contains(heads, s.Heads[r.Chain]) {
			return r, fmt.Errorf("member %d attests a head that the facts don't lead to", s.Member)
		}
		if !v.good[s] && (int(s.Member) >= len(keys) || !ed25519.Verify(keys[s.Member], s.signed(v.address), s.Signature[:])) {
			return r, fmt.Errorf("member %d's signature is wrong", s.Member)
		}
		v.good[s], members[s.Member] = true, true
	}
	needed := v.needed[r.Chain]
	if r.Format == bound && r.Height == 0 { // made on demand, of what is settled
		needed = v.needed[outcomes]
	}
	if len(members) < needed {
		return r, fmt.Errorf("%d members signed, and chain %d needs %d", len(members), r.Chain, needed)
	}
	return r, nil
}
