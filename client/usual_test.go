package client

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"quorate/internal/server/api/wire"
)

// readsAlike fails unless the client reads text as the JSON decoder does. It reports whether text is usual.
func readsAlike(t *testing.T, text []byte) bool {
	_, _, usual := cutUsual(text, nil)
	if usual {
		readsAlikeAs[wire.Confirmations](t, text)
		readsAlikeAs[wire.Page](t, text)
	}
	return usual
}

func readsAlikeAs[T any](t *testing.T, text []byte) {
	var got, want T
	err, wantErr := unmarshal(text, &got), json.Unmarshal(text, &want)
	if (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(got, want) {
		t.Fatalf("%q reads as %+v, %v, against %+v, %v", text, got, err, want, wantErr)
	}
}

func TestUsualResultsReadAsTheDecoderReadsThem(t *testing.T) {
	const list = `"results":[{"id":"a","status":"received","address":"b","amount":999999999999999999,"requester":"c","number":0,"retry":true},` +
		`{"id":"d","status":"confirmed","address":"e","amount":10,"txid":"f","vout":4294967295,"requester":"g","number":7}]`
	for _, text := range [][]byte{
		[]byte(`{` + list + `}`),
		[]byte(`{` + list + `,"results":[]}`),
		[]byte(`{` + list + `,"next":7,"more":true}`),
		[]byte(`{"position":12,` + list + `,"receipts":[{"receipt":"AA==","results":[1]}]}`),
	} {
		if !readsAlike(t, text) {
			t.Fatalf("%s is not usual", text)
		}
		for i := range text {
			readsAlike(t, text[:i])
			readsAlike(t, slices.Concat(text[:i], text[i+1:]))
			for c := range 256 {
				readsAlike(t, slices.Concat(text[:i], []byte{byte(c)}, text[i:]))
				readsAlike(t, slices.Concat(text[:i], []byte{byte(c)}, text[i+1:]))
			}
		}
	}
}

// The short reader leaves its results in the list's spare room when it gives up, and so does an earlier answer.
func TestABorrowedListLendsNothingToTheNextAnswer(t *testing.T) {
	const usual = `{"id":"a","status":"confirmed","address":"b","amount":1,"txid":"c","vout":2,"requester":"d","number":3,"retry":true}`
	for _, list := range []string{usual, `{"id":"e"}`, usual + `,{"id":"e","error":{"code":"conflict"}},{}`} {
		text := []byte(`{"results":[` + list + `]}`)
		kept := &wire.Error{Code: "kept"}
		used := slices.Repeat([]Result{{Status: Refused, Amount: 9, Waiting: "stale", Error: kept}}, 3)
		got, want := wire.Results{Results: used[:0]}, wire.Results{}
		if err := errors.Join(unmarshal(text, &got), json.Unmarshal(text, &want)); err != nil {
			t.Fatal(err)
		}
		clear(text) // its buffer is borrowed too
		if !reflect.DeepEqual(got, want) || kept.Code != "kept" {
			t.Errorf("%s reads as %+v, against %+v, and an earlier error as %q", list, got, want, kept.Code)
		}
	}
}

func TestSignersWriteUsualResults(t *testing.T) {
	seen := make(chan string, 100)
	spy := func(path string, _ int, line []byte) []byte {
		if bytes.Contains(line, []byte(`"id":"new"`)) && readsAlike(t, line) {
			seen <- path
		}
		return line
	}
	calmly(t, spy, func(w *world) {
		_, err := w.client.Withdraw(w.Context(), withdrawal("new", 1000), Received)
		w.must(err)
	})
	if len(seen) == 0 {
		t.Error("the acknowledgement took the slow way")
	}
}
