package logsink

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
)

func TestAStoppedReaderCostsLinesAndIsToldHowManyAndWhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const total = 50_000
		r, w := io.Pipe()
		sink := New(w)
		log := sink.Logger(slog.LevelError, true)
		for n := range total {
			log.Error(strings.Repeat("x", n%100), "n", n)
		}
		sink.Flush()
		if lost := sink.Lost(); lost == 0 || lost == total {
			t.Fatalf("%d lines were lost", lost)
		}
		var next, reported uint64
		for in := json.NewDecoder(r); next < total; {
			var line struct{ N, Lines uint64 }
			if err := in.Decode(&line); err != nil || line.Lines == 0 && line.N != next {
				t.Fatalf("%+v came in place of line %d: %v", line, next, err)
			}
			next, reported = next+max(line.Lines, 1), reported+line.Lines
		}
		if next != total || reported != sink.Lost() {
			t.Errorf("the log accounts for %d lines, and for %d of %d lost", next, reported, sink.Lost())
		}
	})
}

type disk struct {
	bytes.Buffer
	full bool
}

func (d *disk) Write(p []byte) (int, error) {
	if d.full {
		return 0, syscall.ENOSPC
	}
	return d.Buffer.Write(p)
}

func TestLinesThatCouldNotBeWrittenAreReportedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := &disk{full: true}
		sink := New(out)
		log := sink.Logger(slog.LevelInfo, false)
		log.Info("first")
		log.Info("second")
		sink.Flush()
		out.full = false
		log.Info("third")
		sink.Flush()
		before, after, _ := strings.Cut(out.String(), "\n")
		if sink.Lost() != 2 || !strings.HasSuffix(before, `msg="log lines were lost" lines=2`) || !strings.HasSuffix(after, "msg=third\n") {
			t.Errorf("%d lines were lost, and the log is:\n%s", sink.Lost(), out)
		}
	})
}
