package client

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"quorate/internal/server/api/wire"
)

// unmarshalResults decodes text into answer, of which list is the field "results". The JSON decoder took a fifth
// of a busy client, so it gets only the rest of the text if the results are all usual.
func unmarshalResults(text []byte, answer any, list *[]Result) error {
	results, others, ok := cutUsual(text, (*list)[:0])
	if !ok {
		return json.Unmarshal(text, answer)
	}
	err := json.Unmarshal(others, answer)
	*list = results
	return err
}

// cutUsual appends the results to list, and returns the text with none. It reads only received and confirmed ones
// as signers write them: fields in order, no spaces, no escapes. It judges no other text.
func cutUsual(text []byte, list []Result) (results []Result, others []byte, ok bool) {
	r := usualReader{rest: text}
	r.expect(`{`)
	if r.skip(`"position":`) {
		r.number(math.MaxInt64)
		r.expect(`,`)
	}
	r.expect(`"results":[`)
	head := text[:len(text)-len(r.rest)]
	for more := true; more && !r.failed; more = r.skip(`,`) {
		list = append(list, r.result())
	}
	if r.failed || !bytes.HasPrefix(r.rest, []byte(`]`)) {
		return nil, nil, false
	}
	return list, slices.Concat(head, r.rest), true
}

// usualReader reads on after a failure, and what it then returns means nothing.
type usualReader struct {
	rest   []byte
	failed bool
}

func (r *usualReader) result() (out wire.Result) {
	r.expect(`{"id":`)
	id := r.text()
	if out.Status = Received; !r.skip(`,"status":"received","address":`) {
		out.Status = Confirmed
		r.expect(`,"status":"confirmed","address":`)
	}
	address := r.text()
	r.expect(`,"amount":`)
	out.Amount = int64(r.number(math.MaxInt64))
	var txid []byte
	if r.skip(`,"txid":`) {
		txid = r.text()
		r.expect(`,"vout":`)
		out.Vout = uint32(r.number(math.MaxUint32))
	}
	r.expect(`,"requester":`)
	requester := r.text()
	r.expect(`,"number":`)
	out.Number = r.number(math.MaxInt64)
	if r.skip(`,"fee":`) {
		out.Fee = int64(r.number(math.MaxInt64))
	}
	out.ReceivedAt, out.ConfirmedAt = r.time(`,"received_at":`), r.time(`,"confirmed_at":`)
	out.Retry = r.skip(`,"retry":true`)
	r.expect(`}`)

	// The texts share an allocation.
	all := string(id) + string(address) + string(txid) + string(requester)
	out.ID, all = all[:len(id)], all[len(id):]
	out.Address, all = all[:len(address)], all[len(address):]
	out.TxID, out.Requester = all[:len(txid)], all[len(txid):]
	return out
}

// skip reports whether prefix comes next, and passes over it if so.
func (r *usualReader) skip(prefix string) bool {
	if len(r.rest) < len(prefix) || string(r.rest[:len(prefix)]) != prefix {
		return false
	}
	r.rest = r.rest[len(prefix):]
	return true
}

func (r *usualReader) expect(prefix string) {
	if !r.skip(prefix) {
		r.failed = true
	}
}

// text reads a string of printable ASCII.
func (r *usualReader) text() []byte {
	r.expect(`"`)
	text, rest, closed := bytes.Cut(r.rest, []byte(`"`))
	for _, c := range text {
		if c < ' ' || c > '~' || c == '\\' {
			r.failed = true
		}
	}
	r.rest, r.failed = rest, r.failed || !closed
	return text
}

// time reads a field with a time in UTC and whole seconds, if that comes next.
func (r *usualReader) time(name string) (t time.Time) {
	if r.skip(name) {
		text := r.text()
		r.failed = r.failed || len(text) != len("2006-01-02T15:04:05Z") || text[13] != ':' || t.UnmarshalText(text) != nil
	}
	return t
}

// number leaves a further digit, a fraction or an exponent for the next step to fail on.
func (r *usualReader) number(most uint64) (n uint64) {
	const maxDigits = 18 // which can't overflow
	digits := 0
	for ; digits < min(len(r.rest), maxDigits) && r.rest[digits]-'0' <= 9; digits++ {
		n = 10*n + uint64(r.rest[digits]-'0')
	}
	if digits == 0 || digits > 1 && r.rest[0] == '0' || n > most {
		r.failed = true
	}
	r.rest = r.rest[digits:]
	return n
}
