package catchup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
)

// The history log is keyed by epoch. It holds each epoch's record, and a certificate after each checkpoint
// and each chunk from a peer. Records in format 1 begin with neither prefix. No certificate covers them, so they
// are never served.
var (
	epochPrefix       = []byte{0, 1}
	certificatePrefix = []byte{0, 2}
)

// minRecord is less than any record takes: its step alone has four hashes.
const minRecord = 4 * sha256.Size

// Record is what history keeps of an epoch: its blocks' places and payloads, without the references
// and signatures that were needed only to order them.
type Record struct {
	order.Epoch
	Step
}

// Append appends the record as the log holds it.
func (r *Record) Append(dst []byte) []byte {
	dst = appendHeader(r.append(append(dst, epochPrefix...)), r.Epoch)
	for _, b := range r.Blocks {
		dst = codec.AppendBytes(appendPlace(dst, r.Epoch, b), b.Payload)
	}
	return dst
}

func appendHeader(dst []byte, e order.Epoch) []byte {
	return codec.AppendInt(codec.AppendInt(binary.AppendUvarint(dst, e.Round), int(e.Slots)), len(e.Blocks))
}

func appendPlace(dst []byte, e order.Epoch, b *order.Block) []byte {
	return codec.AppendInt(codec.AppendInt(binary.AppendUvarint(dst, e.Round-b.Round), b.Author), b.Format)
}

// IsRecord reports whether an entry of the log is an epoch's record.
func IsRecord(data []byte) bool { return bytes.HasPrefix(data, epochPrefix) }

// DecodeRecord undoes [Record.Append]. The blocks have only a place, a format and a payload.
func DecodeRecord(g *order.Group, data []byte) (*Record, error) {
	in := codec.NewReader(data)
	if !bytes.Equal(in.Take(len(epochPrefix)), epochPrefix) {
		in.Fail("not an epoch")
	}
	r := &Record{Step: readStep(in), Epoch: order.Epoch{Round: order.ReadRound(in), Slots: g.ReadSet(in)}}
	for range in.Count(int(g.Depth+1)*len(g.Keys), 4) {
		ref := order.Ref{Round: r.Round - uint64(in.Int(int(min(g.Depth, r.Round)))), Author: in.Int(len(g.Keys) - 1)}
		b := &order.Block{Ref: ref, Format: in.Int(order.BlockFormat), Payload: in.Bytes(order.MaxPayload)}
		if !b.LeftOut() {
			b.PayloadHash = sha256.Sum256(b.Payload)
		} else if len(b.Payload) > 0 {
			in.Fail("a block that was left out has a payload")
		}
		r.Blocks = append(r.Blocks, b)
	}
	if OrderHash(r.Epoch) != r.Order {
		in.Fail("its blocks don't have its hash")
	}
	if err := in.Close(); err != nil {
		return nil, fmt.Errorf("record of an epoch: %w", err)
	}
	return r, nil
}

// Certified is the certificate of the chain's head after an epoch.
type Certified struct {
	Epoch uint64
	receipt.Certificate
}

// Store appends c to the history log.
func (c *Certified) Store(history store.Log) error {
	return history.Append(c.Epoch, c.Append(slices.Clone(certificatePrefix)))
}

// StoredCertificate returns the certificate in an entry of the log, if it holds one.
func StoredCertificate(data []byte) (receipt.Certificate, bool) {
	certificate, ok := bytes.CutPrefix(data, certificatePrefix)
	if !ok {
		return receipt.Certificate{}, false
	}
	r := codec.NewReader(certificate)
	return receipt.ReadCertificate(r), r.Close() == nil
}

// chunker gathers a chunk of history: about size bytes of records, an empty one, and the certificate
// of the head after them. That is a later certificate, with the links that lead to it.
type chunker struct {
	group  [32]byte
	size   int
	latest Certified  // the last that the signer holds
	last   *Certified // of the same peer's last chunk, which this one replaces

	next  uint64 // the next epoch to read
	chunk []byte
	end   uint64         // the last epoch in it
	links []receipt.Hash // of the epochs read after the chunk was full
	done  bool
}

// historyChunk returns nil if the log lacks one of the epochs that it needs.
func historyChunk(log store.Log, c chunker) ([]byte, error) {
	if c.next > c.latest.Epoch {
		return nil, nil
	}
	c.end = c.next - 1
	if err := log.Read(c.next, c.take); err != nil || !c.done {
		return nil, err
	}
	return c.chunk, nil
}

// take reports whether it wants another entry. After a power loss the log may repeat some epochs, and
// after a copy of the state it has a gap.
func (c *chunker) take(epoch uint64, data []byte) bool {
	full := len(c.links) > 0 || len(c.chunk) >= c.size
	// The next stored certificate may lie many chunks ahead. The last chunk's has the links that lead there.
	if known := c.next - 1 - c.last.Epoch; full && len(c.links) == 0 && c.last.Epoch < c.next && known < uint64(len(c.last.Links)) {
		c.finish(receipt.Certificate{Links: c.last.Links[known:], Statements: c.last.Statements})
		return false
	}
	switch certificate, certifies := StoredCertificate(data); {
	case certifies && full && epoch < c.next && epoch+1+uint64(len(c.links)) >= c.next:
		c.links = c.links[:uint64(len(c.links))+epoch+1-c.next]
		c.finish(certificate)
		return false
	case certifies || epoch < c.next:
		return true
	case epoch > c.next || !IsRecord(data):
		return false
	case !full && len(c.chunk)+len(data) <= maxRecords:
		c.chunk, c.end = codec.AppendBytes(c.chunk, data), epoch
	default:
		c.links = append(c.links, digestOf(c.group, data))
	}
	c.next++
	if epoch == c.latest.Epoch {
		c.finish(c.latest.Certificate)
	}
	return !c.done
}

// digestOf returns the digest of the link that a record claims to be, without reading its blocks.
func digestOf(group [32]byte, record []byte) receipt.Hash {
	step := readStep(codec.NewReader(bytes.TrimPrefix(record, epochPrefix)))
	return step.digest(group)
}

func (c *chunker) finish(later receipt.Certificate) {
	later.Links = append(c.links, later.Links...)
	*c.last = Certified{Epoch: c.end, Certificate: later}
	c.chunk, c.done = later.Append(codec.AppendBytes(c.chunk, "")), true
}

// History is certified epochs.
type History struct {
	Records []*Record
	receipt.Certificate

	head receipt.Head // after the records
	size int          // of the records; anyone can pad a certificate
}

// checkChunk returns the history from epoch next on in a chunk, if the chunk is certified to follow from
// head. It decodes no block until then, since that costs many times the bytes that a liar would send.
func checkChunk(g *order.Group, v *receipt.Verifier, head receipt.Head, next uint64, chunk []byte) (h History, ok bool) {
	var news [][]byte
	r := codec.NewReader(chunk)
	for data := r.Bytes(MaxBody); len(data) >= minRecord; data = r.Bytes(MaxBody) {
		head = head.Next(digestOf(g.ID, data))
		if head.Height >= next {
			news = append(news, data)
		}
	}
	h.head, h.Certificate = head, receipt.ReadCertificate(r)
	if r.Close() != nil || v.CheckCertificate(receipt.Outcomes, head, &h.Certificate) != nil {
		return History{}, false
	}
	for _, data := range news {
		record, err := DecodeRecord(g, data)
		if err != nil {
			return History{}, false
		}
		h.Records, h.size = append(h.Records, record), h.size+len(data)
	}
	return h, true
}
