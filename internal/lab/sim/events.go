package sim

import (
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// notePage takes what a signer's stream gives between two cursors.
func (w *world) notePage(n *node, after, next uint64, page []treasury.Event) {
	if w.check.restored {
		return
	}
	for _, e := range page {
		w.noteGap(n, after, e.Cursor-1)
		w.noteEvent(n, e)
		after = e.Cursor
	}
	w.noteGap(n, after, next)
}

// noteGap checks cursors that a stream has passed over. Each must stand for the freezing of another deposit, at every signer.
func (w *world) noteGap(n *node, after, until uint64) {
	b := &w.check.books
	if until > w.lastCursor() {
		w.fail("events: %v skips from cursor %d to %d, and too few deposits can have been frozen", n, after, until)
		return
	}
	for uint64(len(b.events)) < until {
		b.events, b.hidden = append(b.events, treasury.Event{}), b.hidden+1
	}
	if after > until || slices.ContainsFunc(b.events[after:until], func(e treasury.Event) bool { return e.Cursor != 0 }) {
		w.fail("events: %v goes from cursor %d to %d, and so repeats or skips what was told", n, after, until)
	}
}

// lastCursor is the furthest that a signer can be without another event to show.
func (w *world) lastCursor() uint64 {
	return uint64(len(w.check.events) + len(w.outsiders()) - w.check.hidden)
}

// noteEvent checks that every signer tells the same event at a cursor.
func (w *world) noteEvent(n *node, e treasury.Event) {
	events := &w.check.events
	if w.Err != nil {
		return
	}
	if e.Cursor > uint64(len(*events)) {
		*events = append(*events, e)
		if e.Deposit != nil {
			w.noteCredit(n, e.Deposit)
		} else if isWriteOff(e) {
			w.noteWriteOff(n, e.Transaction)
		} else if v := w.clients.byScript[string(e.Record.Script)]; v != nil && e.Record.Status == request.Confirmed {
			v.bookedAt = w.now
		}
	}
	first := (*events)[e.Cursor-1]
	if first.Cursor != e.Cursor || first.Record.Number != e.Record.Number || first.Record.Status != e.Record.Status || first.Record.Figures != e.Record.Figures {
		w.fail("events: %v has %+v at cursor %d, where another had %+v", n, e.Record, e.Cursor, first.Record)
	}
}

// auditEvents checks that the streams have hidden one event for each screened deposit, and have shown all the others.
func (w *world) auditEvents(n *node, t *treasury.Treasury) {
	screened := len(slices.DeleteFunc(slices.Clone(w.outsiders()), func(o *outsider) bool { return w.isUncredited(o.Outpoint) }))
	if b := &w.check.books; !w.check.restored && (t.Cursor() != uint64(len(b.events)) || b.hidden != screened) {
		w.fail("events: %v ends at cursor %d; the streams reached %d and hid %d, of %d screened deposits", n, t.Cursor(), len(b.events), b.hidden, screened)
	}
}
