package treasury

import (
	"fmt"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/treasury/rules"
)

// CheckLines compares the lines with what the records say, the naive way.
func (t *Treasury) CheckLines() error {
	for n := range t.Treasuries() {
		if err := t.peek(n).checkLines(); err != nil {
			return fmt.Errorf("treasury %d: %w", n, err)
		}
	}
	return nil
}

// CacheAccounts sets how many stay in memory.
func (t *Treasury) CacheAccounts(limit int) { t.accounts.limit = limit }

// CachedAccounts returns how many are in memory.
func (t *Treasury) CachedAccounts() int { return t.accounts.cached }

// Woken returns how many accounts the last epoch woke, unless it was foreseen.
func (t *Treasury) Woken() int { return len(t.awake) }

func (a *account) checkLines() error {
	waiting := map[uint64]record{}
	for number := range a.records.count {
		if r := a.records.get(number + 1); rules.TreasuryOf(r.requester) == a.number && r.refusal == "" && !r.reason().ended() {
			waiting[r.number] = r
		}
	}
	var exempt bitcoin.Amount
	for why := range reasons {
		l, sum := a.backlog.line(why), bitcoin.Amount(0)
		for number := range l.All() {
			r, waits := waiting[number]
			if !waits || r.reason() != why || number < l.lowest() || number > l.last {
				return fmt.Errorf("request %d doesn't belong in line %d", number, why)
			}
			if l.unseen == 0 && (r.amount < l.least || r.amount > l.most) {
				return fmt.Errorf("request %d is outside the amounts of line %d", number, why)
			}
			if !why.isServed() && why != givenUp && why != forReview && l.unseen == 0 && (why == forKey) == a.rules.Lists(r.requester, r.key()) {
				return fmt.Errorf("request %d was not reviewed in line %d", number, why)
			}
			if sum += r.amount; why.isServed() && r.marked(markExempt) {
				exempt += r.amount
			}
			delete(waiting, number)
		}
		if sum != l.amount {
			return fmt.Errorf("line %d counts %d of %d", why, l.amount, sum)
		}
	}
	if exempt != a.backlog.exempt {
		return fmt.Errorf("the backlog counts %d of %d as exempt", a.backlog.exempt, exempt)
	}
	if len(waiting) > 0 {
		return fmt.Errorf("%d requests wait in no line", len(waiting))
	}
	return nil
}

// Allowance returns what a waiting request may still spend on fees.
func (t *Treasury) Allowance(number uint64) bitcoin.Amount {
	return t.group().records.get(number).allowance()
}

// Charged returns the fees of a request's consolidations.
func (t *Treasury) Charged(number uint64) bitcoin.Amount { return t.first().charged(number) }

// CountVisits counts, from now on, the unmined templates that the plan goes through.
func (t *Treasury) CountVisits() *int {
	t.group().flights.visits = new(int)
	return t.group().flights.visits
}

// CacheRuleBytes is [Treasury.CacheRules] with no lower bound.
func (t *Treasury) CacheRuleBytes(limit int) { t.accounts.byteLimit = limit }
