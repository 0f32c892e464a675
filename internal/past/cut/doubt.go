package cut

import (
	"encoding/binary"
	"strings"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
)

// Before plan 4 a payment doesn't name its request. So a restored group can plan a forgotten transaction again, for
// another request, and would then call that one confirmed. Release 0.4.0 noted the payments that might be such
// lookalikes, and believed the ledger on them only once enough signers had checked it. The live plan has no such
// rule, so a signer with that note takes no part in the cut until 0.4.0 has settled it.
//
// Earlier releases noted nothing, and the cut reads no ledger. Only the operator knows whether the group was ever
// restored. So while any payment without a tag is in flight, a signer needs its operator's word that it wasn't. The
// last old blocks can plan one after the signer has left its draft, so the word is needed to sign the converted state too.

// NeverRestored is that word, in [Config.Word].
const NeverRestored = "never-restored"

const (
	factNeverRestored store.Fact = "cut/never-restored" // the operator has given the word
	factUntagged      store.Fact = "cut/untagged"       // such a payment was in flight at the cut
)

// keyUnchecked holds the first template that release 0.4.0 doubted, if any.
var keyUnchecked = []byte("\x00replica/unchecked")

// doubt is that note.
type doubt struct {
	noted bool
	from  uint64
}

func readDoubt(state store.Reader) (doubt, error) {
	stored, err := state.Get(keyUnchecked)
	from, size := binary.Uvarint(stored)
	return doubt{size > 0, from}, err
}

// doubted returns a payment in flight that the note covers, for as long as the signer can still go back.
func (s *Signer) doubted() (id bitcoin.TxID, ok bool) {
	if !s.doubt.noted || !s.draft || s.Plan() == nil {
		return id, false
	}
	return s.Plan().UntaggedFrom(s.doubt.from)
}

// takeWord stores the operator's, since the signer is opened again on the way. It returns the name of a state, if the word has one.
func takeWord(facts store.Facts, word string) (state string, err error) {
	for part := range strings.FieldsSeq(word) {
		if part == NeverRestored {
			err = facts.Put(store.Changes{factNeverRestored: {}})
		} else {
			state = part
		}
	}
	return state, err
}

// noteUntagged comes just before the conversion, after which the old plan can't be asked.
func (m *machine) noteUntagged() error {
	if _, inFlight := m.plan.UntaggedFrom(0); !inFlight {
		return nil
	}
	return m.facts.Put(store.Changes{factUntagged: {}})
}

// awaitsWord reports whether the signer may neither leave its draft nor sign the converted state.
func (s *Signer) awaitsWord() bool {
	if s.app.facts.Get(factNeverRestored) != nil {
		return false
	}
	if s.Plan() == nil {
		return s.app.facts.Get(factUntagged) != nil
	}
	_, inFlight := s.Plan().UntaggedFrom(0)
	return inFlight && s.draft
}

// holdsBack reports whether either doubt keeps the signer from going on.
func (s *Signer) holdsBack() bool {
	_, doubts := s.doubted()
	return doubts || s.awaitsWord()
}

// abstains is what the statuses of a signer with such a doubt say. Its peers must not give up their old folders
// on its account, or neither release would have a quorum.
const abstains group.Trouble = 1

func (s *Signer) tellTrouble() {
	if s.draft && s.holdsBack() {
		s.SetTrouble(abstains)
	} else if _, halted := s.storedHalt(); halted {
		s.SetTrouble(group.HasHalted)
	} else if _, named := s.named(); named {
		s.SetTrouble(believes)
	} else {
		s.SetTrouble(0)
	}
}
