package request

import (
	"crypto/rand"
	"slices"
	"strconv"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/requestid"
)

// NewWithdrawal checks one withdrawal, and sets Invalid if it is bad. Signers and the client both
// use it, so they agree on what is valid.
func NewWithdrawal(n bitcoin.Network, id, address string, amount bitcoin.Amount) Withdrawal {
	if bad := CheckID(id); bad != nil {
		return Withdrawal{Invalid: bad}
	}
	script, err := bitcoin.ParseAddress(n, address)
	if err != nil {
		return invalid(id, Errorf(CodeInvalidAddress, "address", "%.200v", err))
	}
	if bad := checkAmount(amount, bitcoin.Dust(script)); bad != nil {
		return invalid(id, bad)
	}
	return Withdrawal{ID: id, Script: script, Amount: amount}
}

func invalid(id string, why *Error) Withdrawal {
	if CheckID(id) != nil {
		id = ""
	}
	return Withdrawal{ID: id, Invalid: why}
}

// CheckID is [requestid.Check], with the API's error.
func CheckID(id string) *Error {
	if err := requestid.Check(id); err != nil {
		return Errorf(CodeInvalidID, "id", "%v", err)
	}
	return nil
}

func checkAmount(amount, dust bitcoin.Amount) *Error {
	switch {
	case amount <= 0:
		return Errorf(CodeInvalidAmount, "amount", "the amount must be above zero")
	case amount > bitcoin.MaxAmount:
		return Errorf(CodeInvalidAmount, "amount", "the amount is above the %d satoshis that can exist", int64(bitcoin.MaxAmount))
	case amount < dust:
		return Errorf(CodeInvalidAmount, "amount", "the amount is dust: this address takes at least %d satoshis", int64(dust))
	}
	return nil
}

// HeldPrefix begins the reason why a held request waits.
const HeldPrefix = "it is held: "

// Body builds the text that [ParseFor] reads. The zero value is empty.
type Body struct {
	RetryIfShort bool // see [Batch]

	text []byte
}

// Grow makes room for so many withdrawals, whose ids and addresses have size bytes in all.
func (b *Body) Grow(count, size int) {
	const item, ends = 48, 96 // the other bytes of each; and those around the list, with a salt
	b.text = slices.Grow(b.text, size+count*item+ends)
}

// Add appends a withdrawal that NewWithdrawal accepts.
func (b *Body) Add(id, address string, amount bitcoin.Amount) {
	t := append(append(b.open(id), `,"address":"`...), address...)
	t = strconv.AppendInt(append(t, `","amount":`...), int64(amount), 10)
	b.text = append(t, '}')
}

// open returns the text with the start of one more item.
func (b *Body) open(id string) []byte {
	before := `,{"id":`
	if len(b.text) == 0 {
		before = `{"withdrawals":[{"id":`
	}
	return AppendID(append(b.text, before...), id)
}

// AddCancel appends the cancel of an id that CheckID accepts.
func (b *Body) AddCancel(id string) { b.text = append(b.open(id), `,"cancel":true}`...) }

// AddApproval is like Add, but the item approves that withdrawal of a requester, whose name must be valid.
func (b *Body) AddApproval(requester, id, address string, amount bitcoin.Amount) {
	b.Add(id, address, amount)
	b.text = append(b.text[:len(b.text)-1], `,"approve":"`+requester+`"}`...)
}

// RetryLastIfShort sets [Withdrawal.RetryIfShort] in the last item.
func (b *Body) RetryLastIfShort() { b.text = append(b.text[:len(b.text)-1], `,"if_short":"retry"}`...) }

// AddTo is like Add, but the withdrawal names the treasury that pays it.
func (b *Body) AddTo(treasury uint32, id, address string, amount bitcoin.Amount) {
	b.Add(id, address, amount)
	t := append(b.text[:len(b.text)-1], `,"treasury":`...)
	b.text = append(strconv.AppendUint(t, uint64(treasury), 10), '}')
}

// Len returns how many bytes the items have so far.
func (b *Body) Len() int { return len(b.text) }

// Bytes returns the body. Call it after the last Add.
func (b *Body) Bytes() []byte {
	if b.RetryIfShort {
		return append(b.text, endWithRetry...)
	}
	return append(b.text, "]}"...)
}

const endWithRetry = `],"if_short":"retry"}`

// Salted is like Bytes, but the body ends in 128 random bits of white space, which every release's parser
// passes over. So its signature is unlike any that the key has made before.
func (b *Body) Salted() []byte {
	var salt [64]byte
	rand.Read(salt[:])
	for i := range salt {
		salt[i] = " \t\n\r"[salt[i]%4]
	}
	return append(b.Bytes(), salt[:]...)
}

// AppendID appends an id that CheckID accepts, as a JSON string.
func AppendID(dst []byte, id string) []byte {
	dst = append(dst, '"')
	for i := range len(id) {
		if id[i] == '"' || id[i] == '\\' {
			dst = append(dst, '\\')
		}
		dst = append(dst, id[i])
	}
	return append(dst, '"')
}
