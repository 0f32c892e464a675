package group

import (
	"time"

	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
)

// Standing says how a member with a state stands to its peers. Its exported methods change nothing.
type Standing struct {
	order    *order.Orderer
	outcomes *Outcomes
	recovery *recovery
	transfer *transfer
	unsent   *held[order.Block]

	base     uint64 // see [Standing.Ended]
	ended    bool
	movedAt  time.Time // when the last epoch was applied
	wantedAt time.Time // since when rounds have been wanted without a break; zero while they are not
}

// NearGap returns by how many epochs a member that is level may trail its peers.
func NearGap(c *charter.Charter) uint64 { return min(fetchGap, c.Depth/2+4) }

// Stage returns how far the member has recovered.
func (s *Standing) Stage() Stage { return s.recovery.stage }

// Ahead returns the next epoch of peers that include an honest one.
func (s *Standing) Ahead() uint64 { return s.recovery.ahead() }

// Behind reports whether those peers are more than [NearGap] ahead.
func (s *Standing) Behind() bool { return s.Ahead() > s.order.Next()+s.recovery.nearGap() }

// SettledBy returns the epoch that a quorum must attest for a member that is [Settling] to become [Sound].
func (s *Standing) SettledBy() uint64 { return s.recovery.settledBy }

// Settled reports whether the member has applied all that was under way when it got level.
func (s *Standing) Settled() bool { return s.Stage() >= Settling && s.order.Next() > s.SettledBy() }

// Sure returns the peers whose present runs have made a block that is not [Word.Unsure].
func (s *Standing) Sure() order.Set { return s.recovery.vetted & s.transfer.peers }

// Enough returns how many peers include an honest one. Where all of them may lie, it is all of them.
func (s *Standing) Enough() int { return s.recovery.enough() }

// Strangers is [Member.Strangers].
func (s *Standing) Strangers() order.Set { return s.transfer.strangers }

// Ended reports whether the member has applied the last epoch that counts in its era, and returns that.
func (s *Standing) Ended() (base uint64, ended bool) { return s.base, s.ended }

// MovedAt returns when the last epoch was applied.
func (s *Standing) MovedAt() time.Time { return s.movedAt }

// StalledFor returns how long the member has wanted an epoch without getting one.
func (s *Standing) StalledFor(now time.Time) time.Duration {
	if s.wantedAt.IsZero() {
		return 0
	}
	return now.Sub(latest(s.wantedAt, s.movedAt))
}

func (s *Standing) want(now time.Time, wanted bool) {
	if !wanted {
		s.wantedAt = time.Time{}
	} else if s.wantedAt.IsZero() {
		s.wantedAt = now
	}
}

// Copying describes the copy of a peer's state that is under way, or returns "".
func (s *Standing) Copying() string {
	if !s.transfer.copying() {
		return ""
	}
	return s.transfer.detail()
}

// Gaps describes what the member's damaged logs still lack, or returns "".
func (s *Standing) Gaps() string {
	if s.recovery.gaps == nil {
		return ""
	}
	return s.recovery.gaps.describe(s.order)
}

// Holding reports whether the member's last block waits for its disk or its backup.
func (s *Standing) Holding() bool { return s.unsent.signed != nil }

// Stranded reports whether the member can neither send its last block nor make another, for want of a parent of that.
func (s *Standing) Stranded() bool {
	last := s.order.Last()
	return last > s.order.Latest(s.transfer.self) && !s.Holding() && last >= s.order.Frontier().Reach()
}

// Matched returns with how many intact peers a member that is [Levelling] is level.
func (s *Standing) Matched() int { return s.recovery.questions.matched() }

// ProbedAt returns when all peers were last asked for their statuses.
func (s *Standing) ProbedAt() time.Time { return s.recovery.probedAt }
