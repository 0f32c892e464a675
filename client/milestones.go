package client

import (
	"net/http"
	"sync"
	"time"

	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// showEvery is how often a signer that answers is shown the client's milestone.
const showEvery = time.Second

// milestones keeps the latest proof of how far the group had got. Signers halt on it if they have gone back in time.
type milestones struct {
	verifier *receipt.Verifier

	mu      sync.Mutex
	latest  *receipt.Milestone
	shownAt [charter.MaxSize]time.Time
}

// keep takes a checked milestone of an epoch, or nil. It has that made only if it is of use.
func (ms *milestones) keep(epoch uint64, made func() *receipt.Milestone) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.latest != nil && epoch <= ms.latest.Height {
		return
	}
	if m := made(); m != nil {
		ms.latest = m
	}
}

// show adds the milestone to a call's header, if that is due.
func (ms *milestones) show(signer int, h http.Header) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if time.Since(ms.shownAt[signer]) >= showEvery {
		wire.ShowMilestone(h, ms.latest)
	}
}

// hear takes the answer to any call, or nil. A signer that fails may be restarting, and so is shown the milestone again.
func (ms *milestones) hear(signer int, answer *http.Response) {
	var shownAt time.Time
	if answer != nil && answer.StatusCode < http.StatusInternalServerError {
		if answer.Header.Get(wire.HeaderMilestone) == "" && !refusedByProxy(answer) {
			return
		}
		if m := wire.ReadMilestone(answer.Header, ms.verifier); m != nil {
			ms.keep(m.Height, func() *receipt.Milestone { return m })
		}
		shownAt = time.Now()
	}
	ms.mu.Lock()
	defer ms.mu.Unlock()
	ms.shownAt[signer] = shownAt
}

// refusedByProxy reports whether a call's headers may have been too long. Its retry then goes without the milestone.
func refusedByProxy(answer *http.Response) bool {
	return answer.StatusCode >= http.StatusBadRequest && answer.Header.Get("Content-Type") != "application/json"
}
