package payouts

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"quorate/client"
)

// Sender is all that makes an id one request. A row that any other sender sends is a second payment.
type Sender struct {
	Charter   *client.Charter
	Treasury  uint32
	Requester string // a name, which outlasts a change of key
}

// label stands for a sender in a file's name.
func (s Sender) label() string {
	return fmt.Sprintf("%s%.4x", s.at(s.Charter.Address()), s.Charter.Fingerprint())
}

// at returns the start of the label that the sender has in the group with that address. The name is
// in the hash too, since a file system may not tell two cases apart.
func (s Sender) at(address string) string {
	return fmt.Sprintf("%s-%.6x", s.Requester, sha256.Sum256(fmt.Appendln(nil, address, s.Treasury, s.Requester)))
}

// knows reports whether the sender's group can say which rows were sent under a label. A successor has its
// predecessor's ids, in treasuries of the same numbers.
func (s Sender) knows(label string) bool {
	return label == s.label() || s.Charter.IsSuccessor() && strings.HasPrefix(label, s.at(s.Charter.Predecessor.Address))
}
