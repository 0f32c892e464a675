package replica

import (
	"strings"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/order"
)

// env is who the signer is, and how its parts reach the disk and the peers. It lasts from Open to Close.
type env struct {
	*outbox
	cfg    *Config
	self   int
	peers  order.Set
	parser *Parser
	disk   store.Disk
	counts Counts

	quarantine quarantine
}

func (e *env) get(key []byte) []byte {
	value, err := e.disk.State.Get(key)
	e.ok(err)
	return value
}

func (e *env) set(key, value []byte) bool {
	var batch store.Batch
	batch.Set(key, value)
	return e.err == nil && e.ok(e.disk.State.Write(&batch))
}

func (e *env) broadcast(m Message) {
	data := Encode(m)
	for peer := range e.peers.All() {
		e.out.Send = append(e.out.Send, Outgoing{Peer: peer, Data: data})
	}
}

func (e *env) ask(asks []catchup.Ask) {
	for _, ask := range asks {
		e.sendBulk(ask.Peer, ask.Query)
	}
}

// nearGap is fetchGap, or less in a group that keeps few rounds.
func (e *env) nearGap() uint64 { return min(fetchGap, e.cfg.Charter.Depth/2+4) }

func (e *env) leavesQuorum(out order.Set) bool {
	return e.cfg.Charter.Size()-out.Len() >= e.cfg.Charter.Quorum()
}

func (e *env) names(signers order.Set) string {
	var names []string
	for signer := range signers.All() {
		names = append(names, e.cfg.Charter.Members[signer].Name)
	}
	return strings.Join(names, ", ")
}
