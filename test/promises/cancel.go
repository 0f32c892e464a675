package main

import (
	"bufio"
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// cancel has the operators cancel held requests while one signer is down and one is cut off. Every signer is
// asked about them in three ways, from before the vote until it has said so. first is the first one's number.
func (f *faults) cancel(o *operators, items []item, first uint64) {
	s, ids, args := f.random.Perm(signers), f.tag.ids(items), []string{"cancel"}
	for _, it := range items {
		args = append(args, f.tag.id(it.N))
	}
	var readers sync.WaitGroup
	for signer := range signers {
		for path, body := range map[string][]byte{"status?receipts=true": ids, "status?wait=confirmed": ids, listPath(first - 1): nil} {
			readers.Go(func() {
				if !eventually(f.ctx, func() bool { return f.askCancelled(entry{Signer: signer, Path: path, Items: items}, body, nil) }) {
					f.rec.note(kindFailure, fmt.Sprintf("signer %d never shows the cancel in %s", signer, path))
				}
			})
		}
	}
	f.kill(s[:1])
	f.split(s[1:2], s)
	f.hold()
	f.rec.add(entry{Kind: kindCancel, Call: f.rec.now(), Items: items})
	o.enact(o.quorum(), args...)
	f.heal()
	f.start(s[:1])
	readers.Wait()
}

// askCancelled records what a call shows of e's items, and reports whether all are refused.
func (f *faults) askCancelled(e entry, body []byte, sealed *seal) bool {
	e.Kind, e.Call = kindCancelRead, f.rec.now()
	_, ans, _ := f.api.call(f.ctx, e.Signer, e.Path, body, sealed)
	e.Return, e.Results, e.Receipts = f.rec.now(), ans.Results[:min(len(ans.Results), len(e.Items))], ans.Receipts
	f.rec.add(e)
	return all(e.Results, refused)
}

// resendCancelled sends cancelled requests to every signer under their key, which is listed again. It also
// reads their receipts there, and their events after a cursor.
func (f *faults) resendCancelled(items []item, key ed25519.PrivateKey, after uint64) {
	body, upTo := f.tag.body(items), f.idleBalance().Cursor
	for signer := range signers {
		f.await(fmt.Sprintf("signer %d doesn't refuse cancelled requests", signer), func() bool {
			return f.askCancelled(entry{Signer: signer, Path: "withdrawals", Items: items}, body, f.api.sign(key, "withdrawals", body)) &&
				f.askCancelled(entry{Signer: signer, Path: "status?receipts=true", Items: items, Owed: true}, f.tag.ids(items), nil) &&
				f.readCancelEvents(entry{Kind: kindCancelEvents, Signer: signer, Items: items, After: after}, upTo) == nil
		})
	}
}

func (f *faults) readCancelEvents(e entry, upTo uint64) error {
	resp, err := f.api.open(f.ctx, e.Signer, fmt.Sprint("events?after=", e.After), nil, nil)
	if err != nil {
		return err
	}
	hangUp := func() { _ = resp.Body.Close() }
	defer hangUp()
	defer time.AfterFunc(callTimeout, hangUp).Stop()
	for lines := bufio.NewReader(resp.Body); e.Cursor < upTo; {
		if readLine(lines, &e) != nil {
			return io.ErrUnexpectedEOF
		}
	}
	f.rec.add(e)
	return nil
}

// A cancelLog is what the judge keeps of the one cancel in a run. It ends all its requests in one step.
type cancelLog struct {
	vote                       entry
	lastReceived, firstRefused *entry // by their calls, and by their returns
}

func (r result) cancelled() bool { return r.Status == refused.String() && r.refusal() == "cancelled" }

func (j *judge) addCancel(e *entry) {
	switch e.Kind {
	case kindCancel:
		j.cancel.vote, j.rules.cancelled = *e, len(e.Items)
	case kindCancelRead:
		j.addCancelRead(e)
	default:
		for _, it := range e.Items {
			own := slices.DeleteFunc(slices.Clone(e.Results), func(r result) bool { return r.ID != j.Tag.id(it.N) })
			if len(own) != 2 || own[0].Status != received.String() || own[0].refusal() != "" || !own[1].cancelled() {
				j.violate(wrongCancel, "signer %d has the events %+v for %s", e.Signer, own, j.Tag.id(it.N))
			}
		}
	}
}

func (j *judge) addCancelRead(e *entry) {
	l := &j.cancel
	j.addReceipts(e)
	for _, res := range e.Results {
		switch {
		case res.cancelled():
			if l.firstRefused == nil || e.Return < l.firstRefused.Return {
				l.firstRefused = e
			}
		case res.Status == received.String():
			if l.lastReceived == nil || e.Call > l.lastReceived.Call {
				l.lastReceived = e
			}
		default:
			j.violate(wrongCancel, "signer %d said %+v in %s at %v", e.Signer, res, e.Path, e.Return)
		}
	}
}

func (j *judge) checkCancel() {
	no, open := j.cancel.firstRefused, j.cancel.lastReceived
	if no != nil && no.Return < j.cancel.vote.Call {
		j.violate(wrongCancel, "signer %d showed it by %v, and the vote began at %v", no.Signer, no.Return, j.cancel.vote.Call)
	}
	if no != nil && open != nil && open.Call > no.Return {
		j.violate(wentBack, "signer %d showed a cancel by %v, and signer %d said received in %s, begun at %v", no.Signer, no.Return, open.Signer, open.Path, open.Call)
	}
}
