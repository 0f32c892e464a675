package replica

import (
	"crypto/sha256"
	"encoding/binary"

	"quorate/internal/base/codec"
	"quorate/internal/core/attest"
	"quorate/internal/core/group"
	"quorate/internal/core/receipt"
)

// A trace has some figures that only grow within one history, and a hash of the last request. Any later state of that history
// can check both, however it came by its past. See [group.Tracer].
//
// It ends with the latest milestone. A signer whose backup is ahead shows that to its peers, who halt if they have forgotten it.

// requestMark stands for the request with a number. Its hash is zero if there is none, or it has left the disk.
type requestMark struct {
	number uint64
	hash   [32]byte
}

func (r *running) markRequest(number uint64) (requestMark, error) {
	m := requestMark{number: number}
	record, err := planBooks{r.plan}.Request(number)
	if isAbsent(err) || number == 0 {
		return m, nil
	}
	m.hash = sha256.Sum256(binary.AppendUvarint(codec.AppendBytes(codec.AppendBytes(nil, record.ID), record.Script), uint64(record.Amount)))
	return m, err
}

// growingFigures begin with the number of requests.
type growingFigures [6]uint64

func (r *running) growingFigures() growingFigures {
	s := r.plan.Status()
	return growingFigures{s.Requests, s.Refusals, s.Extent.Templates, s.Extent.Confirmed, s.First.Rules.Version, s.GroupRules.Version}
}

func (r *running) Trace(of *attest.Link[group.Link]) (trace []byte, _ error) {
	figures := figuresOf(of).growing
	if r.lastRequest.number != figures[0] {
		last, err := r.markRequest(figures[0])
		if err != nil {
			return nil, err
		}
		r.lastRequest = last
	}
	trace = make([]byte, 0, r.traceSize+64)
	for _, n := range figures {
		trace = binary.AppendUvarint(trace, n)
	}
	trace = append(trace, r.lastRequest.hash[:]...)
	if m := r.milestones.latest; m != nil {
		trace = m.Append(trace)
	}
	r.traceSize = len(trace)
	return trace, nil
}

// traced is a decoded trace.
type traced struct {
	figures   growingFigures
	request   [32]byte
	milestone []byte
}

func readTrace(trace []byte) (t traced) {
	r := codec.NewReader(trace)
	for i := range t.figures {
		t.figures[i] = r.Uvarint()
	}
	r.Fill(t.request[:])
	t.milestone = r.Take(r.Len())
	return t
}

// lackedMilestone returns the latest in the signer's backup, if that is ahead of its disk. Otherwise it returns nil.
func (r *running) lackedMilestone() *receipt.Milestone {
	trace := r.state.LackedTrace()
	if trace == nil {
		return nil
	}
	m, _ := receipt.DecodeMilestone(readTrace(trace).milestone)
	return m
}

func (r *running) Keeps(trace []byte) (bool, error) {
	t := readTrace(trace)
	for i, own := range r.growingFigures() {
		if t.figures[i] > own {
			return false, nil
		}
	}
	var unknown [32]byte
	own, err := r.markRequest(t.figures[0])
	return own.hash == t.request || own.hash == unknown || t.request == unknown, err
}
