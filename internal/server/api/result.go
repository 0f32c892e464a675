package api

import (
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/scratch"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// resultSize is about what one result takes.
const resultSize = 256

// A dialect is how one call's results are written.
type dialect struct {
	network      bitcoin.Network
	wholeReasons bool
}

func (c *call) dialect() dialect {
	return dialect{c.charter.Network, c.r.Header.Get(wire.HeaderWholeReasons) == wire.WithWholeReasons}
}

func (c *call) results(answers []request.Answer, receipts bool) error {
	room := scratch.Get()
	defer scratch.Put(room)
	for i := range answers {
		answers[i].Waiting = c.discreet(answers[i].Waiting)
	}
	out := appendResults(append(*room, '{'), c.dialect(), answers, !receipts)
	if receipts {
		c.prove(answers)
		out = c.appendReceipts(out, answers)
	}
	*room = append(out, "}\n"...)
	return c.succeed(*room)
}

// label has an answer name the id and the treasury that were asked for, also if nothing is recorded.
func label(a *request.Answer, treasury uint32, id string) {
	if a.ID = id; a.Status == request.Unknown {
		a.Requester = request.Qualify(treasury, "")
	}
}

// openResults returns an object with the field "results", and leaves it open.
func (c *call) openResults(answers []request.Answer) []byte {
	return appendResults(append(make([]byte, 0, (len(answers)+1)*resultSize), '{'), c.dialect(), answers, false)
}

func appendAnswers(dst []request.Answer, records []request.Record) []request.Answer {
	dst = slices.Grow(dst, len(records))
	for _, r := range records {
		dst = append(dst, request.Answer{Record: r})
	}
	return dst
}

// appendResults appends the field "results". If the caller expects times, it marks those that lack one for now.
func appendResults(out []byte, d dialect, answers []request.Answer, dated bool) []byte {
	out = append(out, `"results":[`...)
	for i := range answers {
		if i > 0 {
			out = append(out, ',')
		}
		out = appendResult(out, d, &answers[i])
		if dated && lacksTime(&answers[i].Record) {
			out = append(out[:len(out)-1], `,"undated":true}`...)
		}
	}
	return append(out, ']')
}

func lacksTime(r *request.Record) bool {
	lacks := r.ReceivedAt == 0 || r.Status == request.Confirmed && r.ConfirmedAt == 0
	return lacks && r.Status != request.Unknown && !r.Itemized
}

// appendResult appends a [wire.Result]. It is written out by hand because it runs twice for
// every withdrawal, on the core that also signs.
func appendResult(dst []byte, d dialect, a *request.Answer) []byte {
	dst = request.AppendID(append(dst, `{"id":`...), a.ID)
	dst = appendPlain(dst, `,"status":`, a.Status.String())
	treasury, name := request.SplitRequester(a.Requester)
	if treasury != 0 {
		dst = strconv.AppendUint(append(dst, `,"treasury":`...), uint64(treasury), 10)
	}
	if a.Status != request.Unknown {
		if !a.Barred() {
			dst = bitcoin.AppendAddress(append(dst, `,"address":"`...), d.network, a.Script)
			dst = strconv.AppendInt(append(dst, `","amount":`...), int64(a.Amount), 10)
		}
		if a.Status >= request.Committed && a.Status != request.Refused {
			dst, _ = a.TxID.AppendText(append(dst, `,"txid":"`...)) // it can't fail
			dst = strconv.AppendUint(append(dst, `","vout":`...), uint64(a.Vout), 10)
		}
		dst = appendPlain(dst, `,"requester":`, name)
		dst = strconv.AppendUint(append(dst, `,"number":`...), a.Number, 10)
		dst = appendFigures(dst, &a.Figures)
	}
	if a.Waiting != "" {
		dst, _ = jsontext.AppendQuote(append(dst, `,"waiting":`...), a.Waiting) // it repairs bad UTF-8
	}
	if a.Rejections != nil && d.wholeReasons {
		dst = appendValue(append(dst, `,"rejections":`...), a.Rejections)
	} else if a.Rejections != nil {
		dst = appendShortRejections(append(dst, `,"rejections":`...), a.Rejections)
	}
	if a.Adopted {
		dst = append(dst, `,"adopted":true`...)
	}
	if a.Retry {
		dst = append(dst, `,"retry":true`...)
	}
	if a.Conflict && a.Status == request.Refused {
		dst = appendPlain(dst, `,"refusal":`, string(a.Refusal))
	}
	if e := objection(a); e != nil {
		dst = appendValue(append(dst, `,"error":`...), wire.NewError(e))
	}
	return append(dst, '}')
}

// appendPlain appends a field whose text needs no escaping.
func appendPlain(dst []byte, name, text string) []byte {
	return append(append(append(append(dst, name...), '"'), text...), '"')
}

func objection(a *request.Answer) *request.Error {
	switch {
	case a.Err != nil:
		return a.Err
	case a.Ambiguous != nil:
		return a.Ambiguous
	case a.Conflict:
		return request.Refusal(request.CodeConflict)
	case a.TooLate != nil:
		return a.TooLate
	case a.Rejections != nil:
		return request.Rejected(nil) // the reasons are in the result already
	case a.Status == request.Refused:
		return request.Refusal(a.Refusal)
	}
	return nil
}
