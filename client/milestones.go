package client

import (
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/wire"
)

// showEvery is how often a signer that answers is shown the client's milestone.
const showEvery = time.Second

// milestones keeps the latest proof of how far the group had got under one committee. Signers halt on it if they have gone back in time.
type milestones struct {
	verifier *receipt.Verifier
	file     string // see [Config.MilestoneFile]

	mu      sync.Mutex
	latest  *receipt.Milestone
	shownAt [charter.MaxSize]time.Time
	proxied bool // a proxy may be in the way, and fail on a long one in an answer
}

// newMilestones begins with the file's milestone, if that is of the verifier's committee. Signers ignore any other.
func newMilestones(verifier *receipt.Verifier, cfg *Config) *milestones {
	ms := &milestones{verifier: verifier, file: cfg.MilestoneFile, proxied: cfg.RootCAs != nil}
	ms.latest, _ = ms.stored()
	return ms
}

// stored returns the file's milestone, or nil. It reports whether the file has one of a later committee.
func (ms *milestones) stored() (_ *receipt.Milestone, later bool) {
	data, _ := os.ReadFile(ms.file)
	m, err := receipt.DecodeMilestone(data)
	if err != nil {
		return nil, false
	} else if ms.verifier.CheckMilestone(m) != nil {
		return nil, m.Seating().Era > ms.verifier.Seating.Era
	}
	return m, false
}

// save leaves the file alone if another client has put a later one there.
func (ms *milestones) save() {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.file == "" || ms.latest == nil {
		return
	}
	if m, later := ms.stored(); m == nil && !later || m != nil && m.Height < ms.latest.Height {
		_ = renameio.WriteFile(ms.file, ms.latest.Append(nil), 0o644, renameio.WithTempDir(filepath.Dir(ms.file)))
	}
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
		if wire.ShowMilestone(h, ms.latest); !ms.proxied {
			h.Set(wire.HeaderLongMilestone, "true")
		}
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
	ms.proxied = ms.proxied || answer != nil && refusedByProxy(answer)
}

// refusedByProxy reports whether a call's headers, or its answer's, may have been too long. Its retry then has shorter ones.
func refusedByProxy(answer *http.Response) bool {
	return answer.StatusCode >= http.StatusBadRequest && answer.Header.Get("Content-Type") != "application/json"
}
