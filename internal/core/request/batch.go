// Package request defines what a requester sends and what it gets back.
//
// A requester signs the exact body of its HTTP call. Blocks carry that body, and every signer
// reads it with [ParseFor], so no signer has to trust another's reading of it. Start at [Batch] for
// the way in, and at [Record] and [Error] for the way out.
package request

import (
	"crypto/ed25519"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/scratch"
	"quorate/internal/crypto/edsig"
	"quorate/internal/identity/requestid"
)

// Limits on what a requester sends.
const (
	MaxBody   = 256 << 10     // bytes in a batch's body
	MaxBatch  = 1000          // withdrawals in a batch
	BulkBatch = 256           // from this many on, a batch counts as a backlog's, and smaller ones go ahead of it
	MaxID     = requestid.Max // characters in an id
)

// domain keeps a batch's signature from meaning anything else, and versions the body's format.
const domain = "quorate withdrawals v1\n"

// Withdrawal is one item of a batch.
type Withdrawal struct {
	Treasury uint32 // that pays it: the one that it names, or else its batch's
	// Bump, unless it is 0, asks for a child that lifts the payment of the request with this ID to that fee rate.
	Bump   int32
	ID     string
	Script []byte
	Amount bitcoin.Amount
	// RetryIfShort is as in [Batch], for this withdrawal alone.
	RetryIfShort bool
	// StopIfRepeat is the field "if_repeat", which only plan 6 carries out. It leaves the id open if another of the
	// treasury's requesters has sent the same withdrawal.
	StopIfRepeat bool
	// An item may be about a request, and ask for no payment. With Cancel it has only an ID. With Reviews, it
	// judges the request of the requester with that name, if that has this very content: it rejects it if it has a
	// Reason, and otherwise approves it.
	Cancel  bool
	Release bool // it has only an ID, which is a frozen deposit's coin
	Reviews string
	Reason  string
	// Invalid says what is wrong with a bad item. The plan ignores such an item, so it uses up no
	// id and disturbs no other. Its ID is kept if that part was sound.
	Invalid *Error
}

// Batch is a signed list of withdrawals. It is shared between goroutines and never changed.
type Batch struct {
	Treasury  uint32 // the one that it is signed for
	Key       [32]byte
	Signature [64]byte
	Body      []byte
	Items     []Withdrawal

	RetryIfShort bool // a lack of funds is to record nothing
}

// Sign signs a body for the treasury that an [Audience] names.
func Sign(key ed25519.PrivateKey, audience string, body []byte) [64]byte {
	return [64]byte(ed25519.Sign(key, appendMessage(nil, audience, body)))
}

// Verify checks that the batch's key signed its body for its treasury, under one of a group's audiences.
// Whether that key belongs to a requester is for the caller to check.
func (b *Batch) Verify(audiences ...string) error {
	message := scratch.Get()
	defer scratch.Put(message)
	for _, audience := range audiences {
		if *message = appendMessage((*message)[:0], Audience(audience, b.Treasury), b.Body); edsig.Verify(b.Key[:], *message, b.Signature[:]) {
			return nil
		}
	}
	return Errorf(CodeBadSignature, "signature", "the signature doesn't match this key, treasury, charter and body")
}

func appendMessage(dst []byte, audience string, body []byte) []byte {
	m := slices.Grow(dst, len(domain)+len(audience)+1+len(body))
	m = append(append(m, domain...), audience...)
	return append(append(m, '\n'), body...)
}

// Append appends the form in which blocks carry the batch.
func (b *Batch) Append(dst []byte) []byte {
	return b.AppendSingle(codec.AppendInt(dst, int(b.Treasury)))
}

// AppendSingle is Append under plans 1 to 4, which have one treasury.
func (b *Batch) AppendSingle(dst []byte) []byte {
	dst = append(append(dst, b.Key[:]...), b.Signature[:]...)
	return codec.AppendBytes(dst, b.Body)
}

// ErrIfRepeat answers a new id with that field, under any plan but 6.
var ErrIfRepeat = Errorf(CodeMalformed, "if_repeat",
	"this field is not supported, since it told of other requesters' ids; leave it out, and let only one requester send each payment")

// UnderPlan5 returns the batch as release 0.5.0 reads it, to which "if_repeat" is an unknown field.
func (b *Batch) UnderPlan5() *Batch {
	return b.invalidating(func(w Withdrawal) bool { return w.StopIfRepeat }, ErrIfRepeat)
}

// ReadBatch reads what Append wrote, or fails r and returns nil. The body aliases r's input.
func ReadBatch(r *codec.Reader, n bitcoin.Network) *Batch {
	return dialect{network: n, treasury: uint32(r.Int(int(All - 1)))}.read(r)
}

// ReadSingleBatch is ReadBatch under plans 1 to 4. To them an item that names a treasury has an unknown field.
func ReadSingleBatch(r *codec.Reader, n bitcoin.Network) *Batch {
	return dialect{network: n, single: true}.read(r)
}

func (d dialect) read(r *codec.Reader) *Batch {
	var key [32]byte
	var sig [64]byte
	r.Fill(key[:])
	r.Fill(sig[:])
	body := r.Bytes(MaxBody)
	if r.Err() != nil {
		return nil
	}
	b, err := d.parse(key, sig, body)
	if err != nil {
		r.Fail("batch: %v", err)
	}
	return b
}
