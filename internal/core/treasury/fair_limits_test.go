package treasury_test

import (
	"bytes"
	"fmt"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
)

// An inspector holds a fair's templates against the policies' bounds on fees and volume.
type inspector struct {
	recorded []uint64 // how many requests there were after each epoch that it has seen
	stalls   []*stall
}

// A stall is what it knows of one treasury.
type stall struct {
	tariffs map[int]tariff // by place in recorded

	// The volume is judged while the policy and the clocks' errors stay, once nothing waits from before that.
	policy *charter.Policy
	off    [7]int64
	judged bool
	spent  []outlay
}

type tariff struct {
	part charter.BasisPoints
	rate bitcoin.Amount
}

type outlay struct {
	at     int64
	amount bitcoin.Amount
}

func (in *inspector) inspect(f *fair, out treasury.Outcome) error {
	in.recorded = append(in.recorded, f.Requests())
	for n := range f.Treasuries() {
		if int(n) == len(in.stalls) {
			in.stalls = append(in.stalls, &stall{tariffs: map[int]tariff{}})
		}
		s, p := in.stalls[n], must(f.Account(n)).Policy()
		s.tariffs[len(in.recorded)-1] = tariff{p.FeeBound(), min(max(f.FeeRate, p.MinFeeRate), p.MaxFeeRate)}
		if s.policy != p || s.off != f.off {
			s.policy, s.off, s.judged, s.spent = p, f.off, false, nil
		}
	}
	for n := out.Planned.From; n < out.Planned.To; n++ {
		tx, _ := f.Template(n)
		var paid []uint64
		for _, number := range f.Pays(n) {
			paid = append(paid, number)
		}
		if err := in.checkFees(f, tx, paid); err != nil {
			return err
		}
		if err := in.stalls[tx.Treasury].checkVolume(f, tx, len(paid)); err != nil {
			return err
		}
	}
	for n, s := range in.stalls {
		s.judged = s.judged || s.policy.VolumeLimit > 0 && must(f.Account(uint32(n))).Summary().Waiting == 0
	}
	return nil
}

func feeIn(tx *bitcoin.Template) (fee bitcoin.Amount) {
	for _, c := range tx.Inputs {
		fee += c.Amount
	}
	for _, o := range tx.Outputs {
		fee -= o.Amount
	}
	return fee
}

// checkFees allows each request the highest bound of any epoch in which it can have been admitted or released.
func (in *inspector) checkFees(f *fair, tx *bitcoin.Template, paid []uint64) error {
	if len(paid) == 0 || paid[0] <= in.recorded[0] {
		return nil
	}
	s, fees, allowed := in.stalls[tx.Treasury], feeIn(tx), bitcoin.Amount(0)
	w := f.Group.Charter.Wallet().Of(tx.Treasury, s.policy.Addresses > 0)
	for vout, number := range paid {
		o, bound := tx.Outputs[vout], bitcoin.Amount(0)
		size := bitcoin.Amount(w.VSize(1, []bitcoin.Output{o, {Script: w.Script()}}) + 3*w.InputVSize())
		for place, _ := slices.BinarySearch(in.recorded, number); place < len(in.recorded); place++ {
			bound = max(bound, s.tariffs[place].part.Of(o.Amount), s.tariffs[place].rate*size+bitcoin.Dust(w.Script()))
		}
		fees, allowed = fees+f.Charged(number), allowed+bound
	}
	if fees > allowed {
		return fmt.Errorf("requests %v of treasury %d cost %d, and may cost %d", paid, tx.Treasury, fees, allowed)
	}
	return nil
}

func (s *stall) checkVolume(f *fair, tx *bitcoin.Template, payees int) error {
	sweep := payees == 0 && !bytes.Equal(tx.Outputs[0].Script, homeOf(f.World, tx.Treasury))
	if !s.judged || sweep || passesLimit(f, tx, payees) {
		return nil
	}
	last := outlay{int64(f.Epoch)*treasurytest.EpochMillis + f.jump, feeIn(tx)}
	for _, o := range tx.Outputs[:payees] {
		if len(s.policy.Exempt) == 0 || !bytes.Equal(o.Script, coldScript) {
			last.amount += o.Amount
		}
	}
	s.spent = slices.DeleteFunc(append(s.spent, last), func(o outlay) bool { return o.at+s.policy.VolumeWindow.Milliseconds() <= last.at })
	var sum bitcoin.Amount
	for _, o := range s.spent {
		sum += o.amount
	}
	if sum > s.policy.VolumeLimit {
		return fmt.Errorf("%d has left treasury %d in a window, under a limit of %d", sum, tx.Treasury, s.policy.VolumeLimit)
	}
	return nil
}

// passesLimit reports whether a template is a child that needs no room in the volume limit. A fair has no bumps.
func passesLimit(f *fair, tx *bitcoin.Template, payees int) bool {
	if !f.has("bitcoin") || f.Version() < 8 || payees > 0 || len(tx.Outputs) > 1 {
		return false
	}
	for n := range f.InFlight() {
		if parent, _ := f.Template(n); parent.ID() == tx.Inputs[0].TxID {
			return true
		}
	}
	return false
}
