package treasury

import (
	"math"
	"math/bits"

	"quorate/internal/base/codec"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A wallet is *weak* if it has coins, and some member has the latest wallet's key but not that one's. Five signers can then be at
// work, and yet be unable to sign for it. So under [holdersAnswer] the plan spends from a weak wallet only on its holders' word:
//
//   - Each signer says in its blocks which keys it lacks, and whether it follows the ledger, whenever the order has that wrong.
//   - An epoch plans only if five able holders have blocks in it. An idle group's last blocks are ordered after its rest, however
//     long that was, so those don't count for the work that ends a rest.
//   - Otherwise the plan *asks*. It plans nothing until five able holders have voted for the epoch that asked.
//   - Once too few are left to answer, the wallet is stalled, and payments go on with the other coins: see signable.go.
//
// Silence thus never lets a coin be spent. Nobody's word counts against another's, so liars can't stop five honest holders.
// A group with no weak wallet never waits.

type holders struct {
	said
	stored  said
	cleared bool // the present epoch may plan
}

// said is what the members have said.
type said struct {
	abilities [charter.MaxSize]charter.Ability
	asked     uint64 // the last epoch that asked, or 0
	answered  uint32 // who has voted for that one, or a later one
	waiting   bool   // too few have
}

// TakesAbilities reports whether the plan goes by [charter.Ability]. Signers say none unless it does.
func (t *Treasury) TakesAbilities() bool { return t.group().wallets.heedsHolders(&t.group().agreement) }

func (w *wallets) heedsHolders(g *agreement) bool { return w.latest > 0 && g.has(holdersAnswer) }

// Ability returns what a member has last said of itself.
func (t *Treasury) Ability(member int) charter.Ability {
	return t.group().wallets.holders.abilities[member]
}

// isAbility reports whether an approval is such a word, and so no vote.
func (g *group) isAbility(a *charter.Approval) bool {
	_, is := a.Change.Ability()
	return is && g.has(holdersAnswer)
}

// hearHolders comes first in an epoch. A word counts only in its own member's block, so nobody can replay it.
func (g *group) hearHolders(in []Input) {
	if !g.wallets.heedsHolders(&g.agreement) {
		return
	}
	h := &g.wallets.holders
	for _, block := range in {
		if h.asked > 0 && block.Payload.Vote.Epoch >= h.asked {
			h.answered |= 1 << block.Author
		}
		for _, a := range block.Payload.Approvals {
			if ability, ok := a.Change.Ability(); ok && a.Member == block.Author {
				h.abilities[a.Member] = ability
			}
		}
	}
}

func (g *agreement) membersWhere(is func(member int) bool) (set uint32) {
	for member := range g.charter.Size() {
		if is(member) {
			set |= 1 << member
		}
	}
	return set
}

// keyed returns who has the keys of a wallet and of all later ones.
func (w *wallets) keyed(g *agreement, wallet int) uint32 {
	return g.membersWhere(func(m int) bool { return g.committee.Holds(m, wallet) && w.holders.abilities[m].FirstWallet <= wallet })
}

// able returns those of them that follow the ledger.
func (w *wallets) able(g *agreement, wallet int) uint32 {
	return w.keyed(g, wallet) & g.membersWhere(func(m int) bool { return !w.holders.abilities[m].NoLedger })
}

// missing returns the members that nothing waits for: they are away, or make blocks and yet have long failed to answer.
func (w *wallets) missing(g *agreement) uint32 {
	missing := g.membersWhere(g.away)
	if h := &w.holders; h.asked > 0 && g.epoch-h.asked >= silentEpochs {
		missing |= ^h.answered
	}
	return missing
}

// oldestWeak returns the first weak wallet from one on.
func (w *wallets) oldestWeak(g *agreement, from int) (wallet int, found bool) {
	for wallet = from; wallet < w.latest; wallet++ {
		if w.holdings[wallet].Coins > 0 || w.uncounted > 0 && wallet >= w.open {
			return wallet, w.keyed(g, wallet) != w.keyed(g, w.latest)
		}
	}
	return 0, false
}

// signsWithin reports whether enough of some members can sign for every wallet that is weak and not stalled.
func (w *wallets) signsWithin(g *agreement, members uint32) bool {
	wallet, found := w.oldestWeak(g, w.signable)
	return !found || bits.OnesCount32(w.able(g, wallet)&members) >= g.charter.Threshold
}

// countAnswers finds the stalled wallets, and ends the wait if enough holders of the others have answered.
func (w *wallets) countAnswers(g *agreement) {
	w.signable = 0
	for present := ^w.missing(g); !w.signsWithin(g, present); {
		wallet, _ := w.oldestWeak(g, w.signable)
		w.signable = wallet + 1
	}
	if h := &w.holders; h.waiting && w.signsWithin(g, h.answered) {
		h.waiting, h.cleared = false, true
	}
}

// holdersAreHere reports whether the present epoch has blocks of enough holders.
func (w *wallets) holdersAreHere(g *agreement) bool {
	return !w.heedsHolders(g) || w.signsWithin(g, g.membersWhere(func(m int) bool { return g.market.heard[m] == g.epoch }))
}

// mayAsk reports whether [wallets.mayPlan] could keep a request from its template in the epoch that admits it.
func (w *wallets) mayAsk(g *agreement) bool {
	if !w.heedsHolders(g) {
		return false
	}
	_, anyWeak := w.oldestWeak(g, w.signable)
	return anyWeak || w.holders.waiting
}

// mayPlan reports whether the present epoch may make templates. If not, it has asked the holders, and the caller must try again.
func (w *wallets) mayPlan(g *agreement) bool {
	h := &w.holders
	if !w.heedsHolders(g) || h.cleared {
		return true
	}
	if h.waiting {
		return false
	}
	_, anyWeak := w.oldestWeak(g, w.signable)
	endsRest := len(g.chain.marks) == 1 && len(g.transcript) > 0
	if !anyWeak || !endsRest && w.holdersAreHere(g) {
		h.cleared = true
		return true
	}
	h.asked, h.answered, h.waiting = g.epoch, 0, true
	g.note(noteAsked) // so that there is something to vote for
	return false
}

var holdersKey = paged.Key{Space: spaceRoster, Part: partHolders}

// endEpoch stores any change. The page is absent until there has been one.
func (h *holders) endEpoch(s *paged.Store) {
	h.cleared = false
	if h.said == h.stored {
		return
	}
	page := codec.AppendBool(appendNumbers(nil, h.asked, uint64(h.answered)), h.waiting)
	for _, a := range h.abilities {
		page = append(page, a.Byte())
	}
	h.stored = h.said
	s.Set(holdersKey, page)
}

func (h *holders) load(s *paged.Store) {
	s.ReadIfAny(holdersKey, func(r *codec.Reader) {
		h.asked, h.answered, h.waiting = r.Uvarint(), uint32(r.Int(math.MaxUint32)), r.Bool()
		for member := range h.abilities {
			h.abilities[member] = charter.AbilityOf(r.Byte())
		}
		h.stored = h.said
	})
}
