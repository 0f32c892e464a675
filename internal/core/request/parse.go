package request

import (
	"bytes"
	"errors"
	"io"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"quorate/internal/base/bitcoin"
)

// ParseFor reads a body of the form
//
//	{"withdrawals": [{"id": "…", "address": "…", "amount": 1000, "treasury": 7}, …]}
//
// for treasury 0. "treasury" may be left out. An item may instead be {"id": "…", "cancel": true} or {"id": "…", "bump": 50} or
// {"id": "TXID:N", "release": true}, or add "approve": "REQUESTER", or add "reject": "REQUESTER" and "reason": "…". The body or an item may add "if_short": "retry",
// and a withdrawal "if_repeat": "stop".
//
// It returns an [*Error] if the body as a whole is unsound, and marks a bad item as Invalid.
// Nothing is guessed: an unknown or repeated field makes its item invalid. It doesn't check the
// signature. The batch keeps body; its items don't refer to it.
//
// Every signer must reach the same verdict on every body, so a change to what ParseFor accepts is a
// change of protocol.
func ParseFor(treasury uint32, n bitcoin.Network, key [32]byte, sig [64]byte, body []byte) (*Batch, error) {
	return dialect{network: n, treasury: treasury}.parse(key, sig, body)
}

// dialect is all that a body's meaning depends on.
type dialect struct {
	network  bitcoin.Network
	treasury uint32 // of the items that name none
	single   bool   // plans 1 to 4: a body has only its list, and an item only the required fields
}

func (d dialect) parse(key [32]byte, sig [64]byte, body []byte) (*Batch, error) {
	if len(body) > MaxBody {
		return nil, Errorf(CodeTooLarge, "body", "the body is larger than %d bytes", MaxBody)
	}
	items, retry := readUsual(d, body)
	if items == nil {
		var err error
		if items, retry, err = readAny(d, body); err != nil {
			return nil, err
		}
	}
	return &Batch{Treasury: d.treasury, Key: key, Signature: sig, Body: body, Items: items, RetryIfShort: retry}, nil
}

// leastItem is under what a sound item takes, unless its address has a witness program of a few bytes.
const leastItem = 56

func readAny(d dialect, body []byte) (_ []Withdrawal, retryIfShort bool, _ error) {
	p := parsers.Get().(*parser)
	defer parsers.Put(p)
	p.input = *bytes.NewBuffer(body) // the decoder reads a bytes.Buffer in place
	p.json.Reset(&p.input, perItem)
	p.retryIfShort = false
	items, err := p.batch(d, make([]Withdrawal, 0, min(bytes.Count(body, []byte{'}'}), len(body)/leastItem, MaxBatch)))
	if err != nil {
		if refusal, ok := errors.AsType[*Error](err); ok {
			return nil, false, refusal
		}
		return nil, false, Malformed(err)
	}
	// A bad item takes some 250 bytes of memory at every signer, however few it takes to write.
	if len(items) > 4+len(body)/24 {
		return nil, false, Errorf(CodeMalformed, "withdrawals", "most entries of the list are too short to be withdrawals")
	}
	return items, p.retryIfShort, nil
}

// perItem leaves repeated names and bad UTF-8 to the checks of each item. The decoder's own would
// refuse the whole batch.
var perItem = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

var parsers = sync.Pool{New: func() any { return new(parser) }}

type parser struct {
	input   bytes.Buffer
	json    jsontext.Decoder
	scratch []byte

	retryIfShort bool
}

func (p *parser) batch(d dialect, items []Withdrawal) ([]Withdrawal, error) {
	if err := p.expect('{'); err != nil {
		return nil, err
	}
	name, err := p.afterOption(d)
	if err != nil {
		return nil, err
	}
	if name.Kind() != '"' || name.String() != "withdrawals" {
		return nil, errShape
	}
	if err := p.expect('['); err != nil {
		return nil, err
	}
	for p.json.PeekKind() != ']' {
		w, err := p.item(d)
		if err != nil {
			return nil, err
		}
		if len(items) == MaxBatch {
			return nil, Errorf(CodeTooLarge, "withdrawals", "a batch holds at most %d withdrawals", MaxBatch)
		}
		items = append(items, w)
	}
	if err := p.end(d); err != nil {
		return nil, err
	}
	if len(items) == 0 {
		return nil, Errorf(CodeMalformed, "withdrawals", "the list is empty")
	}
	return items, nil
}

