package succession

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/outfile"
	"quorate/internal/core/treasury/handover"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/keys"
)

// A file begins with statementKind and its format. Founders sign the first format, and any later committee the second.
const (
	statementKind  = "quorate check "
	statementMagic = statementKind + "1\n"
	seatedMagic    = statementKind + "2\n"
)

// StatementFile is the kind of file that holds what [Statement.Sign] returns.
var StatementFile = outfile.StartingWith("a signed check", statementKind)

// Statement is the word of a salvaged group's member that its signer has ended for good, and that a handover has all
// that its data folder and the ledger showed.
type Statement struct {
	Digest   [32]byte // of the handover
	Original bool     // its folder held all that it ever acknowledged
	// Epoch is the last that its folder had. It is 0 in a file of release 0.7.0 or earlier, which can't read any other.
	Epoch uint64
	// Outdated says that the folder has other rules than the handover, and that [Statements.CheckNewer] has shown it to be older.
	Outdated bool

	OnLedger bool         // the ledger had any history of the group
	After    uint64       // the position at which the group's own history begins
	Last     bitcoin.TxID // the last of its transactions that was checked, or zero

	Late []Late
	// Funding has the deposits that were unspent when the signer ended, in the treasuries with unpaid ids. If it is
	// nil, any coin may be one of them.
	Funding Funding
	// InputFee is what [LeastInputFee] returns. The file has only the script that it follows from.
	InputFee bitcoin.Amount

	Treasuries []Checked
	key        bitcoin.PublicKey // of the signer's seat
	seated                       // zero if a founder has signed with that key
}

// Late is a payment that the handover lacks, since it was mined after the successor was founded.
type Late struct {
	handover.Payment
	Request uint64 // the number of the one that it is proved to have paid, or 0
}

// Checked is what a [Statement] says of one treasury.
type Checked struct {
	Addresses uint32         // it had at least so many deposit addresses
	Unpaid    bitcoin.Amount // the least that one of its unpaid ids asks for, or 0 if it has none
}

// Sign returns the file. A founder's is signed with the wallet key, and holds the group's witness script, so the address
// in the successor's charter is all that it takes to verify it. For later committees, see seats.go.
func (s Statement) Sign(committee *charter.Committee, own *keys.Signer) []byte {
	if committee.Era() == 0 {
		b := s.append([]byte(statementMagic), committee.Wallet().At(0), own.Wallet.Public())
		b = s.appendAge(b)
		signature := own.Wallet.SignNote(noteOf(b))
		return append(b, signature[:]...)
	}
	identity := own.Identity.Public().(ed25519.PublicKey)
	seat, _ := committee.Member(identity)
	b := s.append([]byte(seatedMagic), committee.Wallet().At(0), seatKey(committee, max(seat, 0)))
	b = s.appendAge(append(codec.AppendBytes(b, committee.Chain()), identity...))
	return append(b, ed25519.Sign(own.Identity, noteOf(b))...)
}

func (s Statement) append(b []byte, group *bitcoin.Wallet, key bitcoin.PublicKey) []byte {
	b = slices.Concat(codec.AppendBytes(b, group.WitnessScript()), key[:], s.Digest[:], s.Last[:])
	b = codec.AppendInt(binary.AppendUvarint(codec.AppendBool(codec.AppendBool(b, s.Original), s.OnLedger), s.After), len(s.Treasuries))
	for _, t := range s.Treasuries {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(t.Addresses)), uint64(t.Unpaid))
	}
	payments := make([]handover.Payment, len(s.Late))
	for i, late := range s.Late {
		payments[i] = late.Payment
	}
	b = handover.AppendPayments(s.Funding.append(b), payments)
	for _, late := range s.Late {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(late.Treasury)), late.Request)
	}
	return b
}

// appendAge comes last before the signature.
func (s Statement) appendAge(b []byte) []byte {
	if s.Epoch == 0 && !s.Outdated {
		return b
	}
	return codec.AppendBool(binary.AppendUvarint(b, s.Epoch), s.Outdated)
}

func noteOf(content []byte) []byte {
	digest := sha256.Sum256(content)
	return append([]byte(statementMagic), digest[:]...)
}

// readStatement also returns the witness script of the group whose member has signed.
func readStatement(file []byte) (s Statement, witness []byte, err error) {
	rest, ok := bytes.CutPrefix(file, []byte(statementMagic))
	later := !ok
	if later {
		rest, ok = bytes.CutPrefix(file, []byte(seatedMagic))
	}
	if !ok {
		return s, nil, errors.New("it is not a signed check")
	}
	r := codec.NewReader(rest)
	witness = r.Bytes(r.Len())
	r.Fill(s.key[:])
	r.Fill(s.Digest[:])
	r.Fill(s.Last[:])
	s.Original, s.OnLedger, s.After = r.Bool(), r.Bool(), r.Uvarint()
	for range r.Count(charter.MaxTreasuries, 2) {
		s.Treasuries = append(s.Treasuries, Checked{uint32(r.Int(charter.MaxAddresses)), bitcoin.ReadAmount(r)})
	}
	s.Funding = readFunding(r)
	for _, p := range handover.ReadPayments(r) {
		p.Treasury = uint32(r.Int(charter.MaxTreasuries - 1))
		s.Late = append(s.Late, Late{p, r.Uvarint()})
	}
	if later {
		s.seated = seated{r.Bytes(charter.MaxChainSize), r.Take(ed25519.PublicKeySize)}
	}
	var signature bitcoin.Signature // an identity's is as long
	if r.Len() > len(signature) {
		s.Epoch, s.Outdated = r.Uvarint(), r.Bool()
	}
	signed := file[:len(file)-r.Len()]
	r.Fill(signature[:])
	threshold, wallets, _ := bitcoin.ParseMultisig(witness)
	if r.Close() != nil || !slices.Contains(wallets, s.key) || !s.verify(noteOf(signed), signature) {
		return s, nil, errors.New("it is damaged, or no member has signed it")
	}
	wallet, err := bitcoin.NewWallet(bitcoin.Regtest, threshold, wallets) // sizes are the same on every network
	if err == nil {
		s.InputFee = LeastInputFee(wallet)
	}
	return s, witness, err
}

func (s *Statement) verify(note []byte, signature bitcoin.Signature) bool {
	if s.identity != nil {
		return ed25519.Verify(s.identity, note, signature[:])
	}
	return s.key.VerifyNote(note, signature)
}

// LeastInputFee returns what each input adds to the fee of any payment of a group's. No policy allows under a satoshi a vbyte.
func LeastInputFee(w *bitcoin.Wallet) bitcoin.Amount { return bitcoin.Amount(w.InputVSize() - 1) }
