package main

import (
	"context"
	"fmt"
	"slices"
)

// A health is what one signer says of itself.
type health struct {
	Ready  bool    `json:"ready"`
	Round  uint64  `json:"round"`
	Epoch  uint64  `json:"epoch"`
	Stalls []stall `json:"stalls,omitempty"`
	Peers  []peer  `json:"peers"` // by member

	VectorSigning bool   `json:"vector_signing,omitempty"`
	SigningAlarm  string `json:"signing_alarm,omitempty"`
}

type peer struct {
	Neglects []string `json:"neglects,omitempty"`
}

func (p peer) named() bool { return len(p.Neglects) > 0 }

type stall struct {
	Cause  string `json:"cause"`
	Reason string `json:"reason"`
}

// well reports whether a signer sees no fault. A pause is none.
func (h health) well() bool {
	return h.Ready && !slices.ContainsFunc(h.Peers, peer.named) &&
		!slices.ContainsFunc(h.Stalls, func(s stall) bool { return s.Cause != "paused" })
}

// askHealth records a signer's health, if it answers.
func (s *session) askHealth(ctx context.Context, signer int) health {
	e := entry{Kind: kindHealth, Signer: signer, Call: s.rec.now()}
	_, h, err := fetch[health](ctx, s.api, signer, "health", nil, nil)
	if err != nil {
		return health{}
	}
	h.Peers = h.Peers[:min(len(h.Peers), len(s.api.signers))] // liars may be named
	e.Return, e.Health = s.rec.now(), &h
	s.rec.add(e)
	return h
}

// awaitHealth holds back the next fault until every signer has noticed that the last is over.
func (f *faults) awaitHealth() {
	if !f.current() || f.err != nil {
		return
	}
	e := entry{Kind: kindWell, Call: f.rec.now()}
	signer := 0
	eventually(f.ctx, func() bool {
		for ; signer < len(f.api.signers); signer++ {
			if h := f.askHealth(f.ctx, signer); !h.well() {
				e.Note = fmt.Sprintf("signer %d said %+v", signer, h)
				noFunds := slices.ContainsFunc(h.Stalls, func(s stall) bool { return s.Cause == "no-funds" })
				if noFunds && f.rec.now() > f.duration && f.endsInRefusals(signer) {
					f.payOne()
				}
				return false
			}
		}
		return true
	})
	e.Return = f.rec.now()
	f.rec.add(e)
}

// refusalRun is how many refusals for funds in a row the manual calls a stall.
const refusalRun = 10

// endsInRefusals reports whether a signer's list bears that stall out. A false one gets no help.
func (f *faults) endsInRefusals(signer int) bool {
	run := 0
	for page := (answer{Next: max(f.book.latest.Load(), refusalRun) - refusalRun, More: true}); page.More; {
		var err error
		if _, page, err = f.api.call(f.ctx, signer, listPath(page.Next), nil, nil); err != nil || page.Error != nil {
			return false
		}
		for _, r := range page.Results {
			if run++; r.refusal() != "insufficient_funds" {
				run = 0
			}
		}
	}
	return run >= refusalRun
}

// payOne ends the stall that follows if the load's last requests were unpayable ones.
func (f *faults) payOne() {
	items := []item{{N: f.book.reserve()}}
	if f.recorded > 0 {
		f.send(items, f.api.requester, confirmed)
		return
	}
	f.book.expect(items)
	eventually(f.ctx, func() bool { return f.book.state(items[0].N).finished })
}

// awaitBlame holds a fault that leaves a signer up and linked, but useless, until three others name it.
func (f *faults) awaitBlame(idler int) {
	if !f.current() {
		f.hold()
		return
	}
	f.oneEra.Lock() // signers judge their peers anew in each era, as after a start
	defer f.oneEra.Unlock()
	_, enough := quorums(f.api.threshold, signers)
	e := entry{Kind: kindBlame, Signer: idler, Call: f.rec.now()}
	eventually(f.ctx, func() bool {
		accusers := 0
		for signer := range signers {
			if h := f.askHealth(f.ctx, signer); signer != idler && len(h.Peers) > idler && h.Peers[idler].named() {
				accusers++
			}
		}
		return accusers >= enough || f.rec.now() > f.duration // without a load it neglects nothing
	})
	e.Return = f.rec.now()
	f.rec.add(e)
}
