package treasury

import (
	"math"
	"math/bits"
	"slices"
	"strings"

	"quorate/internal/base/codec"
	"quorate/internal/base/uptime"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// An amendment can give one seat to a newcomer. The state knows members only by their seats, so whatever the leaver has
// said would then count as the newcomer's word, beside two liars of the next era. So the era's last epoch *vacates* the seat:
// it drops each word of the leaver that has yet to take effect. The next era opens the state with its own committee.

// objectionToReplace returns why no vote for a replacement counts.
func (t *Treasury) objectionToReplace(p *charter.Replacement) *request.Error {
	g := t.group()
	if err := g.checkReplacement(p); err != nil {
		return request.Errorf(request.CodeInvalidApproval, "change", "%v", err)
	}
	if why := t.objectionToClose(p); why != nil {
		return why
	}
	var silent []string
	for member, card := range g.committee.Members() {
		if !g.heard(member) && member != p.Seat() {
			silent = append(silent, card.Name)
		}
	}
	if !g.carriesOn(p, g.heardSet()) {
		return request.Errorf(request.CodeInvalidApproval, "change",
			"this change would stop payments, since too few of the other signers are at work; bring back or replace %s first", strings.Join(silent, " or "))
	}
	if p.Closes.Below > 0 && g.has(closingsCleared) && t.charter.IsSuccessor() && !p.Cleared {
		return request.Errorf(request.CodeInvalidApproval, "change",
			"an earlier group may still sweep to the wallets that would close, and this vote doesn't say that its sweeps were checked; "+
				"propose it again with 'quorate wallet close' of the signers' release")
	}
	return nil
}

// carriesOn reports whether some members could order and sign payments once a replacement has taken effect. They must do without
// any newcomer, who may never come, unless the group can never do without that seat.
func (g *agreement) carriesOn(p *charter.Replacement, members uint32) bool {
	c, next := g.committee, g.committeeAfter(p)
	stay := uint32(1<<c.Charter.Size() - 1)
	if p.Newcomer != nil {
		stay &^= 1 << p.Newcomer.Seat
	}
	enough := func(among uint32, needed int) bool {
		return bits.OnesCount32(members&among) >= min(needed, bits.OnesCount32(among))
	}
	for wallet := next.Open(); wallet <= c.Wallet().Number(); wallet++ {
		// Unless a holder at work drops out, the change costs no signature, and a newcomer may bring a key back.
		holders := holdersOf(next, wallet) & stay
		if missed := holdersOf(c, wallet) & g.heardSet() &^ holders; missed != 0 && !enough(holders, c.Charter.Threshold) {
			return false
		}
	}
	return enough(stay, c.Charter.Quorum())
}

func holdersOf(c *charter.Committee, wallet int) (set uint32) {
	for member := range c.Charter.Size() {
		if c.Holds(member, wallet) {
			set |= 1 << member
		}
	}
	return set
}

// heardSet returns the members that are at work.
func (g *agreement) heardSet() (set uint32) {
	for member := range g.charter.Size() {
		if g.heard(member) {
			set |= 1 << member
		}
	}
	return set
}

// voidForNextEra drops the words that don't outlast a replacement, once the era's last epoch has taken in its blocks.
func (t *Treasury) voidForNextEra(p *charter.Replacement) {
	seated := p.Newcomer != nil
	if seated || t.group().has(walletsVoidVotes) {
		t.voidTreasuriesApprovals(t.Closing().Amended - 1)
	}
	if seated {
		t.vacate(p.Seat())
	}
}

func (t *Treasury) vacate(seat int) {
	g := t.group()
	g.roster.rules.Get().Forget(seat)
	t.store.Set(vacatedKey(g.epoch), appendNumbers(nil, g.books.changes))

	g.forgetReports(seat)
	if ns := &g.flights.nodes; g.flights.onBitcoin() {
		ns.said = slices.Clone(ns.said)
		ns.said[seat] = nodeReport{}
		t.setMined(ns.minedAt(t.charter.WeakQuorum()))
	}

	// Its vote stays behind the commit point, and its clock with it, since dates rest on a whole quorum's.
	g.chain.votes[seat] = min(g.chain.votes[seat], g.committed().Epoch)
	g.gate.speaks[seat] = int64(g.gate.version)
	g.market.heard[seat], g.market.rates[seat], g.market.full[seat] = g.epoch-silentEpochs, 0, false
	// No uptime follows on from this one, so the seat's steady clock goes on as after a reboot.
	g.steady.stamps[seat].uptime = uptime.Reading{Boot: 1, Millis: math.MaxInt64}
}

// forgetReports drops what a member has said of the ledger's entries and of its mempool, where too few have said the same.
func (g *group) forgetReports(member int) {
	own := func(c claim) bool { return c.author == member }
	for _, position := range slices.Collect(g.feed.tallies.Numbers()) {
		if tl := g.feed.tallies.Peek(position); !tl.vouched && slices.ContainsFunc(tl.claims, own) {
			g.feed.changed.Get(position)
			tl = g.feed.tallies.Get(position)
			tl.claims = slices.DeleteFunc(tl.claims, own)
		}
	}
	for p := range g.flights.pagesOf(Span{0, g.flights.next}) {
		if p.seen[member] != 0 {
			g.flights.change(p)
			p.seen[member] = 0
		}
	}
}

// vacatedKey is that of a page with how many changes of rules there had been, when an epoch vacated a seat.
func vacatedKey(epoch uint64) paged.Key {
	return paged.Key{Space: spaceRoster, Part: partVacated, Page: epoch}
}

// committeeOf returns who held the seats when the group made a change of rules, after so many others.
func (a *account) committeeOf(change uint64) *charter.Committee {
	for c := a.agreed.committee; ; c = c.Previous() {
		t, changed := c.Began()
		if t.Seat == charter.NoSeat { // it has the names of the one before
			continue
		}
		var before uint64
		if changed {
			a.records.store.ReadIfAny(vacatedKey(t.Base), func(r *codec.Reader) { before = r.Uvarint() })
		}
		if change >= before {
			return c
		}
	}
}
