package bench

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/ops/audit"
)

// answer is what the client has heard of one row. Times are from the start of
// the run, and zero if that never happened.
type answer struct {
	at, saved, done time.Duration
	paid            bitcoin.Outpoint
	treasury        uint32
	outcome         audit.Outcome
	invalid         bool // refused without being recorded
	oneTry          bool
}

const answerSize = 3*8 + len(bitcoin.TxID{}) + 4 + 4 + 3

func (a *answer) append(dst []byte) []byte {
	for _, d := range [...]time.Duration{a.at, a.saved, a.done} {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(d))
	}
	dst = binary.LittleEndian.AppendUint32(append(dst, a.paid.TxID[:]...), a.paid.Index)
	dst = binary.LittleEndian.AppendUint32(dst, a.treasury)
	return codec.AppendBool(codec.AppendBool(append(dst, byte(a.outcome)), a.invalid), a.oneTry)
}

func readAnswer(b *[answerSize]byte) answer {
	duration := func(i int) time.Duration { return time.Duration(binary.LittleEndian.Uint64(b[8*i:])) }
	return answer{
		at: duration(0), saved: duration(1), done: duration(2),
		paid:     bitcoin.Outpoint{TxID: bitcoin.TxID(b[24:56]), Index: binary.LittleEndian.Uint32(b[56:])},
		treasury: binary.LittleEndian.Uint32(b[60:]), outcome: audit.Outcome(b[64]), invalid: b[65] == 1, oneTry: b[66] == 1,
	}
}

const pageRows = 1024

// record keeps an answer for each row, in the workload's order, in a nameless
// file. A page of rows stays in memory only until its last row is finished.
// It is then written in the background, so no send or answer waits for a disk.
type record struct {
	file    *os.File
	rows    uint64 // only add changes these two
	current *page

	mu      sync.Mutex
	open    map[*page]bool
	err     error
	writers sync.WaitGroup
}

type page struct {
	first uint64 // row

	mu       sync.Mutex
	finished int
	sealed   bool // being written: no more changes
	answers  [pageRows]answer
}

// slot is the place of one row's answer.
type slot struct {
	page  *page
	index int
}

func newRecord(dir string) (*record, error) {
	file, err := os.CreateTemp(dir, "record-")
	if err != nil {
		return nil, err
	}
	return &record{file: file, open: map[*page]bool{}}, os.Remove(file.Name())
}

// add makes room for the next row. Only one goroutine may call it.
func (r *record) add(a *answer) slot {
	index := int(r.rows % pageRows)
	if index == 0 {
		r.current = &page{first: r.rows}
		r.mu.Lock()
		r.open[r.current] = true
		r.mu.Unlock()
	}
	r.rows++
	s := slot{r.current, index}
	r.set(s, a, false)
	return s
}

// set stores a row's answer. It must be called with last at most once.
func (r *record) set(s slot, a *answer, last bool) {
	p := s.page
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sealed {
		return
	}
	if p.answers[s.index] = *a; last {
		if p.finished++; p.finished == pageRows {
			r.write(p)
		}
	}
}

// write seals a page, whose lock the caller holds, and starts to write it.
func (r *record) write(p *page) {
	p.sealed = true
	r.writers.Go(func() {
		data := make([]byte, 0, pageRows*answerSize)
		for i := range p.answers {
			data = p.answers[i].append(data)
		}
		_, err := r.file.WriteAt(data, int64(p.first)*int64(answerSize))
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.open, p)
		if r.err == nil && err != nil {
			r.err = fmt.Errorf("keep the answers: %w", err)
		}
	})
}

// seal writes the rows that are unfinished as they stand. Later answers are
// ignored.
func (r *record) seal() error {
	r.mu.Lock()
	for p := range r.open {
		p.mu.Lock()
		if !p.sealed {
			r.write(p)
		}
		p.mu.Unlock()
	}
	r.mu.Unlock()
	r.writers.Wait()
	return r.err
}

// reader returns a function that gives a sealed record's answers in turn.
func (r *record) reader() func() (answer, error) {
	in := bufio.NewReaderSize(io.NewSectionReader(r.file, 0, int64(r.rows)*int64(answerSize)), 1<<18)
	var b [answerSize]byte
	return func() (answer, error) {
		if _, err := io.ReadFull(in, b[:]); errors.Is(err, io.EOF) {
			return answer{}, errWorkloadChanged
		} else if err != nil {
			return answer{}, err
		}
		return readAnswer(&b), nil
	}
}

var errWorkloadChanged = errors.New("the workload's files changed during the run")

func (r *record) close() { _ = r.file.Close() }
