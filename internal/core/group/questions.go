package group

import (
	"slices"

	"quorate/internal/core/order"
)

// maxQuestions bounds the open questions, since a liar can claim a new incarnation as often as it likes.
const maxQuestions = 32

// questions are what a signer that is levelling has asked its peers.
//
// The fault model bounds the bad disks at any one moment. Answers come at different moments, and so
// could all come from disks that were old in turn. An answer therefore counts only from a run of the
// peer that the signer had heard of before it asked, and enough answers must count for one question.
// All those runs were alive at the moment when that was asked.
type questions struct {
	first, asked uint64 // their numbers count up from first, which differs at every start
	open         []*question
}

type question struct {
	number       uint64
	incarnations []uint64        // by peer: its Incarnation when the question was first asked
	answers      [][2]PeerStatus // by peer: its first answer, which can't run away, and its last, in case that was false
	answered     order.Set
	matched      order.Set // whose blocks the signer now holds
}

// own reports whether a question was asked in this run.
func (qs *questions) own(number uint64) bool { return number-qs.first <= qs.asked }

// latest returns the number of the question to ask.
func (qs *questions) latest() uint64 { return qs.first + qs.asked }

// outdated reports whether a peer has shown an incarnation that the latest question doesn't know.
func (qs *questions) outdated(peerStatuses []PeerStatus) bool {
	return len(qs.open) == 0 ||
		!slices.EqualFunc(qs.open[len(qs.open)-1].incarnations, peerStatuses, func(incarnation uint64, s PeerStatus) bool { return incarnation == s.Incarnation })
}

// renew opens a new question. The earlier ones stay open.
func (qs *questions) renew(peerStatuses []PeerStatus) {
	qs.asked++
	q := &question{number: qs.latest(), answers: make([][2]PeerStatus, len(peerStatuses))}
	for _, s := range peerStatuses {
		q.incarnations = append(q.incarnations, s.Incarnation)
	}
	qs.open = append(qs.open[max(len(qs.open)+1-maxQuestions, 0):], q)
}

func (qs *questions) answer(peer int, s PeerStatus) {
	for _, q := range qs.open {
		if q.number != s.Question || q.incarnations[peer] != s.Incarnation {
			continue
		}
		if !q.answered.Has(peer) {
			q.answers[peer][0] = s
		}
		q.answers[peer][1], q.answered = s, q.answered.With(peer)
	}
}

// match compares the answers with what the signer holds, and returns the most that match for one question.
func (qs *questions) match(o *order.Orderer) int {
	own := o.Frontier()
	holds := func(s PeerStatus) bool { return own.Level() >= s.Frontier.Level() && o.Abstain(s.Yours) }
	for _, q := range qs.open {
		for peer := range (q.answered &^ q.matched).All() {
			if slices.ContainsFunc(q.answers[peer][:], holds) {
				q.matched = q.matched.With(peer)
			}
		}
	}
	return qs.matched()
}

func (qs *questions) matched() (most int) {
	for _, q := range qs.open {
		most = max(most, q.matched.Len())
	}
	return most
}