// end reads all that follows the last item.
func (p *parser) end(d dialect) error {
	if err := p.expect(']'); err != nil {
		return err
	}
	if closing, err := p.afterOption(d); err != nil {
		return err
	} else if closing.Kind() != '}' {
		return errShape
	}
	if _, err := p.json.ReadToken(); err != io.EOF {
		return Errorf(CodeMalformed, "body", "there is more text after the JSON object")
	}
	return nil
}

// afterOption reads the body's field "if_short", if that comes next and for the first time, and then one token.
func (p *parser) afterOption(d dialect) (jsontext.Token, error) {
	t, err := p.json.ReadToken()
	if err != nil || d.single || p.retryIfShort || t.Kind() != '"' || t.String() != "if_short" {
		return t, err
	}
	if t, err = p.json.ReadToken(); err != nil {
		return t, err
	}
	if p.retryIfShort = t.Kind() == '"' && t.String() == "retry"; !p.retryIfShort {
		return t, errIfShort
	}
	return p.json.ReadToken()
}

var errIfShort = Errorf(CodeMalformed, "if_short", `it must be "retry", or be left out`)

var errShape = Errorf(CodeMalformed, "withdrawals", `the body must be an object with the list "withdrawals", and no other field but "if_short"`)

func (p *parser) expect(kind jsontext.Kind) error {
	t, err := p.json.ReadToken()
	if err == nil && t.Kind() != kind {
		return errShape
	}
	return err
}

// item reads one element of the list. Its error is for broken JSON only.
func (p *parser) item(d dialect) (Withdrawal, error) {
	if p.json.PeekKind() != '{' {
		bad := Errorf(CodeMalformed, "withdrawals", "a withdrawal must be an object with an id, an address and an amount")
		return Withdrawal{Treasury: d.treasury, Invalid: bad}, p.json.SkipValue()
	}
	if err := p.expect('{'); err != nil {
		return Withdrawal{}, err
	}
	f := fields{treasury: d.treasury, known: fieldNames[:]}
	if d.single {
		f.known = fieldNames[:requiredFields]
	}
	for p.json.PeekKind() != '}' {
		if err := p.field(&f); err != nil {
			return Withdrawal{}, err
		}
	}
	w := f.withdrawal(d.network)
	w.Treasury = f.treasury
	return w, p.expect('}')
}

// fields is an item as it was written.
type fields struct {
	id, address string
	amount      int64
	treasury    uint32
	cancel      bool
	releases    bool
	bump        int32
	retry       bool
	stop        bool
	reviews     string // the requester whose request it approves or rejects
	rejects     bool
	reason      *string
	known       []string // the names that it may have
	seen        [len(fieldNames)]bool
	bad         *Error // the first objection
}

var fieldNames = [...]string{"id", "address", "amount", "treasury", "cancel", "approve", "if_short", "if_repeat", "reject", "reason", "bump", "release"}

const requiredFields = 3 // the first of fieldNames

func (f *fields) object(e *Error) {
	if f.bad == nil {
		f.bad = e
	}
}

func (p *parser) field(f *fields) error {
	quoted, err := p.json.ReadValue()
	if err != nil {
		return err
	}
	name := f.claim(p.unquote(quoted))
	value, err := p.json.ReadValue()
	if err != nil {
		return err
	}
	switch isText := value.Kind() == '"'; {
	case name == "id" && isText:
		f.id = string(p.unquote(value))
	case name == "id":
		f.object(Errorf(CodeInvalidID, name, "the id must be a string"))
	case name == "address" && isText:
		f.address = string(p.unquote(value))
	case name == "address":
		f.object(Errorf(CodeInvalidAddress, name, "the address must be a string"))
	case name == "amount":
		// Out of range, ParseInt returns the nearest bound, which the amount's own check refuses.
		if f.amount, err = strconv.ParseInt(string(value), 10, 64); errors.Is(err, strconv.ErrSyntax) {
			f.object(Errorf(CodeInvalidAmount, name, "the amount must be a whole number of satoshis, with no quotes, point or exponent"))
		}
	case name == "if_short":
		if f.retry = isText && string(p.unquote(value)) == "retry"; !f.retry {
			f.object(errIfShort)
		}
	case name == "if_repeat":
		if f.stop = isText && string(p.unquote(value)) == "stop"; !f.stop {
			f.object(Errorf(CodeMalformed, name, `it must be "stop", or be left out`))
		}
	case name == "cancel":
		if f.cancel = value.Kind() == 't'; !f.cancel {
			f.object(Errorf(CodeMalformed, name, "it must be true, or be left out"))
		}
	case name == "release":
		f.releases = true
		if value.Kind() != 't' {
			f.object(Errorf(CodeMalformed, name, "it must be true, or be left out"))
		}
	case name == "approve" || name == "reject":
		f.review(name, p.text(value))
	case name == "bump":
		rate, _ := strconv.ParseInt(string(value), 10, 64) // 0 if it is no whole number
		f.object(CheckBump(rate))
		f.bump = int32(min(max(rate, 1), MaxBump))
	case name == "reason":
		f.reason = new(p.text(value))
	case name == "treasury":
		if treasury, ok := parseNumber(value); ok {
			f.treasury = treasury
		} else {
			f.object(Errorf(CodeMalformed, name, "the treasury must be a whole number from 0 to %d, with no quotes", All-1))
		}
	}
	return nil
}

