package gateway

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json/jsontext"
)

// maxBatchBytes is below the 1 MiB that nginx takes by default.
const maxBatchBytes = 768 << 10

// An event is a message in the form in which it is posted, alone or in a batch.
type event struct {
	message
	text jsontext.Value
}

func encode(m message) event {
	text := line(m)
	return event{m, text[:len(text)-1]}
}

// pack returns the message that carries some events. Without batches there is only one.
func (w *Webhook) pack(events []event) event {
	first, last := events[0], events[len(events)-1].Sequence
	if w.Batch == 0 {
		return first
	}
	sequences := sha256.New() // a part of a batch may begin and end as the whole does
	texts := make([]jsontext.Value, len(events))
	for i, e := range events {
		fmt.Fprintln(sequences, e.Sequence)
		texts[i] = e.text
	}
	return encode(message{ID: fmt.Sprintf("%s_%d_%.8x", first.ID, last, sequences.Sum(nil)), Type: typeBatch, Sequence: last, Data: texts})
}

// room is how many bytes of events a batch may have. It halves when a batch was too much for the back end, and grows
// slowly while it holds batches back, so that an outage leaves no lasting mark.
type room int

// fitting returns as many of the first events as fit, and at least one.
func (r room) fitting(events []event) []event {
	for i, e := range events {
		r -= room(len(e.text))
		if r < 0 && i > 0 {
			return events[:i]
		}
	}
	return events
}

func (r room) grown() room { return min(r+r/64+1, maxBatchBytes) }

func halfOf(events []event) room {
	size := 0
	for _, e := range events {
		size += len(e.text)
	}
	return room(size / 2)
}

// tooMuch reports whether a smaller batch might be taken where this one was not.
func tooMuch(events []event, err error) bool {
	refused, _ := errors.AsType[rejection](err)
	late := refused.status == http.StatusGatewayTimeout || errors.Is(err, errSilent)
	return len(events) > 1 && (refused.status == http.StatusRequestEntityTooLarge || late)
}
