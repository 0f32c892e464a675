// Package handover is the file in which a closed group's ids and outcomes pass to its successor.
//
// It is a line of text that names the format, a [Header], a [Bequest] for each treasury if there are several, and then
// each request in the order of their numbers, every part behind its length. A closed group has exactly one such file, and the successor's
// charter holds its SHA-256. [Writer] and [Reader] keep one request in memory at a time.
package handover

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
)

// Magic is how a file begins. The number of its format follows, and ends the line.
const Magic = "quorate handover "

// Format 2 has [Header.Unassigned]. A file with none is in format 1, so that every release exports the same bytes.
// Format 3 is that of several treasuries. Format 4 adds the fields from [Header.Salvage] on, and each payment's treasury.
// In any format, a request that was rejected ends with who did so, and why. Releases up to 0.7.0 neither write nor read that.
const format1, format2, format3, format4 = Magic + "1\n", Magic + "2\n", Magic + "3\n", Magic + "4\n"

const (
	maxHeader    = 64 << 20
	maxRecord    = 1<<10 + charter.MaxApprovers*2*(2+request.MaxReason)
	maxRequester = len("4294967295/") + charter.MaxName
	// maxVout is what a successor's records can hold. A wallet may pay more requests at once than a group
	// does, but no transaction within [bitcoin.MaxTxBytes] has so many outputs.
	maxVout = 1<<16 - 1
)

// Header says whose requests follow.
type Header struct {
	Fingerprint [32]byte // of the closed group's charter
	Address     string
	Requests    uint64
	Treasuries  uint32 // how many bequests follow; 0 if the group has one treasury
	Names       []byte // in that case its requesters and their keys, as the treasury stores them
	// Unassigned is the payments for which a salvage could prove no id. The successor pays nothing that fits one.
	Unassigned []Payment
	Salvage    charter.Salvage
	Earlier    string // these are as in [charter.Predecessor]
	Unproven   uint64
}

// NeedsSalvagePlan reports whether a successor must begin under [charter.FirstSalvagePlan] or later. An earlier
// plan would overlook some of the header.
func (h Header) NeedsSalvagePlan() bool {
	return h.Salvage != "" || h.Earlier != "" || slices.ContainsFunc(h.Unassigned, func(p Payment) bool { return p.Treasury > 0 })
}

// encode returns the earliest format that holds the header, and the header in that format.
func (h Header) encode() (format string, part []byte) {
	part = binary.AppendUvarint(codec.AppendBytes(h.Fingerprint[:], h.Address), h.Requests)
	switch {
	case h.NeedsSalvagePlan():
		format, part = format4, codec.AppendBytes(binary.AppendUvarint(AppendPayments(part, h.Unassigned), uint64(h.Treasuries)), h.Salvage)
		part = binary.AppendUvarint(codec.AppendBytes(part, h.Earlier), h.Unproven)
		for _, p := range h.Unassigned {
			part = binary.AppendUvarint(part, uint64(p.Treasury))
		}
	case h.Treasuries > 0:
		format, part = format3, binary.AppendUvarint(AppendPayments(part, h.Unassigned), uint64(h.Treasuries))
	case len(h.Unassigned) > 0:
		format, part = format2, AppendPayments(part, h.Unassigned)
	default:
		format = format1
	}
	return format, append(part, h.Names...)
}

func (h *Header) read(format string, part *codec.Reader) {
	part.Fill(h.Fingerprint[:])
	h.Address, h.Requests = string(part.Bytes(part.Len())), part.Uvarint()
	if format != format1 {
		h.Unassigned = ReadPayments(part)
	}
	if format == format3 || format == format4 {
		if h.Treasuries = uint32(part.Int(charter.MaxTreasuries)); h.Treasuries == 1 || h.Treasuries == 0 && format == format3 {
			part.Fail("it has %d treasuries", h.Treasuries)
		}
	}
	if format == format4 {
		h.Salvage, h.Earlier = charter.Salvage(part.Bytes(part.Len())), string(part.Bytes(part.Len()))
		h.Unproven = part.Uvarint()
		for i := range h.Unassigned {
			h.Unassigned[i].Treasury = uint32(part.Int(int(max(h.Treasuries, 1) - 1)))
		}
	}
	if h.Treasuries == 0 {
		h.Names = slices.Clone(part.Take(part.Len()))
	}
}

