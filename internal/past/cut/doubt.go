package cut

import (
	"encoding/binary"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store"
	"quorate/internal/core/group"
)

// Before plan 4 a payment doesn't name its request. So a restored group can plan a forgotten transaction again, for
// another request, and would then call that one confirmed. Release 0.4.0 noted the payments that might be such
// lookalikes, and believed the ledger on them only once enough signers had checked it. The live plan has no such
// rule, so a signer with that note takes no part in the cut until 0.4.0 has settled it.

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

// abstains is what the statuses of a signer with such a doubt say. Its peers must not give up their old folders
// on its account, or neither release would have a quorum.
const abstains group.Trouble = 1

func (s *Signer) tellTrouble() {
	if _, doubts := s.doubted(); doubts {
		s.SetTrouble(abstains)
	} else if _, halted := s.storedHalt(); halted {
		s.SetTrouble(group.HasHalted)
	} else if _, named := s.named(); named {
		s.SetTrouble(believes)
	} else {
		s.SetTrouble(0)
	}
}
