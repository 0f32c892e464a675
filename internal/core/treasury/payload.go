package treasury

import (
	"encoding/binary"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/uptime"
	"quorate/internal/core/ledger"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// Limits of one payload.
const (
	MaxBatches   = 256
	MaxReports   = 256
	MaxSpans     = 4096 // in Payload.Submitted
	MaxApprovals = 4

	// Two bytes can decode into a request or a deposit, so the sums are limited too.
	MaxRequests     = request.MaxBatch           // in all batches
	MaxReportEvents = 16 * ledger.MaxEntryEvents // spans and deposits, in all reports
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
	Runs      []DepositRun // any deposits past them are treasury 0's, from outside
	Hash      [32]byte     // the ledger's hash of its feed up to this entry
	Facts     [32]byte     // what receipts say of the entry; the treasury only chains it
	Digest    [32]byte     // unless zero, it stands for all but Position: see brief.go
}

// Payload is what one block tells the treasury.
type Payload struct {
	Speaks      int            // the latest plan that the author's program knows
	Clock       int64          // the author's time, in Unix milliseconds
	Uptime      uptime.Reading // of its host, if [Treasury.TakesUptime]; it counts towards MaxSpans
	FeeRate     bitcoin.Amount // the ledger's advice, for each vbyte; 0 if unknown, or else see [Quote]
	Full        bool           // the author has no room for new requests
	Ready       uint64         // the [Closing.Amended] for which the era may end, or 0: see era.go; it counts towards MaxSpans
	Vote        Vote
	Batches     []*request.Batch
	SecondLooks []SecondLook
	Submitted   []Span // templates that the author saw in the ledger's mempool
	Reports     []Report
	Approvals   []*charter.Approval
	View        View
	Blocks      *Blocks // nil unless the author has news of its Bitcoin node
}

// Append encodes the payload.
func (p *Payload) Append(dst []byte) []byte {
	dst = appendNumbers(dst, uint64(p.Speaks), uint64(p.Clock), uint64(p.FeeRate))
	dst = codec.AppendBool(p.View.append(p.Vote.append(dst)), p.Full)
	dst = codec.AppendInt(dst, len(p.Batches))
	for _, b := range p.Batches {
		dst = b.Append(dst)
	}
	dst = codec.AppendInt(dst, len(p.SecondLooks))
	for _, l := range p.SecondLooks {
		dst = appendNumbers(dst, uint64(l.Batch), l.First)
	}
	dst = p.Blocks.append(appendSpans(dst, withUptime(withReady(p.Submitted, p.Ready), p.Uptime)))
	dst = codec.AppendInt(dst, len(p.Reports))
	for i := range p.Reports {
		if r := &p.Reports[i]; r.isBrief() {
			dst = append(appendNumbers(codec.AppendBool(dst, true), r.Position), r.Digest[:]...)
		} else {
			dst = r.append(codec.AppendBool(dst, false))
		}
	}
	dst = codec.AppendInt(dst, len(p.Approvals))
	for _, a := range p.Approvals {
		dst = a.Append(dst)
	}
	return dst
}

// ReadPayloadHead decodes the first fields of a payload, which say how its author fares, and leaves the rest unread.
func ReadPayloadHead(r *codec.Reader) *Payload {
	p := &Payload{Speaks: r.Int(maxVersion), Clock: int64(r.Uvarint()), FeeRate: bitcoin.Amount(r.Uvarint()), Vote: readVote(r), View: readView(r)}
	p.Full = r.Bool()
	return p
}

// ReadPayload decodes what [Payload.Append] wrote. It checks no signature.
func ReadPayload(r *codec.Reader, c *charter.Charter) *Payload {
	p := ReadPayloadHead(r)
	requests, events := 0, 0
	p.Batches = readList(r, MaxBatches, 1, func(r *codec.Reader) *request.Batch {
		b := request.ReadBatch(r, c.Network)
		if b == nil {
			return nil
		}
		if requests += len(b.Items); requests > MaxRequests {
			r.Fail("more than %d requests", MaxRequests)
		}
		return b
	})
	p.SecondLooks = readList(r, len(p.Batches), 2, func(r *codec.Reader) SecondLook {
		return SecondLook{r.Int(len(p.Batches) - 1), r.Uvarint()}
	})
	p.Submitted, p.Uptime = cutUptime(readSpans(r, MaxSpans))
	p.Submitted, p.Ready = cutReady(p.Submitted)
	p.Blocks = readBlocks(r)
	p.Reports = readList(r, MaxReports, 1, func(r *codec.Reader) (report Report) {
		if r.Bool() {
			report.Position = r.Uvarint()
			if r.Fill(report.Digest[:]); !report.isBrief() {
				r.Fail("a brief report has no digest")
			}
			return report
		}
		report = readReport(r)
		if events += len(report.Confirmed) + report.Deposits.Len(); events > MaxReportEvents {
			r.Fail("the reports hold more than %d events", MaxReportEvents)
		}
		return report
	})
	p.Approvals = readList(r, MaxApprovals, 1, charter.ReadApproval)
	return p
}

// An uptime is encoded as a last span of templates from here on. None has such a number, so every plan ignores it. With
// a field of its own, a liar could make blocks that only the upgraded half of a group accepts.
const uptimeSpans = 1 << 55

func withUptime(spans []Span, up uptime.Reading) []Span {
	if up.Boot == 0 {
		return spans
	}
	from := uptimeSpans + uint64(up.Boot)
	return append(slices.Clip(spans), Span{from, from + uint64(up.Millis)})
}

func cutUptime(spans []Span) ([]Span, uptime.Reading) {
	if n := len(spans) - 1; n >= 0 && spans[n].From > uptimeSpans && spans[n].From < uptimeSpans+1<<32 {
		return spans[:n], uptime.Reading{Boot: uint32(spans[n].From), Millis: int64(spans[n].To - spans[n].From)}
	}
	return spans, uptime.Reading{}
}

// Footprint returns about how many bytes the decoded payload takes, beside its encoding. That can
// be many times the encoding's size.
func (p *Payload) Footprint() int {
	const perRequest, perSpan, perDeposit, perName = 256, 48, 8, 128 // a request may hold an error, with its message
	n := perSpan * len(p.Submitted)
	if p.Blocks != nil {
		n += perSpan * len(p.Blocks.Mined)
	}
	for _, b := range p.Batches {
		n += perRequest * (1 + len(b.Items))
	}
	for _, r := range p.Reports {
		n += perSpan*(4+len(r.Confirmed)) + perDeposit*(r.Deposits.Len()+len(r.Runs))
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
func (p *Payload) Verify(c *charter.Committee) error {
	if err := request.VerifyAll(p.Batches, c.Charter.Audiences()...); err != nil {
		return err
	}
	for i, a := range p.Approvals {
		if err := c.VerifyApproval(a); err != nil {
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

// Size returns at most how many bytes the report adds to a payload.
func (p *Report) Size() int {
	return binary.MaxVarintLen64*(4+2*len(p.Confirmed)) + p.Deposits.Size() + maxRunSize*len(p.Runs) + len(p.Hash) + len(p.Facts)
}

func (p *Report) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, p.Position)
	dst = appendRuns(p.Deposits.Append(appendSpans(dst, p.Confirmed)), p.Runs)
	return append(append(dst, p.Hash[:]...), p.Facts[:]...)
}

func readReport(r *codec.Reader) Report {
	p := Report{
		Position: r.Uvarint(), Confirmed: readSpans(r, ledger.MaxEntryEvents), Deposits: bitcoin.ReadPackedCoins(r, ledger.MaxEntryEvents),
	}
	p.Runs = readRuns(r, p.Deposits.Len())
	r.Fill(p.Hash[:])
	r.Fill(p.Facts[:])
	return p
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