// review takes the field "approve" or "reject".
func (f *fields) review(name, requester string) {
	if requester == "" {
		f.object(Errorf(CodeMalformed, name, "it must be the name of the requester"))
	} else if f.reviews != "" {
		f.object(Errorf(CodeMalformed, "reject", "an item can't both approve and reject"))
	}
	f.reviews, f.rejects = requester, name == "reject"
}

// checkedReason returns that of a rejection, and "" for any other item.
func (f *fields) checkedReason() (reason string) {
	if f.reason != nil {
		reason = *f.reason
	}
	if f.rejects {
		f.object(CheckReason(reason))
	} else if f.reason != nil {
		f.object(Errorf(CodeMalformed, "reason", "only a rejection has this field"))
	}
	return reason
}

// claim returns the field's name, or "" if it is unknown or repeated.
func (f *fields) claim(name []byte) string {
	for i, known := range f.known {
		if string(name) != known {
			continue
		}
		if f.seen[i] {
			f.object(Errorf(CodeMalformed, known, "the field is given twice"))
			return ""
		}
		f.seen[i] = true
		return known
	}
	shown := string(bytes.ToValidUTF8(name[:min(len(name), 32)], []byte{'?'}))
	f.object(Errorf(CodeMalformed, shown, "unknown field: an item has only id, address, amount, treasury, if_short, cancel, approve, reject, reason, bump and release"))
	return ""
}

func (f *fields) withdrawal(n bitcoin.Network) Withdrawal {
	if f.releases {
		return f.release()
	}
	onlyID := f.cancel || f.bump > 0
	for i, seen := range f.seen[:requiredFields] {
		if wanted := i == 0 || !onlyID; wanted && !seen {
			f.object(Errorf(CodeMalformed, fieldNames[i], "the field is missing"))
		} else if !wanted && f.bump > 0 && (seen || f.reviews != "" || f.cancel) {
			f.object(Errorf(CodeMalformed, "bump", "a bump has no other fields than id and treasury"))
		} else if !wanted && (seen || f.reviews != "") {
			f.object(Errorf(CodeMalformed, "cancel", "a cancel has no other fields than id and treasury"))
		}
	}
	if f.stop && (onlyID || f.reviews != "") {
		f.object(Errorf(CodeMalformed, "if_repeat", "only a withdrawal has this field"))
	}
	if onlyID {
		f.object(CheckID(f.id))
	}
	reason := f.checkedReason()
	if f.bad != nil {
		return invalid(f.id, f.bad)
	}
	if onlyID {
		return Withdrawal{ID: f.id, Cancel: f.cancel, Bump: f.bump}
	}
	w := NewWithdrawal(n, f.id, f.address, bitcoin.Amount(f.amount))
	w.Reviews, w.Reason, w.RetryIfShort, w.StopIfRepeat = f.reviews, reason, f.retry, f.stop
	return w
}

// text returns that of a JSON string, and "" for any other value.
func (p *parser) text(value jsontext.Value) string {
	if value.Kind() != '"' {
		return ""
	}
	return string(p.unquote(value))
}

// unquote returns the text of a JSON string, valid until the next call.
func (p *parser) unquote(quoted jsontext.Value) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	// The decoder has checked the syntax. What is left is bad UTF-8, which becomes U+FFFD, and no
	// field accepts that.
	p.scratch, _ = jsontext.AppendUnquote(p.scratch[:0], quoted)
	return p.scratch
}
