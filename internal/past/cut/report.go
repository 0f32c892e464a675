package cut

import (
	"cmp"
	"fmt"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/group"
	"quorate/internal/core/order"
)

// Report says how far a signer has got with the cut.
type Report struct {
	Halted bool   // it needs an operator, and not just its peers
	Detail string // what it waits for
	Epoch  uint64
}

// Report describes the signer. linked are the peers that it can hear, which no old release is.
func (s *Signer) Report(linked order.Set) Report {
	r := Report{Detail: cmp.Or(s.halt(), s.groupHalt())}
	if state := s.State(); state != nil {
		r.Epoch = state.Rounds().Next() - 1
	}
	if r.Halted = r.Detail != ""; !r.Halted {
		r.Detail = "upgrading: " + s.awaited(linked.With(s.app.self))
	}
	if s.draft {
		r.Detail += "; the old release can still be started on this folder"
	}
	return r
}

func (s *Signer) storedHalt() (spend [32]byte, ok bool) {
	if s.State() == nil {
		return spend, false
	}
	return s.State().Halted()
}

func (s *Signer) groupHalt() string {
	if !group.AllHalted(s.app.charter, s.halted) {
		return ""
	}
	return group.CameTooLate + s.allBut(^s.halted)
}

func (s *Signer) halt() string {
	if s.State() == nil {
		return ""
	}
	if spend, ok := s.storedHalt(); ok {
		return fmt.Sprintf("the ledger holds transaction %s, which spends this treasury's coins, but the group has no record of it; "+
			"the signer had halted on that before the upgrade, which goes on once the halt is lifted", bitcoin.TxID(spend))
	}
	if id, ok := s.doubted(); ok {
		return fmt.Sprintf("release 0.4.0 had yet to check payment %s against the ledger, where it may be a forgotten request's. "+
			"Run that release with the ledger until the payment is confirmed, and then upgrade. If it halts instead, salvage the group", id)
	}
	if _, certified := s.NextEra(); !certified && s.awaitsWord() {
		return "a payment that has no tag is in flight. If the group was ever restored from backups, that may be a forgotten request's, so salvage the group. " +
			"If it never was, run 'echo " + NeverRestored + " > data/TREASURY/LIFT_HALT', and restart this signer"
	}
	if era, ok := s.NextEra(); ok && s.lostIn(era) {
		return fmt.Sprintf("this folder has epochs up to %d, but its peers have upgraded from epoch %d: were they restored from backups? "+
			"Put their newer folders back, or move this one away to follow them", s.app.machine.last, era.Base)
	}
	return ""
}

func (s *Signer) awaited(present order.Set) string {
	state, quorum := s.State(), s.app.charter.Quorum()
	switch {
	case present.Len() < quorum:
		return fmt.Sprintf("waiting for %d signers to run this release, and %d do; upgrade or start: %s", quorum, present.Len(), s.allBut(present))
	case state == nil:
		_, detail := s.Stateless()
		return detail
	case s.Plan() == nil:
		return fmt.Sprintf("waiting for %d signers to sign the converted state; these have not: %s", quorum, s.allBut(s.Endorsers()))
	case s.level().Len() < quorum:
		return fmt.Sprintf("waiting for %d signers to reach epoch %d; these are behind, empty or away: %s",
			quorum, state.Rounds().Next()-1, s.allBut(s.level())) + s.tooFewHolders()
	}
	return cmp.Or(state.Standing().Gaps(), state.Standing().Copying(), "finishing the old release's order with its peers")
}

// allBut names the other members.
func (s *Signer) allBut(members order.Set) string {
	var names []string
	for i, member := range s.app.charter.Members {
		if !members.Has(i) {
			names = append(names, member.Name)
		}
	}
	return strings.Join(names, ", ")
}
