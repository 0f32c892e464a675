package treasury_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/codec"
	"quorate/internal/base/uptime"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

var amend = charter.Change{Action: charter.Amend, Treasury: charter.Group}

// endsWith runs an epoch in which some members say that they are ready, and reports whether it ends the era.
func endsWith(w *treasurytest.World, ready ...int) bool {
	defer restart(w)
	return must(step(w, func(member int, p *treasury.Payload) bool {
		if slices.Contains(ready, member) {
			p.Ready = max(w.Closing().Amended, 1)
		}
		return true
	})).EndsEra
}

func TestAnEraEndsWithTheFifthWordAfterItsVote(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	for era := range uint64(2) {
		require.False(t, endsWith(w, allSeven...), "nobody has voted")
		for w.Carry(amend); !w.Closing().Voted; {
			require.False(t, endsWith(w, allSeven...), "these blocks were made before the vote took effect")
		}
		require.ErrorContains(t, w.Objection(amend), "ending already")
		require.False(t, endsWith(w, 0, 1))
		require.False(t, endsWith(w, 0, 1, 2, 3))
		require.True(t, endsWith(w, 6))
		require.Equal(t, treasury.Closing{Amended: era + 1}, w.Closing())
	}
}

func TestFourVotesEndNoEra(t *testing.T) {
	w := groupUnder(treasury.Version, 1)
	for member := range 4 {
		w.Approve(&charter.Approval{Member: member, Change: amend, Expires: w.Time().AddDate(100, 0, 0)})
	}
	for range 5 {
		require.False(t, endsWith(w, allSeven...))
	}
	require.Len(t, w.GroupRules().Pending[0].Members, 4)
}

func TestAPausedGroupCanEndItsEraAndAClosedOneCannot(t *testing.T) {
	for action, ends := range map[charter.Action]bool{charter.Pause: true, charter.Close: false} {
		w := groupUnder(treasury.Version, 1)
		carryOut(w, charter.Change{Action: action})
		carryOut(w, amend)
		require.Equal(t, ends, endsWith(w, allSeven...))
		require.Equal(t, ends, w.Rules().Paused)
	}
}

// A half-upgraded group must agree on a block in which a liar has put either.
func TestPlan6IgnoresAnAmendAndAWordOfReadiness(t *testing.T) {
	w := groupUnder(6, 1)
	before := w.Vote()
	carryOut(w, amend)
	require.False(t, endsWith(w, allSeven...))
	require.Equal(t, before, w.Vote())
	require.Equal(t, treasury.Rules{Policy: w.GroupRules().Policy}, w.GroupRules())
	require.ErrorContains(t, w.Objection(amend), "upgrade every signer")
}

func TestAnAmendAndAWordOfReadinessHaveTheFormsOfRelease060(t *testing.T) {
	g := groupUnder(6, 1).Group
	approval := must(g.Committee.Approve(g.Keys[0].Identity, amend, time.Unix(1, 0)))
	sent := treasury.Payload{Ready: 1, Uptime: uptime.Reading{Boot: 1, Millis: 2}, Approvals: []*charter.Approval{approval}}
	envelope := charter.Change{Action: charter.Cancel, Version: 1 << 63, Cancels: &charter.Selection{Requester: "amend", IDs: []string{"000c"}}}
	old := treasury.Payload{
		Submitted: []treasury.Span{{From: 1 << 54, To: 1<<54 + 1}}, Uptime: sent.Uptime,
		Approvals: []*charter.Approval{{Change: envelope, Expires: approval.Expires, Signature: approval.Signature}},
	}
	require.Equal(t, old.Append(nil), sent.Append(nil))

	r := codec.NewReader(old.Append(nil))
	got := treasury.ReadPayload(r, g.Charter)
	require.NoError(t, r.Close())
	require.NoError(t, got.Verify(g.Committee))
	require.EqualValues(t, 1, got.Ready)
	require.Empty(t, got.Submitted)
	require.Equal(t, amend, got.Approvals[0].Change)

	// An author doesn't decode its own block, so it must take no change that its peers would read as another.
	require.Error(t, g.Charter.CheckChange(envelope))
	require.Error(t, g.Charter.CheckChange(charter.Change{Action: charter.Amend, Treasury: charter.Group, Version: math.MaxUint64}))
	require.Error(t, g.Charter.CheckChange(charter.Change{Action: charter.Amend}))
}