func (h Header) predecessor(sum hash.Hash) charter.Predecessor {
	return charter.Predecessor{
		Address: h.Address, Requests: h.Requests, Digest: [32]byte(sum.Sum(nil)), Treasuries: h.Treasuries,
		Salvage: h.Salvage, Earlier: h.Earlier, Unproven: h.Unproven,
	}
}

// Writer writes a file. It keeps its first error for [Writer.Close].
type Writer struct {
	header   Header
	out      *bufio.Writer
	sum      hash.Hash
	written  uint64
	bequests uint32
	scratch  []byte
	err      error
}

// NewWriter begins a file.
func NewWriter(to io.Writer, h Header) *Writer {
	w := &Writer{header: h, sum: sha256.New()}
	w.out = bufio.NewWriter(io.MultiWriter(to, w.sum))
	if n := len(h.Unassigned); n > MaxUnassigned {
		w.err = fmt.Errorf("%d payments have no id, and a handover holds at most %d such", n, MaxUnassigned)
		return w
	}
	format, part := h.encode()
	_, w.err = w.out.Write(codec.AppendBytes([]byte(format), part))
	return w
}

// Bequeath writes the next treasury. All come before the first request.
func (w *Writer) Bequeath(b *Bequest) error {
	if w.bequests++; w.err == nil && w.written > 0 {
		w.err = errors.New("a treasury came after a request")
	}
	if w.err == nil {
		_, w.err = w.out.Write(codec.AppendBytes(nil, b.Append(nil)))
	}
	return w.err
}

// Add writes the next request. It must be confirmed, refused, or received and never to be paid.
func (w *Writer) Add(r *request.Record) error {
	if w.written++; w.err == nil && (r.Number != w.written || r.Number > w.header.Requests) {
		w.err = fmt.Errorf("request %d came in place %d of %d", r.Number, w.written, w.header.Requests)
	}
	b := codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(w.scratch[:0], r.Requester), r.ID), r.Script)
	b = append(binary.AppendUvarint(b, uint64(r.Amount)), r.Status.Stored())
	switch r.Status {
	case request.Confirmed:
		if r.Vout > maxVout {
			w.err = fmt.Errorf("request %d has the vout %d, above the limit of %d", r.Number, r.Vout, maxVout)
		}
		b = binary.AppendUvarint(append(b, r.TxID[:]...), uint64(r.Vout))
	case request.Refused:
		b = appendRejections(codec.AppendBytes(b, r.Refusal), r.Rejections)
	case request.Received:
	default:
		w.err = fmt.Errorf("request %d is still %v", r.Number, r.Status)
	}
	if w.scratch = b; w.err == nil {
		_, w.err = w.out.Write(codec.AppendBytes(w.out.AvailableBuffer(), b))
	}
	return w.err
}

// Close ends the file, and returns what a successor's charter says of it.
func (w *Writer) Close() (charter.Predecessor, error) {
	if w.err == nil && w.written != w.header.Requests {
		w.err = fmt.Errorf("only %d of %d requests came", w.written, w.header.Requests)
	}
	if w.err == nil && w.bequests != w.header.Treasuries {
		w.err = fmt.Errorf("%d of %d treasuries came", w.bequests, w.header.Treasuries)
	}
	err := errors.Join(w.err, w.out.Flush())
	return w.header.predecessor(w.sum), err
}

// Reader reads a file.
type Reader struct {
	Header
	in       *bufio.Reader
	bequests uint32 // read so far
	sum      hash.Hash
	scratch  []byte
}

