package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/txscript/v2"
)

// A form is one of the things that may be sent under a request's id.
type form uint8

const (
	plain form = iota
	otherAddress
	otherAmount
	unpayable
	upperCase // plain, spelled another way

	// The rest must be turned away, and leave the id free.
	dust
	badAddress
	mainnetAddress
	fractionalAmount
	longID

	// refilled is more than the treasury had before a deposit of just enough. It pays a script of
	// four bytes, so the transaction of that coin alone, with no change, would be too short.
	refilled
	forms

	drawnForms = refilled // the load draws from those before it
)

// contents are the forms that a signer may hold.
var contents = []form{plain, otherAddress, otherAmount, unpayable, refilled}

func (f form) valid() bool { return f < dust || f == refilled }

// content is the form that a signer must treat this one as.
func (f form) content() form {
	if f == upperCase {
		return plain
	}
	return f
}

// errorCode is the answer that an invalid form must get.
func (f form) errorCode() string {
	switch f {
	case badAddress, mainnetAddress:
		return "invalid_address"
	case longID:
		return "invalid_id"
	default:
		return "invalid_amount"
	}
}

// An item is request number N in one form. With the run's tag, it determines what is sent.
type item struct {
	N    int  `json:"n"`
	Form form `json:"form,omitempty"`
}

const (
	minAmount    = 1_000
	maxAmount    = 50_000
	refillAmount = 1_000_000_000_000
)

func (it item) amount() int64 {
	amount := minAmount + int64(it.N)*7919%(maxAmount-minAmount)
	switch it.Form {
	case otherAmount:
		return amount + 1
	case unpayable:
		return 2_000_000_000_000_000
	case refilled:
		return refillAmount + int64(it.N)
	case dust:
		return 1
	default:
		return amount
	}
}

// A runTag keeps one run's ids and payees apart from all others'.
type runTag uint32

func (t runTag) id(n int) string { return fmt.Sprintf("%08x-%d", uint32(t), n) }

// number is the inverse of id.
func (t runTag) number(id string) (int, bool) {
	_, digits, _ := strings.Cut(id, "-")
	n, err := strconv.ParseUint(digits, 10, 31)
	return int(n), err == nil && id == t.id(int(n))
}

// script is what an item pays. It spells out the request's number, or else the amount does, so
// the ledger alone shows which request a transaction paid, whatever the signers say.
func (t runTag) script(it item) []byte {
	if it.Form == refilled {
		return []byte{txscript.OP_2, 2, byte(t >> 8), byte(t)}
	}
	script := make([]byte, 22)
	script[1] = 20
	binary.BigEndian.PutUint32(script[2:], uint32(t))
	binary.BigEndian.PutUint32(script[6:], uint32(it.N))
	if it.Form == otherAddress {
		script[10] = 1
	}
	return script
}

// paid returns the item that an output pays exactly.
func (t runTag) paid(script []byte, amount int64) (item, bool) {
	n := int(amount - refillAmount)
	if len(script) == 22 {
		n = int(binary.BigEndian.Uint32(script[6:]))
	}
	for _, f := range contents {
		it := item{n, f}
		if n >= 0 && it.amount() == amount && bytes.Equal(t.script(it), script) {
			return it, true
		}
	}
	return item{}, false
}

func (t runTag) address(it item) string {
	network := &chaincfg.RegressionNetParams
	if it.Form == refilled {
		program, _ := bech32.ConvertBits(t.script(it)[2:], 8, 5, true) // fails only for other widths
		text, _ := bech32.EncodeM(network.Bech32HRPSegwit, append([]byte{2}, program...))
		return text
	}
	if it.Form == mainnetAddress {
		network = &chaincfg.MainNetParams
	}
	payee, err := address.NewAddressWitnessPubKeyHash(t.script(it)[2:], network)
	if err != nil {
		panic(err) // the hash always has 20 bytes
	}
	text := payee.EncodeAddress()
	switch it.Form {
	case upperCase:
		return strings.ToUpper(text)
	case badAddress:
		return text[:len(text)-1]
	default:
		return text
	}
}

// ids is a status read of items.
func (t runTag) ids(items []item) []byte {
	var ids []string
	for _, it := range items {
		ids = append(ids, t.id(it.N))
	}
	body, _ := json.Marshal(map[string][]string{"ids": ids}) // strings always marshal
	return body
}

// body is the submission of items.
func (t runTag) body(items []item) []byte {
	body := []byte(`{"withdrawals":[`)
	for i, it := range items {
		id, amount := t.id(it.N), strconv.FormatInt(it.amount(), 10)
		switch it.Form {
		case longID:
			id += strings.Repeat("x", 129-len(id))
		case fractionalAmount:
			amount += ".0"
		}
		if i > 0 {
			body = append(body, ',')
		}
		body = fmt.Appendf(body, `{"id":%q,"address":%q,"amount":%s}`, id, t.address(it), amount)
	}
	return append(body, "]}"...)
}
