// Package handover reads the file in which a closed group's ids and outcomes pass to its successor.
//
// It is a line of text that names the format, a [Header], and then each request in the order of their
// numbers, every part behind its length. A closed group has exactly one such file, and the successor's
// charter holds its SHA-256. [Reader] keeps one request in memory at a time.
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

// Magic is how a file begins.
const Magic = "quorate handover 1\n"

const (
	maxHeader = 64 << 20
	maxRecord = 1 << 10
	// maxVout is what a successor's records can hold. A wallet may pay more requests at once than a group
	// does, but no transaction within [bitcoin.MaxTxBytes] has so many outputs.
	maxVout = 1<<16 - 1
)

// Header says whose requests follow.
type Header struct {
	Fingerprint [32]byte // of the closed group's charter
	Address     string
	Requests    uint64
	Names       []byte // its requesters and their keys, as the treasury stores them
}

func (h Header) predecessor(sum hash.Hash) charter.Predecessor {
	return charter.Predecessor{Address: h.Address, Requests: h.Requests, Digest: [32]byte(sum.Sum(nil))}
}

// Reader reads a file.
type Reader struct {
	Header
	in      *bufio.Reader
	sum     hash.Hash
	scratch []byte
}

// NewReader reads the header.
func NewReader(from io.Reader) (*Reader, error) {
	r := &Reader{sum: sha256.New()}
	r.in = bufio.NewReaderSize(io.TeeReader(from, r.sum), 1<<16)
	magic := make([]byte, len(Magic))
	if _, err := io.ReadFull(r.in, magic); err != nil || string(magic) != Magic {
		return nil, errors.New("it is not a handover file in a format that this program knows")
	}
	err := r.part(maxHeader, func(part *codec.Reader) {
		part.Fill(r.Fingerprint[:])
		r.Address, r.Requests = string(part.Bytes(part.Len())), part.Uvarint()
		r.Names = slices.Clone(part.Take(part.Len()))
	})
	if err != nil {
		return nil, fmt.Errorf("the handover's header: %w", err)
	}
	return r, nil
}

// Each gives visit every request, and then returns what a successor's charter says of the file. A
// request's script is valid only during that call.
func (r *Reader) Each(visit func(*request.Record) error) (charter.Predecessor, error) {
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
		Number: number, Requester: string(part.Bytes(charter.MaxName)), ID: string(part.Bytes(request.MaxID)),
		Script: part.Bytes(bitcoin.MaxScript), Amount: bitcoin.ReadAmount(part), Status: request.StatusOf(part.Byte()),
	}
	switch r.Status {
	case request.Confirmed:
		part.Fill(r.TxID[:])
		r.Vout = uint32(part.Int(maxVout))
	case request.Refused:
		r.Refusal = request.Code(part.Bytes(part.Len()))
	case request.Received:
	default:
		part.Fail("it is %v", r.Status)
	}
	return r
}
