package replica

import (
	"fmt"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
)

var errRestored = unknownOutcome(request.CodeRecovering, "the group was restored from copies of its data folders, and waits for its operators")

// Restored reports whether too many of the group's folders are copies for it to go on by itself.
func (r *Replica) Restored() bool { return r.member.Copies().Restored }

// Vouch is [group.Member.Vouch].
func (r *Replica) Vouch(now time.Time, point string) error { return r.member.Vouch(now, point) }

// pauseAfterMove returns the signer's own vote to pause, if its next block must carry one.
//
// The operators may be wrong that the copies lack nothing, and a lost change of the rules leaves no trace. So the group
// starts paused. The votes are in the signers' first blocks, which are ordered before any of them takes a request.
func (r *running) pauseAfterMove(now time.Time) []*charter.Approval {
	if !r.state.Moved() {
		return nil
	}
	pause, rules := charter.Change{Action: charter.Pause}, r.plan.Status().First.Rules
	if r.plan.Status().Treasuries > 1 {
		pause.Treasury, rules = charter.Group, r.plan.Status().GroupRules
	}
	if rules.Paused && r.standing.Stage() == group.Sound { // until then a resume may be among the blocks that the copies left unordered
		r.state.Cautioned()
		return nil
	}
	switch {
	case treasury.TakesCaution(r.plan.Status().Version):
		pause = treasury.Caution
	case rules.Paused:
		return nil
	default: // an earlier plan has only the vote that a change of rules can void
		pause.Version = rules.Version
	}
	vote, err := r.cfg.Approve(r.cfg.Identity, pause, now.Add(24*time.Hour))
	if !r.OK(err) {
		return nil
	}
	return []*charter.Approval{vote}
}

// ExplainRestored says what a restored group waits for.
func ExplainRestored(ch *charter.Committee, c group.Copies) string {
	text := fmt.Sprintf("the data folders of %s are copies, and too few signers on originals are here to bring them up to date. "+
		"Start any that still have theirs. Otherwise %d operators run 'quorate moved', which shows the point that the copies lead to. "+
		"If anything later may have been acknowledged, salvage the group", namesIn(ch, c.Members), ch.Charter.Quorum())
	if c.Veto.Stands() {
		text += "; " + explainVeto(ch, c.Veto)
	}
	if needed := ch.Charter.Quorum() - 1; c.Whole.Len() < needed {
		text += fmt.Sprintf("; no word can start the group before %d signers run on folders that are neither emptied nor out of date, "+
			"and %d do: restore more from their backups, or salvage the group", needed, c.Whole.Len())
	}
	if c.Vouched != 0 {
		text += "; these have named their point: " + namesIn(ch, c.Vouched)
	}
	return text
}
