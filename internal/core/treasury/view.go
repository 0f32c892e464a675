package treasury

import (
	"math"
	"slices"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/core/treasury/rules"
	"quorate/internal/identity/charter"
)

// Account is a view of one treasury. It is valid until the next epoch.
type Account struct {
	*account
	group *group
}

// Account returns a treasury by its number, or [request.ErrUnknownTreasury], or the disk's error.
func (t *Treasury) Account(n uint32) (_ Account, err error) {
	if n >= t.Treasuries() {
		return Account{}, request.ErrUnknownTreasury
	}
	defer paged.Catch(&err)
	return Account{t.peek(n).current(), t.group()}, nil
}

// First returns treasury 0, which the charter founds.
func (t *Treasury) First() Account { return Account{t.first().current(), t.group()} }

// current returns a sleeping account with the fee rate and the volume that it would have if it were woken. Reads
// differ between signers, so they must not change it.
func (a *account) current() *account {
	if a.woken == a.agreed.epoch || a.rate == a.wantedRate() && !a.rules.CountsVolume() {
		return a
	}
	current := *a
	current.rules.Detach()
	current.backlog.detach()
	current.followSetBacks()
	current.advanceRules()
	current.setRate()
	return &current
}

// PendingChange is a change that some members have approved, but too few.
type PendingChange = rules.Pending

// Rules is what the operators have decided.
type Rules struct {
	Version uint64          // an approval must name it; each change raises it, and so does the group's pause
	Paused  bool            // by itself; see also [Treasury.GroupRules]
	Policy  *charter.Policy // never changed, so any goroutine may read it
	Pending []PendingChange

	Closed    bool     // the treasury admits no request ever again
	Successor string   // the address that its funds then go to, once that is approved
	Former    []string // the addresses that they went to before, oldest first
}

func rulesOf(b *rules.Book, now int64) Rules {
	successor, _ := b.Successor()
	return Rules{b.Version(), b.Paused(), b.Policy(), b.Pending(now), b.Closed(), successor, b.FormerSuccessors()}
}

// GroupRules returns the whole group's version, pause and pending changes. Its policy is empty.
func (t *Treasury) GroupRules() Rules {
	r := rulesOf(t.group().roster.rules.Peek(), t.group().market.now)
	if !t.Closing().Voted { // votes to call an end off can't be completed once it has come
		r.Pending = slices.DeleteFunc(r.Pending, func(p PendingChange) bool { return p.Change.Action == charter.Repeal })
	}
	return r
}

// Rules returns the rules in force.
func (a Account) Rules() Rules {
	r := rulesOf(&a.rules, a.agreed.market.now)
	r.Closed = r.Closed || a.roster.closed() // it follows when it is next woken
	return r
}

// Circular reports whether a retired treasury keeps its funds, because its sweeps come back to it.
func (a Account) Circular() (_ bool, err error) {
	defer paged.Catch(&err)
	return a.circular(), nil
}

// Policy returns the policy in force, for less work than [Account.Rules].
func (a Account) Policy() *charter.Policy { return a.rules.Policy() }

// RulesVersion likewise returns [Rules.Version].
func (a Account) RulesVersion() uint64 { return a.rules.Version() }

// Admits reports whether the treasury is neither paused nor closed.
func (a Account) Admits() bool { return !a.paused() && !a.rules.Closed() && !a.roster.closed() }

// Waiting is [Treasury.Waiting] for one treasury. It leaves out those that wait for a block or a lower floor, which hold up nobody.
func (a Account) Waiting() uint64 {
	if !a.nodesTake(a.rate) {
		return 0
	}
	waiting := a.backlog.waiting - a.gathering()
	if a.flights.onBitcoin() {
		waiting -= a.backlog.line(forCoins).Len()
	}
	return waiting
}

// PolicyOf returns a treasury's policy and the version of its rules. It leaves the cache alone, so it suits a
// pass over all treasuries.
func (t *Treasury) PolicyOf(n uint32) (p *charter.Policy, version uint64, err error) {
	if n >= t.Treasuries() {
		return nil, 0, request.ErrUnknownTreasury
	}
	if cached := t.accounts.find(n); cached != nil {
		return cached.rules.Policy(), cached.rules.Version(), nil
	}
	defer paged.Catch(&err)
	p, version = rules.Saved(t.store, spaceRules, t.charter, n)
	return p, version + t.pausesOf(n), nil
}

// Rules is [Account.Rules] for treasury 0.
func (t *Treasury) Rules() Rules { return rulesOf(&t.first().rules, t.group().market.now) }

// Policy is [Account.Policy] for treasury 0.
func (t *Treasury) Policy() *charter.Policy { return t.first().rules.Policy() }

// RulesVersion is [Account.RulesVersion] for treasury 0.
func (t *Treasury) RulesVersion() uint64 { return t.first().rules.Version() }

// Summary is [Account.Summary] for treasury 0.
func (t *Treasury) Summary() Summary { return t.First().Summary() }

// A Line is what a signer must know of a treasury, to judge how many more of its requests to let in.
type Line struct {
	Treasury     uint32
	ShareUpTo    uint32 // see [Account.ShareUpTo]
	ShareBacklog uint32 // the policy's
	Waiting      uint32 // see [Account.Waiting]
	Parked       uint32 // the requests that have no template, whatever they wait for
}

// Line returns the treasury's.
func (a Account) Line() Line {
	capped := func(n uint64) uint32 { return uint32(min(n, math.MaxUint32)) }
	return Line{
		Treasury: a.number, ShareUpTo: uint32(a.ShareUpTo()), ShareBacklog: capped(uint64(a.rules.Policy().ShareBacklog)),
		Waiting: capped(a.Waiting()), Parked: capped(a.backlog.waiting),
	}
}
