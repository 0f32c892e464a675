package plan

import (
	"time"

	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

// Status is the plan after one epoch, as far as that is small. It never changes, so any goroutine may keep and read it.
//
// A field without a comment is what the method of [treasury.Treasury] with that name returned.
type Status struct {
	Version     int
	TakesUptime bool
	Time        time.Time

	Vote            treasury.Vote
	Committed       treasury.Mark
	NearlyCommitted uint64

	Position      uint64
	LedgerHash    [32]byte
	Confirmations [32]byte
	Horizon       uint64
	Unsearched    uint64

	Cursor      uint64
	DatedCursor uint64
	Requests    uint64
	Refusals    uint64
	Waiting     uint64
	Treasuries  uint32
	Active      int
	Overview    treasury.Overview
	Extent      treasury.Extent

	Busy           bool
	ChangeIsDue    bool
	ChecksTime     bool // or will, once there is something to date
	LacksRoom      bool
	AwaitsViews    bool
	TakesAbilities bool
	WantsView      uint64
	Learnt         treasury.Learnt
	Closing        treasury.Closing

	GroupRules treasury.Rules
	First      First
	Members    []Member // by seat
}

// First is treasury 0, which the charter founds. Each field is what that method of [treasury.Account] returned.
type First struct {
	Summary    treasury.Summary
	Rules      treasury.Rules // its own: unlike an account's, they leave out a close of the whole group
	Holdup     string
	BelowFloor string
	ShareUpTo  int
}

// Member is what a member said of itself in its last ordered block.
type Member struct {
	Speaks     int  // the latest plan that its program knows, or 0 if it has no such block
	Full       bool // it has no room for new requests
	Missed     bool // a wallet is stalled for want of it
	Ability    charter.Ability
	Clock      treasury.ClockSetting
	ClockRound uint64 // of the block that showed that setting
	Reading    treasury.LastReading
	Alarm      treasury.Alarm
	Gathering  treasury.Gathering
}

// statusOf reads no disk, and takes the same time however many treasuries there are.
func statusOf(t *treasury.Treasury, members int) *Status {
	first := t.First()
	s := &Status{
		Version: t.Version(), TakesUptime: t.TakesUptime(), Time: t.Time(),
		Vote: t.Vote(), Committed: t.Committed(), NearlyCommitted: t.NearlyCommitted(),
		Position: t.Position(), LedgerHash: t.LedgerHash(), Confirmations: t.Confirmations(), Horizon: t.Horizon(), Unsearched: t.Unsearched(),
		Cursor: t.Cursor(), DatedCursor: t.DatedCursor(), Requests: t.Requests(), Refusals: t.Refusals(), Waiting: t.Waiting(),
		Treasuries: t.Treasuries(), Active: t.Active(), Overview: t.Overview(), Extent: t.Extent(),
		Busy: t.Busy(), ChangeIsDue: t.ChangeIsDue(), ChecksTime: t.ChecksTime() || t.ClocksDisagree(), LacksRoom: t.LacksRoom(),
		AwaitsViews: t.AwaitsViews(), WantsView: t.WantsView(), Learnt: t.Learnt(), Closing: t.Closing(),
		GroupRules: t.GroupRules(), TakesAbilities: t.TakesAbilities(),
		First:   First{Summary: first.Summary(), Rules: t.Rules(), Holdup: first.Holdup(), BelowFloor: first.BelowFloor(), ShareUpTo: first.ShareUpTo()},
		Members: make([]Member, members),
	}
	for seat := range s.Members {
		m := &s.Members[seat]
		m.Speaks, m.Full, m.Missed = t.Speaks(seat), t.Full(seat), t.Missed(seat)
		m.Ability = t.Ability(seat)
		m.Clock, m.ClockRound = t.ClockSetting(seat)
		m.Reading, m.Alarm, m.Gathering = t.LastReading(seat), t.Alarm(seat), t.Gathering(seat)
	}
	return s
}
