package client

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// maxKeptLinks bounds the receipts kept from one answer. Each has its own copy of the links, and a liar
// can add any number of those.
const maxKeptLinks = 1 << 18

// ErrUnboundReceipt is [CheckReceipt]'s error for a receipt of release 0.2.0's format that holds in all else.
// Another group with the same keys, such as a trial, may have made it. [Client.Status] gives a new one.
var ErrUnboundReceipt = receipt.ErrUnbound

// ErrConflictingReceipt is [CheckReceipt]'s error for a result with CodeConflict whose receipt holds.
// That proves the earlier request with the id. What was asked for is not paid.
var ErrConflictingReceipt = errors.New("the receipt is of an earlier request with that id")

// ErrRetiredReceipt is [CheckReceiptUnder]'s error for a receipt that holds in its own era, but has too few signatures of
// present members to include an honest one. Retired identities may have made it since. [Client.Status] gives a new one.
var ErrRetiredReceipt = errors.New("too few of the receipt's signers are still members")

// ErrLaterReceipt is wrapped by the error for a receipt that names members who came after the known ones.
var ErrLaterReceipt = errors.New("the receipt is from after a change of members")

var errUnproved = errors.New("it gave no receipt where it must have one")

// CheckReceipt returns nil if r.Receipt proves r's treasury, requester, id, number, address, amount and status,
// with its txid and vout or its reason for refusal. It needs no network. See [Config.KeepReceipts].
//
// It knows only the group's founders. Once a member has been replaced, use [CheckReceiptUnder].
func CheckReceipt(group *Charter, r Result) error {
	err := CheckReceiptUnder(group.Founding(), r)
	if errors.Is(err, ErrLaterReceipt) {
		return fmt.Errorf("%w; call CheckReceiptUnder with the Committee that Load or a client gives", err)
	}
	return err
}

// CheckReceiptUnder is [CheckReceipt] for a group whose members may have changed. It takes the latest committee that is
// known, and checks the receipt with the keys of its own era.
func CheckReceiptUnder(latest *Committee, r Result) error {
	if r.Receipt == "" {
		return errors.New("the result has no receipt")
	}
	data, err := base64.StdEncoding.DecodeString(r.Receipt)
	if err != nil {
		return fmt.Errorf("the receipt is not base64: %w", err)
	}
	words := []word{wordOf(&r)}
	if words[0].txid != r.TxID || words[0].vout != r.Vout || r.Refusal != "" && r.Refusal != words[0].refusal ||
		r.Error != nil && !words[0].mayHave(r.Error.Code) {
		return fmt.Errorf("a request that is %v has no such txid, vout or error", r.Status)
	}
	if err := checkKept(latest, data, words); err != nil {
		return err
	} else if r.Error != nil && r.Error.Code == CodeConflict {
		return ErrConflictingReceipt
	}
	return nil
}

func checkKept(latest *Committee, data []byte, words []word) error {
	kept, err := receipt.Decode(data)
	if err != nil {
		return err
	}
	named := kept.Seating().Era
	if named > latest.Era() {
		return fmt.Errorf("%w, in era %d, for which the proof is missing", ErrLaterReceipt, named)
	}
	own := latest.At(named)
	if _, _, err = (checker{own.NewVerifier(), own.Charter.Network}).check(wire.Receipt{Receipt: data, Results: []int{0}}, words); err != nil {
		return err
	}
	present := 0
	for _, s := range kept.Statements {
		if !latest.Retired(own.Card(s.Member).Identity) {
			present++
		}
	}
	if present < latest.Charter.WeakQuorum() {
		return ErrRetiredReceipt
	}
	return nil
}

// mayHave reports whether a result with this word can carry an error.
func (w *word) mayHave(code Code) bool {
	if w.status == Refused {
		return code == CodeConflict || code == w.refusal
	}
	return code == CodeConflict || code == CodeTooLate
}

// checker checks one group's receipts against the words that they come with.
type checker struct {
	verifier *receipt.Verifier
	network  bitcoin.Network
}

func (k checker) check(sent wire.Receipt, words []word) (*receipt.Receipt, []receipt.Fact, error) {
	r, err := receipt.Decode(sent.Receipt)
	if err != nil {
		return nil, nil, err
	}
	facts := make([]receipt.Fact, len(sent.Results))
	for i, index := range sent.Results {
		if index < 0 || index >= len(words) {
			return nil, nil, errMisfit
		}
		facts[i], err = k.fact(&words[index], r.Chain)
		if err != nil {
			return nil, nil, err
		}
	}
	return r, facts, k.verifier.Check(r, facts)
}

