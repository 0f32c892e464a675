package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"
)

// streamFilters has the query of each event stream.
var streamFilters = [...]string{"&numbered=true", "&numbered=true", "&status=confirmed&deposits=false"}

const (
	confirmedOnly = len(streamFilters) - 1
	streamSilence = time.Second
	farFuture     = 1 << 50
)

// visit reads a stream from one signer until it ends or goes quiet, or for a few seconds, so that
// resuming elsewhere is tried often. It records each entry that read fills, and passes it to then.
func (s *session) visit(ctx context.Context, blank entry, path string, read func(*bufio.Reader, *entry) error, then func(entry)) {
	stay, cancel := context.WithTimeout(ctx, time.Second+rand.N(4*time.Second))
	defer cancel()
	silence := time.AfterFunc(streamSilence, cancel)
	defer silence.Stop()

	blank.Call = s.rec.now()
	resp, err := s.api.open(stay, blank.Signer, path, nil, nil)
	if err != nil {
		return
	}
	defer func() { _ = resp.Body.Close() }()
	blank.HTTP = resp.StatusCode
	for lines := bufio.NewReaderSize(resp.Body, 64<<10); err == nil; {
		e := blank
		err = read(lines, &e)
		e.Return = s.rec.now()
		silence.Reset(streamSilence)
		s.hear(ctx, e)
		s.rec.add(e)
		then(e)
		if e.Kind == kindEvents {
			blank.After += e.events()
		}
		blank.After = max(blank.After, e.Cursor)
	}
}

func (s *session) follow(ctx context.Context, stream int, cursor *uint64) {
	blank := entry{Kind: kindEvents, Signer: s.anySigner(), Reader: stream, After: *cursor}
	path := fmt.Sprintf("events?after=%d%s", *cursor, streamFilters[stream])
	if stream != confirmedOnly && (!s.cuts || s.replaced[blank.Signer].Load()) {
		path += "&transactions=true"
	}
	s.visit(ctx, blank, path, readEvents, func(e entry) {
		if e.Cursor > 0 && e.HTTP == http.StatusOK {
			*cursor = e.Cursor
			s.book.setCursor(stream, e.Cursor)
		}
	})
}

// A place is how far the stream of confirmations has come, and how many signers in a row have
// since said that they no longer keep it.
type place struct {
	position uint64
	expired  int
}

// followConfirmations skips to a balance's position when the signers have dropped their proofs.
func (s *session) followConfirmations(ctx context.Context, p *place) {
	if p.expired > len(s.api.signers) {
		ctx, cancel := context.WithTimeout(ctx, streamSilence)
		defer cancel()
		ans, ok := s.exchange(ctx, entry{Kind: kindBalance, Signer: s.anySigner()}, "balance", nil, nil)
		if ok {
			*p = place{position: max(p.position, ans.Position)}
		}
		return
	}
	blank := entry{Kind: kindConfirmations, Signer: s.anySigner(), After: p.position}
	s.visit(ctx, blank, fmt.Sprint("confirmations?after=", p.position), readLine, func(e entry) {
		if e.Cursor > 0 {
			*p = place{position: e.Cursor}
		} else if e.Error != nil && e.Error.Code == "cursor_expired" {
			p.expired++
		}
	})
}

// askFuture asks for a stream after a cursor that can't exist yet, and reports whether it got an
// answer that is not worth a retry.
func (s *session) askFuture(ctx context.Context, signer int, stream string, cursor uint64) (answered bool) {
	path := fmt.Sprint(stream, "?after=", cursor)
	first := func(lines *bufio.Reader, e *entry) error {
		_ = readLine(lines, e) // e shows what came
		return io.EOF
	}
	s.visit(ctx, entry{Kind: kindFuture, Signer: signer, Path: path}, path, first, func(e entry) {
		answered = e.Error == nil || e.Error.Final
	})
	return answered
}

// hashHistory records a hash of the run's events at one signer, and reports whether it got them all.
func (s *session) hashHistory(ctx context.Context, signer int, upTo uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	resp, err := s.api.open(ctx, signer, fmt.Sprint("events?numbered=true&transactions=true&after=", s.startCursor), nil, nil)
	if err != nil {
		return false
	}
	defer func() { _ = resp.Body.Close() }()
	hash, lines := sha256.New(), bufio.NewScanner(resp.Body)
	for cursor := s.startCursor; cursor < upTo; {
		if !lines.Scan() || bytes.HasPrefix(lines.Bytes(), []byte(`{"error"`)) {
			return false
		}
		if !bytes.HasPrefix(lines.Bytes(), []byte(`{"cursor"`)) {
			hash.Write(lines.Bytes())
			cursor++
		}
	}
	s.rec.add(entry{Kind: kindHistory, Signer: signer, Cursor: upTo, Note: fmt.Sprintf("%x", hash.Sum(nil))})
	return true
}

// readEvents adds lines to e, up to a cursor or the last that has arrived.
func readEvents(lines *bufio.Reader, e *entry) error {
	for {
		err := readLine(lines, e)
		if err != nil || e.Cursor > 0 || lines.Buffered() == 0 || len(e.Results) == 1000 {
			return err
		}
	}
}

// readLine adds one line of either kind of stream to e.
func readLine(lines *bufio.Reader, e *entry) error {
	text, err := lines.ReadBytes('\n')
	if err != nil && (err != io.EOF || e.HTTP == http.StatusOK || len(text) == 0) {
		return err
	}
	var line struct {
		Request                    *result
		Deposit                    *deposit
		Transaction                *txEvent
		Results                    []result
		Receipts                   []proof
		Sequence, Cursor, Position uint64
		Error                      *apiError
	}
	if err := json.Unmarshal(text, &line); err != nil {
		e.Note = err.Error()
		return err
	}
	if line.Request != nil {
		line.Request.Sequence = line.Sequence
		line.Results = []result{*line.Request}
	}
	if line.Deposit != nil {
		line.Deposit.Sequence = line.Sequence
		e.Deposits = append(e.Deposits, *line.Deposit)
	}
	if line.Transaction != nil {
		line.Transaction.Sequence = line.Sequence
		e.TxEvents = append(e.TxEvents, *line.Transaction)
	}
	e.Results, e.Receipts = append(e.Results, line.Results...), line.Receipts
	e.Cursor, e.Error = max(line.Cursor, line.Position), line.Error
	if e.Error != nil {
		return io.EOF
	}
	return nil
}
