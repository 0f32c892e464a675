// Package logsink takes a server's log, so that whoever reads it can't hold the server up.
//
// Lines wait in a bounded queue for a goroutine that writes them. When the queue is full or a write
// fails, lines are lost and counted, and the log says how many as soon as it can be written again.
package logsink

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueued bounds the bytes that wait. As many again may be with the writing goroutine.
	maxQueued = 1 << 20
	// flushTimeout is how long a process that is ending waits for the log's reader.
	flushTimeout = time.Second
)

// Sink is a writer that never waits and never fails. Each write is one line.
type Sink struct {
	out  io.Writer
	lost atomic.Uint64

	unreported uint64 // lost lines; only the writing goroutine touches it

	mu       sync.Mutex
	queue    backlog
	reporter slog.Handler  // writes straight to out
	drained  chan struct{} // nil while no goroutine is writing; closed when it ends
}

// backlog is lines, and then a gap.
type backlog struct {
	lines   [][]byte
	size    int
	dropped uint64
}

// New returns a sink that writes to out.
func New(out io.Writer) *Sink { return &Sink{out: out, reporter: slog.NewTextHandler(out, nil)} }

// Logger returns a logger that writes text or JSON to the sink. Losses are reported in that format
// from now on, whatever the level.
func (s *Sink) Logger(level slog.Level, json bool) *slog.Logger {
	handler := func(w io.Writer) slog.Handler {
		if json {
			return slog.NewJSONHandler(w, &slog.HandlerOptions{Level: level})
		}
		return slog.NewTextHandler(w, &slog.HandlerOptions{Level: level})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reporter = handler(s.out)
	return slog.New(handler(s))
}

// Lost returns how many lines have been lost.
func (s *Sink) Lost() uint64 { return s.lost.Load() }

func (s *Sink) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A shorter line that still fits would stand on the wrong side of the gap.
	if q := &s.queue; q.dropped > 0 || q.size+len(line) > maxQueued {
		q.dropped++
		s.lost.Add(1)
	} else {
		q.lines, q.size = append(q.lines, bytes.Clone(line)), q.size+len(line)
	}
	if s.drained == nil {
		s.drained = make(chan struct{})
		go s.drain()
	}
	return len(line), nil
}

// Flush waits until the queue is written, but not for a reader that has stopped.
func (s *Sink) Flush() {
	s.mu.Lock()
	drained := s.drained
	s.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushTimeout):
		}
	}
}

func (s *Sink) drain() {
	for b, reporter := s.take(); reporter != nil; b, reporter = s.take() {
		for _, line := range b.lines {
			s.report(reporter)
			if _, err := s.out.Write(line); err != nil {
				s.unreported++
				s.lost.Add(1)
			}
		}
		s.unreported += b.dropped
		s.report(reporter)
	}
}

// take empties the queue. If it was empty there is no reporter, and the caller must end.
func (s *Sink) take() (backlog, slog.Handler) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.queue
	if s.queue = (backlog{}); len(b.lines) > 0 || b.dropped > 0 {
		return b, s.reporter
	}
	close(s.drained)
	s.drained = nil
	return b, nil
}

func (s *Sink) report(reporter slog.Handler) {
	if s.unreported == 0 {
		return
	}
	r := slog.NewRecord(time.Now(), slog.LevelWarn, "log lines were lost", 0)
	r.AddAttrs(slog.Uint64("lines", s.unreported))
	if reporter.Handle(context.Background(), r) == nil {
		s.unreported = 0
	}
}
