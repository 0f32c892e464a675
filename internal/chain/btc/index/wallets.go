package index

// A wallet begins with one range, and then has all the addresses that are watched. Deriving millions takes minutes, in
// which no block could be scanned. So an index may derive them ahead, as a draft, while the group's vote is pending.
//
// A draft is no part of the feed. Each signer makes its own at its own pace, or none, and the vote may be repealed.
//
//   - An output to a drafted address stays unclaimed, like a stranger's. It is also noted as early.
//   - When the range takes effect, the index first completes the draft, or makes it from nothing. One step then deposits the
//     early outputs that are still unclaimed, in the order of their keys. They are the unspent payments to the wallet's
//     watched addresses, which depends only on the chain and the order.
//   - The scripts of a draft that was given up stay behind. Each names its draft, so none passes for another wallet's.

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/core/ledger"
)

// draftedInStep is how many addresses one step drafts, and how many treasuries it visits. A block waits for one step at most.
const draftedInStep = 1 << 11

// wallet is one after the charter's.
type wallet struct {
	witness string // see [ledger.Range]
	draft   uint64 // tells its scripts from those of other drafts; never 0
}

// draft is the wallet that may begin next, if any.
type draft struct {
	wallet
	next     uint32 // the treasuries before this one have all their addresses in it
	complete bool
}

// Wallets returns those that have begun after the charter's.
func (ix *Index) Wallets() (witnesses []string) {
	for _, w := range ix.wallets {
		witnesses = append(witnesses, w.witness)
	}
	return witnesses
}

func (g *group) hasBegun(witness string) bool {
	return slices.ContainsFunc(g.wallets, func(w wallet) bool { return w.witness == witness })
}

// admit adds a wallet to those that have begun. Earlier copies of g stay as they are.
func (g *group) admit(w wallet) error {
	deriver, err := g.deriver.With([]byte(w.witness))
	if err == nil {
		g.deriver, g.wallets, g.scripts = deriver, append(slices.Clip(g.wallets), w), append(slices.Clip(g.scripts), bitcoin.P2WSH([]byte(w.witness)))
	}
	return err
}

// watches reports whether a script's entry is that of a wallet which has begun.
func (g *group) watches(w watched) bool {
	number := w.owner.place().Wallet()
	return number == 0 || number <= len(g.wallets) && g.wallets[number-1].draft == w.draft
}

// Prepare takes one bounded step towards the wallet that may begin next, and reports whether that could begin at once.
// It changes no entry.
func (ix *Index) Prepare(witness string) (ready bool, err error) {
	if !ix.hasBegun(witness) && !ix.draft.isAllOf(witness) {
		err = ix.write(ix.head.basis, func(s *step) { s.extendDraft(witness) })
	}
	return ix.hasBegun(witness) || ix.draft.isAllOf(witness), err
}

func (d draft) isAllOf(witness string) bool { return d.witness == witness && d.complete }

// begin takes a step towards a wallet's range.
func (s *step) begin(witness string) {
	switch {
	case s.hasBegun(witness): // before the order was forgotten
		s.ranges++
	case !s.draft.isAllOf(witness):
		s.extendDraft(witness)
	default:
		s.depositEarly()
		s.note(s.admit(s.draft.wallet))
		s.set(walletKey(len(s.wallets)), s.draft.append(nil))
		s.setDraft(draft{})
		s.ranges, s.begun = s.ranges+1, s.begun+1
	}
}

func (s *step) setDraft(d draft) {
	s.draft = d
	s.set(draftKey, d.encode())
}

// reopenDraft notes that more addresses are watched, which the draft lacks.
func (s *step) reopenDraft() {
	if s.draft.witness != "" {
		s.setDraft(draft{wallet: s.draft.wallet})
	}
}

// extendDraft derives more of a wallet's addresses, in place of any other draft.
func (s *step) extendDraft(witness string) {
	if s.draft.witness != witness {
		s.draft = draft{wallet: wallet{witness, s.number + 1}}
		s.note(s.batch.DeleteRange([]byte{spaceEarly}, []byte{spaceEarly + 1}, nil))
	}
	drafted := s.group
	if s.note(drafted.admit(s.draft.wallet)); s.err != nil {
		return
	}
	s.watch(drafted.derive(s.nextDrafted()), func(w watched, at bitcoin.Outpoint) { s.set(earlyKey(w.script.start, at), nil) })
	s.setDraft(s.draft)
}

// nextDrafted returns the next addresses that are watched and not drafted, and counts them as drafted.
func (s *step) nextDrafted() (places []bitcoin.Place) {
	accounts, err := s.batch.NewIter(within(accountKey(s.draft.next), accountKey(ledger.NoTreasury)))
	if s.note(err); err != nil {
		return nil
	}
	more := accounts.First()
	for visited := 0; more && visited < draftedInStep; visited++ {
		var a account
		s.note(decode(accounts.Value(), a.read))
		s.draft.next = be.Uint32(accounts.Key()[1:])
		var draft, count uint64
		if s.get(draftedKey(s.draft.next), func(r *codec.Reader) { draft, count = r.Uvarint(), r.Uvarint() }); draft != s.draft.draft {
			count = 0
		}
		for ; count < a.watched && len(places) < draftedInStep; count++ {
			places = appendPlaces(places, bitcoin.Place{Treasury: s.draft.next, Index: uint32(count)}, len(s.wallets)+1)
		}
		s.set(draftedKey(s.draft.next), numbers(s.draft.draft, count))
		if count < a.watched {
			break
		}
		more = accounts.Next()
	}
	s.note(accounts.Close())
	s.draft.complete = !more
	return places
}

// depositEarly deposits what the draft's addresses were paid, and still have.
func (s *step) depositEarly() {
	early, err := s.batch.NewIter(within([]byte{spaceEarly}, []byte{spaceEarly + 1}))
	if s.note(err); err != nil {
		return
	}
	for early.First(); early.Valid(); early.Next() {
		w := watched{script: scriptHash{start: scriptStart(early.Key()[1:])}}
		s.get(scriptKey(w.script.start), w.read)
		s.claim(w, outpointIn(early.Key()))
	}
	s.note(early.Close())
	s.note(s.batch.DeleteRange([]byte{spaceEarly}, []byte{spaceEarly + 1}, nil))
	s.endEvents()
}

// loadWallets reads those that have begun, and the draft, into a group that has only the charter's.
func (g *group) loadWallets(db *pebble.DB, count int) error {
	for number := 1; number <= count; number++ {
		var w wallet
		if _, err := get(db, walletKey(number), w.read); err != nil { // admit refuses one that is missing
			return err
		}
		if err := g.admit(w); err != nil {
			return err
		}
	}
	_, err := get(db, draftKey, g.draft.read)
	return err
}
