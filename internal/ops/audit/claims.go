package audit

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
)

// The join compares requests and payments in their encoded form, so most
// records are never taken apart.
type (
	// name is a treasury, a requester and an id.
	name []byte
	// payment is a treasury, a script and an amount.
	payment []byte
)

func appendName(dst []byte, c *Claim) name {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendInt(dst, c.Treasury), c.Requester), c.ID)
}

func (n name) String() string {
	r := codec.NewReader(n)
	treasury, requester, id := r.Uvarint(), r.Bytes(len(n)), r.Bytes(len(n))
	if len(requester) > 0 {
		return fmt.Sprintf("request %q of %s to treasury %d", id, requester, treasury)
	}
	return fmt.Sprintf("request %q to treasury %d", id, treasury)
}

func appendPayment(dst []byte, treasury int, script []byte, amount bitcoin.Amount) payment {
	return binary.AppendUvarint(codec.AppendBytes(codec.AppendInt(dst, treasury), script), uint64(amount))
}

func (p payment) fields() (treasury int, script []byte, amount uint64) {
	r := codec.NewReader(p)
	return r.Int(math.MaxInt), r.Bytes(len(p)), r.Uvarint()
}

func (p payment) String() string {
	treasury, script, amount := p.fields()
	return fmt.Sprintf("%d satoshis from treasury %d to script %x", amount, treasury, script)
}

// answer is a claim as the join reads it.
type answer struct {
	payment      payment
	outcome      Outcome
	acknowledged bool
	paid         bitcoin.Outpoint
	row          uint64
}

// Claim adds to the clients' record. The claims to one id should come in the
// order in which they were sent.
func (a *Audit) Claim(c Claim) {
	var buffers [3][192]byte
	name := appendName(buffers[0][:0], &c)
	record := codec.AppendBytes(buffers[2][:0], name)
	record = codec.AppendBytes(record, appendPayment(buffers[1][:0], c.Treasury, c.Script, c.Amount))
	record = codec.AppendBool(append(record, byte(c.Outcome)), c.Acknowledged || c.Outcome == Confirmed)
	a.claims.add(name, binary.AppendUvarint(appendOutpoint(record, c.Paid), c.Row))
}

func readAnswer(r *codec.Reader) answer {
	return answer{payment: r.Bytes(r.Len()), outcome: Outcome(r.Byte()), acknowledged: r.Bool(), paid: readOutpoint(r), row: r.Uvarint()}
}

func appendOutpoint(dst []byte, o bitcoin.Outpoint) []byte {
	return binary.AppendUvarint(append(dst, o.TxID[:]...), uint64(o.Index))
}

func readOutpoint(r *codec.Reader) (o bitcoin.Outpoint) {
	r.Fill(o.TxID[:])
	o.Index = uint32(r.Uvarint())
	return o
}

// due is what the ledger may hold for one request: at most one output,
// which makes one of the payments.
type due struct {
	name     name
	payments []payment
	must     bool // the request was acknowledged
}

// claimed is an id and its answers.
type claimed struct {
	name    name
	answers []answer
}

// reduceClaims turns the claims to each id of a part into at most one due.
func (a *auditor) reduceClaims(part int) error {
	requests := a.requests[:0]
	clear(a.places)
	err := a.claims.each(part, &a.buffers[0], func(r *codec.Reader) {
		name := r.Bytes(r.Len())
		place, ok := a.places[string(name)]
		if !ok {
			place, a.places[string(name)] = len(requests), len(requests)
			requests = slices.Grow(requests, 1)[:place+1]
			requests[place] = claimed{name, requests[place].answers[:0]}
		}
		requests[place].answers = append(requests[place].answers, readAnswer(r))
	})
	if err != nil {
		return err
	}
	for _, r := range requests {
		a.reduce(r.name, r.answers)
	}
	a.requests = requests
	a.report.Requests += uint64(len(requests))
	return nil
}

// reduce checks the answers to one id against each other, and notes its due.
func (a *auditor) reduce(name name, answers []answer) {
	// The content that stands is known from any answer but conflict or unknown.
	var stands payment
	var paid bitcoin.Outpoint
	var none bitcoin.TxID
	var acknowledged, refused, confirmed bool
	for _, x := range answers {
		if !x.acknowledged && x.outcome != Refused && x.paid.TxID == none {
			continue
		}
		if stands == nil {
			stands = x.payment
		} else if !bytes.Equal(stands, x.payment) {
			a.report.Fail(Contradiction, "%v was recorded both as %v and as %v", name, stands, x.payment)
		}
		if paid.TxID == none {
			paid = x.paid
		} else if x.paid.TxID != none && x.paid != paid {
			a.report.Fail(DoublePayment, "%v was given outputs %v and %v", name, paid.Text(), x.paid.Text())
		}
		if confirmed && x.outcome == Confirmed {
			a.repeats = append(a.repeats, x.row)
		}
		acknowledged = acknowledged || x.acknowledged
		refused = refused || x.outcome == Refused
		confirmed = confirmed || x.outcome == Confirmed
	}
	possible := possiblePayments(answers, stands)
	if refused && acknowledged {
		a.report.Fail(Contradiction, "%v was both acknowledged and refused", name)
	}
	switch {
	case len(possible) == 0:
		a.report.Fail(Contradiction, "%v was told of a conflict, but no other content can stand under its id", name)
	case refused && !acknowledged: // nothing is due
	case paid.TxID != none:
		record := codec.AppendBytes(codec.AppendBytes(appendOutpoint(a.record[:0], paid), name), stands)
		a.record = codec.AppendBool(record, acknowledged)
		a.dues.add(paid.TxID[:], a.record)
	default:
		for i := range possible {
			possible[i] = slices.Clone(possible[i])
		}
		a.loose = append(a.loose, due{slices.Clone(name), possible, acknowledged})
	}
}

// possiblePayments returns the contents that may stand under an id: the one
// that is known to, or else any that was sent, less those told of a conflict.
func possiblePayments(answers []answer, stands payment) []payment {
	if len(answers) == 1 && answers[0].outcome != Conflict {
		return []payment{answers[0].payment}
	}
	settled := map[string]bool{}
	for _, x := range answers {
		if x.outcome == Conflict {
			settled[string(x.payment)] = true
		}
	}
	var possible []payment
	for _, x := range answers {
		if !settled[string(x.payment)] && (stands == nil || bytes.Equal(stands, x.payment)) {
			settled[string(x.payment)] = true
			possible = append(possible, x.payment)
		}
	}
	return possible
}