// NewReader reads the header.
func NewReader(from io.Reader) (*Reader, error) {
	r := &Reader{sum: sha256.New()}
	r.in = bufio.NewReaderSize(io.TeeReader(from, r.sum), 1<<16)
	format := make([]byte, len(format1))
	if _, err := io.ReadFull(r.in, format); err != nil || !slices.Contains([]string{format1, format2, format3, format4}, string(format)) {
		return nil, errors.New("it is not a handover file in a format that this program knows")
	}
	if err := r.part(maxHeader, func(part *codec.Reader) { r.read(string(format), part) }); err != nil {
		return nil, fmt.Errorf("the handover's header: %w", err)
	}
	return r, nil
}

// Bequests gives visit each treasury that is yet to be read, with its number.
func (r *Reader) Bequests(visit func(uint32, *Bequest) error) error {
	for ; r.bequests < r.Treasuries; r.bequests++ {
		var b *Bequest
		err := r.part(maxHeader, func(part *codec.Reader) { b = ReadBequest(part) })
		if err == nil {
			err = visit(r.bequests, b)
		}
		if err != nil {
			return fmt.Errorf("treasury %d of the handover: %w", r.bequests, err)
		}
	}
	return nil
}

// Each gives visit every request, and then returns what a successor's charter says of the file. A
// request's script is valid only during that call.
func (r *Reader) Each(visit func(*request.Record) error) (charter.Predecessor, error) {
	if err := r.Bequests(func(uint32, *Bequest) error { return nil }); err != nil {
		return charter.Predecessor{}, err
	}
	var record request.Record
	for number := uint64(1); number <= r.Requests; number++ {
		err := r.part(maxRecord, func(part *codec.Reader) { record = readRecord(part, number) })
		if err == nil {
			err = visit(&record)
		}
		if err != nil {
			return charter.Predecessor{}, fmt.Errorf("request %d of the handover: %w", number, err)
		}
	}
	switch _, err := r.in.ReadByte(); {
	case err == nil:
		return charter.Predecessor{}, errors.New("the handover goes on after its last request")
	case !errors.Is(err, io.EOF):
		return charter.Predecessor{}, err
	}
	return r.predecessor(r.sum), nil
}

func (r *Reader) part(limit uint64, decode func(*codec.Reader)) error {
	size, err := binary.ReadUvarint(r.in)
	if err == nil && size > limit {
		return fmt.Errorf("%d bytes are more than the limit of %d", size, limit)
	}
	if err == nil {
		r.scratch = slices.Grow(r.scratch[:0], int(size))[:size]
		_, err = io.ReadFull(r.in, r.scratch)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the file is cut short")
	} else if err != nil {
		return err
	}
	part := codec.NewReader(r.scratch)
	decode(part)
	return part.Close()
}

func readRecord(part *codec.Reader, number uint64) request.Record {
	r := request.Record{
		Number: number, Requester: string(part.Bytes(maxRequester)), ID: string(part.Bytes(request.MaxID)),
		Script: part.Bytes(bitcoin.MaxScript), Amount: bitcoin.ReadAmount(part), Status: request.StatusOf(part.Byte()),
	}
	switch r.Status {
	case request.Confirmed:
		part.Fill(r.TxID[:])
		r.Vout = uint32(part.Int(maxVout))
	case request.Refused:
		r.Refusal = request.Code(part.Bytes(part.Len()))
		r.Rejections = readRejections(part, r.Refusal)
	case request.Received:
	default:
		part.Fail("it is %v", r.Status)
	}
	return r
}

func appendRejections(dst []byte, all []request.Rejection) []byte {
	for _, no := range all {
		dst = codec.AppendBytes(codec.AppendBytes(dst, no.By), no.Reason)
	}
	return dst
}

// readRejections takes the rest of a cancelled request's part.
func readRejections(part *codec.Reader, refusal request.Code) (all []request.Rejection) {
	for refusal == request.CodeCancelled && part.Len() > 0 && len(all) < charter.MaxApprovers {
		all = append(all, request.Rejection{By: string(part.Bytes(request.MaxReason)), Reason: string(part.Bytes(request.MaxReason))})
	}
	return all
}