// fact returns what a receipt of the chain must hold to bear out w. No two words give the same fact:
// one that is spelt another way than an honest signer's is refused.
func (k checker) fact(w *word, chain receipt.Chain) (f receipt.Fact, err error) {
	f = receipt.Fact{Number: w.number, Amount: w.amount, Requester: request.Qualify(w.treasury, w.requester), ID: w.id, Refusal: string(w.refusal), Vout: w.vout}
	switch {
	case strings.Contains(w.requester, "/"): // or one treasury's receipt would pass for treasury 0's
		err = errors.New("a requester's name has no slash")
	case chain == receipt.Confirmations && w.status == Confirmed:
		f.TxID, err = bitcoin.ParseTxID(w.txid)
	case chain == receipt.Outcomes && w.barred():
		return f, nil
	case chain == receipt.Outcomes && w.status == Pending:
		f.Pending = true
	case chain == receipt.Outcomes && (w.status == Received || w.status == Refused && w.refusal != ""):
	default:
		err = fmt.Errorf("this kind of receipt can't show that a request is %v", w.status)
	}
	if err == nil {
		f.Script, err = bitcoin.ParseAddress(k.network, w.address)
	}
	if err == nil && (hasUpperHex(w.txid) || w.address != spell(k.network, w.address, f.Script)) {
		err = errors.New("the txid or the address is in upper case")
	}
	return f, err
}

// hasUpperHex is for text that has only hexadecimal digits. Of those, only A to F have bit 6 and lack bit 5.
func hasUpperHex(s string) bool {
	var found byte
	for i := range len(s) {
		found |= s[i] &^ (s[i] << 1)
	}
	return found&0x40 != 0
}

// spell returns an address as signers write it. Only upper-case bech32 has another spelling.
func spell(n bitcoin.Network, address string, script []byte) string {
	if strings.ContainsFunc(address, func(r rune) bool { return 'a' <= r && r <= 'z' }) {
		return address
	}
	return bitcoin.FormatAddress(n, script)
}

// testimony is one signer's results, with their receipts checked.
type testimony struct {
	words   []word
	covered []bool // by a sound receipt, under whatever name
	lowest  uint64 // the least height of any receipt
}

// examine checks an answer's receipts, with the keys of its call's era. After an error the words still stand as one signer's.
//
// A receipt proves a word only under the client's name. Another requester may have used the same id.
// batch is the signature of the batch that a answers, or nil.
func (c *Client) examine(in *era, a *wire.Results, batch *[64]byte) (testimony, error) {
	t := testimony{words: make([]word, len(a.Results)), covered: make([]bool, len(a.Results))}
	for i := range a.Results {
		t.words[i] = wordOf(&a.Results[i])
	}
	left, links := len(t.words), 0
	for i, sent := range a.Receipts {
		left -= len(sent.Results)
		if left < 0 {
			return t, errMisfit
		}
		r, facts, err := in.checker.check(sent, t.words)
		if err != nil {
			return t, err
		}
		in.milestones.keep(r.Height, func() *receipt.Milestone { return r.Milestone(facts) })
		if i == 0 || r.Height < t.lowest {
			t.lowest = r.Height
		}
		var singles []*receipt.Receipt
		if c.keepReceipts {
			links += len(r.Links) * len(facts)
			if links > maxKeptLinks {
				return t, errMisfit
			}
			singles = r.Split(facts)
		}
		fresh := batch != nil && in.checker.verifier.CheckBatch(r, *batch, sent.Batch) == nil
		t.cover(sent.Results, singles, c.requesterOf, fresh)
	}
	if left > 0 && len(a.Receipts) > 0 {
		t.coverRepeats()
	}
	return t, nil
}

// requesterOf returns whose request the client asks about under an id, or "" if that is not known.
func (c *Client) requesterOf(r ref) string {
	return cmp.Or(c.whoseByID[r.id], c.whose, c.identity.in(r.treasury))
}

func (t *testimony) cover(indexes []int, singles []*receipt.Receipt, requesterOf func(ref) string, fresh bool) {
	for i, index := range indexes {
		w := &t.words[index]
		t.covered[index] = true
		if name := requesterOf(w.ref()); name == "" || w.requester != name {
			continue
		}
		// Only what the receipt covers is kept, since no other signer need be asked.
		*w = word{content: w.content, status: w.status, txid: w.txid, vout: w.vout, retry: w.retry, proved: true, fresh: fresh}
		if singles != nil {
			w.receipt = base64.StdEncoding.EncodeToString(singles[i].Append(nil))
		}
	}
}

// coverRepeats extends each proof to the other results under its id, which no receipt lists.
func (t *testimony) coverRepeats() {
	proved := make(map[ref]*word)
	for i := range t.words {
		if t.words[i].proved {
			proved[t.words[i].ref()] = &t.words[i]
		}
	}
	for i := range t.words {
		w := &t.words[i]
		first := proved[w.ref()]
		if !w.proved && first != nil {
			retry := w.retry
			*w = *first
			w.retry, t.covered[i] = retry, true
		}
	}
}
