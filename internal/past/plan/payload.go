package plan

import (
	"encoding/binary"
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/past/oldchange"
)

// Limits of one payload.
const (
	MaxBatches   = 256
	MaxReports   = 256
	MaxSpans     = 4096 // in Payload.Submitted
	MaxApprovals = 4

	// Two bytes can decode into a request or a deposit, so the sums are limited too.
	MaxRequests         = request.MaxBatch           // in all batches
	MaxReportEvents     = 16 * ledger.MaxEntryEvents // spans and deposits, in all reports
	format1ReportEvents = 5 * ledger.MaxEntryEvents
)

// ReportWindow is how far ahead of [Treasury.Position] a report still counts.
const ReportWindow = 4096

// Vote proposes the hash chain's value after an epoch.
type Vote struct {
	Epoch uint64
	Hash  [32]byte
}

// Report is one entry of the ledger's confirmed feed, with its spends as template numbers.
type Report struct {
	Position  uint64
	Confirmed []Span // ascending
	Deposits  bitcoin.PackedCoins

	// Format 1 has neither of these.
	Hash  [32]byte // the ledger's hash of its feed up to this entry
	Facts [32]byte // what receipts say of the entry; the treasury only chains it
}

// Payload is what one block tells the treasury.
type Payload struct {
	Speaks    int            // the latest rules that the author's program knows; 0 means 1
	Clock     int64          // the author's time, in Unix milliseconds
	FeeRate   bitcoin.Amount // the ledger's advice, for each vbyte; 0 if unknown
	Vote      Vote
	Batches   []*request.Batch
	Submitted []Span // templates that the author saw in the ledger's mempool; then see [Payload.MarkSecondLook]
	Reports   []Report
	Approvals []*oldchange.Approval
	View      View // format 1 has none
}

// Append encodes the payload: in format 1 if it speaks rules 1, and otherwise in format 2.
func (p *Payload) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(p.Clock))
	dst = binary.AppendUvarint(dst, uint64(p.FeeRate))
	dst = p.Vote.append(dst)
	dst = codec.AppendInt(dst, len(p.Batches))
	for _, b := range p.Batches {
		dst = b.AppendSingle(dst)
	}
	dst = appendSpans(dst, p.Submitted)
	dst = codec.AppendInt(dst, len(p.Reports))
	for i := range p.Reports {
		dst = p.Reports[i].append(dst)
	}
	dst = codec.AppendInt(dst, len(p.Approvals))
	for _, a := range p.Approvals {
		dst = a.Append(dst)
	}
	if p.Speaks <= 1 {
		return dst
	}
	dst = p.View.append(codec.AppendInt(dst, p.Speaks))
	for i := range p.Reports {
		dst = p.Reports[i].appendHashes(dst)
	}
	return dst
}

// ReadPayload decodes what [Payload.Append] wrote in that format. It checks no signature.
func ReadPayload(r *codec.Reader, c *charter.Charter, format int) *Payload {
	p := &Payload{Speaks: 1, Clock: int64(r.Uvarint()), FeeRate: bitcoin.Amount(r.Uvarint()), Vote: readVote(r)}
	requests, events, maxEvents := 0, 0, MaxReportEvents
	if format == 1 {
		maxEvents = format1ReportEvents
	}
	p.Batches = readList(r, MaxBatches, 1, func(r *codec.Reader) *request.Batch {
		b := request.ReadSingleBatch(r, c.Network)
		if b == nil {
			return nil
		}
		if requests += len(b.Items); requests > MaxRequests {
			r.Fail("more than %d requests", MaxRequests)
		}
		return b
	})
	p.Submitted = readSpans(r, MaxSpans)
	p.Reports = readList(r, MaxReports, 1, func(r *codec.Reader) Report {
		report := readReport(r)
		if events += len(report.Confirmed) + report.Deposits.Len(); events > maxEvents {
			r.Fail("the reports hold more than %d events", maxEvents)
		}
		return report
	})
	p.Approvals = readList(r, MaxApprovals, 1, oldchange.ReadApproval)
	if format == 1 {
		return p
	}
	p.Speaks, p.View = r.Int(maxVersion), readView(r)
	if format != 2 || p.Speaks < 2 {
		r.Fail("a payload in format %d speaks rules %d", format, p.Speaks)
	}
	for i := range p.Reports {
		p.Reports[i].readHashes(r)
	}
	return p
}

// Footprint returns about how many bytes the decoded payload takes, beside its encoding. That can
// be many times the encoding's size.
func (p *Payload) Footprint() int {
	const perRequest, perSpan, perDeposit, perName = 256, 48, 8, 128 // a request may hold an error, with its message
	n := perSpan * len(p.Submitted)
	for _, b := range p.Batches {
		n += perRequest * (1 + len(b.Items))
	}
	for _, r := range p.Reports {
		n += perSpan*(3+len(r.Confirmed)) + perDeposit*r.Deposits.Len()
	}
	for _, a := range p.Approvals {
		if policy := a.Change.Policy; policy != nil {
			n += perName * (len(policy.Requesters) + len(policy.Allow) + len(policy.Deny))
		}
	}
	return n
}

// Verify checks the signatures of the payload's batches and approvals. [Treasury.Apply] relies
// on it, and checks only that a batch's key belongs to a current requester.
func (p *Payload) Verify(c *charter.Charter) error {
	for i, b := range p.Batches {
		if err := b.Verify(c.Audiences()...); err != nil {
			return fmt.Errorf("batch %d: %w", i, err)
		}
	}
	for i, a := range p.Approvals {
		if err := a.Verify(c); err != nil {
			return fmt.Errorf("approval %d: %w", i, err)
		}
	}
	return nil
}

func (v Vote) append(dst []byte) []byte {
	return append(binary.AppendUvarint(dst, v.Epoch), v.Hash[:]...)
}

func readVote(r *codec.Reader) Vote {
	v := Vote{Epoch: r.Uvarint()}
	r.Fill(v.Hash[:])
	return v
}

func (p *Report) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, p.Position)
	return p.Deposits.Append(appendSpans(dst, p.Confirmed))
}

func readReport(r *codec.Reader) Report {
	return Report{
		Position: r.Uvarint(), Confirmed: readSpans(r, ledger.MaxEntryEvents), Deposits: bitcoin.ReadPlainCoins(r, ledger.MaxEntryEvents),
	}
}

func (p *Report) appendHashes(dst []byte) []byte {
	return append(append(dst, p.Hash[:]...), p.Facts[:]...)
}

func (p *Report) readHashes(r *codec.Reader) {
	r.Fill(p.Hash[:])
	r.Fill(p.Facts[:])
}

// readList reads a count and that many items, each of at least itemSize bytes.
func readList[T any](r *codec.Reader, limit, itemSize int, read func(*codec.Reader) T) []T {
	n := r.Count(limit, itemSize)
	if n == 0 {
		return nil
	}
	list := make([]T, 0, n)
	for len(list) < n && r.Err() == nil {
		list = append(list, read(r))
	}
	return list
}
