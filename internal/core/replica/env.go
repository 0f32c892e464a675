package replica

import (
	"strings"

	"quorate/internal/core/order"
	"quorate/internal/identity/charter"
)

// env is who the signer is, and how its parts reach the caller. It lasts from Open to Close.
type env struct {
	*outbox
	cfg   *Config
	self  int
	peers order.Set
	full  bool // see [Replica.SetFull]
}

func (e *env) broadcast(m Message) { e.Broadcast(e.peers, Encode(m)) }

func (e *env) leavesQuorum(out order.Set) bool {
	return e.cfg.Charter.Size()-out.Len() >= e.cfg.Charter.Quorum()
}

func (e *env) names(signers order.Set) string { return namesIn(e.cfg.Committee, signers) }

func namesIn(c *charter.Committee, signers order.Set) string {
	var names []string
	for signer := range signers.All() {
		names = append(names, c.Card(signer).Name)
	}
	return strings.Join(names, ", ")
}
