package node

// Until a group's members change, its wallet keys vouch for its ranges. A leaver keeps that key, so the members then
// hand vouching over to their identities, and do so again at each change.
//
//   - A seating takes as many vouchers as a range does, and they are those of the seating before. The members who stay suffice.
//   - A quorum of the keys of the latest wallet that the node has may always vouch, since it can spend anyway. That serves a node
//     which has missed many changes. An earlier wallet's keys count for nothing: it may be closed, and they in anyone's hands.
//   - Seatings only go forward, and the first shuts out every other charter, as a watched range does.

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/chain/protocol"
)

// carries reports whether some votes, each of which may be there more than once, suffice now.
type carries func([]*vote) bool

// electorate returns the rule by which votes for one charter are counted. It fails if the address is another's.
func (n *Node) electorate(script []byte, chainCode [32]byte, v *protocol.Voucher) (carries, error) {
	founders, err := n.vouchersNeeded(script, chainCode, v)
	group := v.Group()
	return func(votes []*vote) bool {
		seating, latest := n.addresses.seatingOf(script), n.addresses.latestKeys(v.Witness)
		keys, seats := map[bitcoin.PublicKey]bool{}, map[[32]byte]bool{}
		for _, v := range votes {
			for _, key := range v.keys {
				if slices.Contains(latest, key) {
					keys[key] = true
				}
			}
			if seating != nil && slices.ContainsFunc(seating.Identities, func(member ed25519.PublicKey) bool { return [32]byte(member) == v.identity }) {
				seats[v.identity] = true
			}
		}
		if seating == nil {
			return len(keys) >= founders
		}
		return len(seats) >= group.WeakQuorum() || len(keys) >= group.Quorum()
	}, err
}

// latestKeys returns those of a group's latest wallet, given the witness script of its first.
func (b *addressBook) latestKeys(witness []byte) []bitcoin.PublicKey {
	if w, _ := b.watcherOf(bitcoin.P2WSH(witness)); w != nil {
		witnesses := w.deriver.Load().Witnesses()
		witness = witnesses[len(witnesses)-1]
	}
	_, keys, _ := bitcoin.ParseMultisig(witness)
	return keys
}

// serveSeats counts a vote for a seating. It answers with the era of the node's own, once that is no earlier, or after a heartbeat.
func (n *Node) serveSeats(c *call) error {
	var (
		s protocol.Seating
		v protocol.SeatedVoucher
	)
	if err := c.decode(func(r *codec.Reader) { s.Read(r); v.Read(r) }); err != nil {
		return err
	}
	if err := v.Check(c.script, s.Note()); err != nil {
		return refusal(err.Error())
	}
	enough, err := n.electorate(c.script, s.ChainCode, &v.Voucher)
	if err = cmp.Or(err, n.checkHere(c.script)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Context(), protocol.Heartbeat)
	defer cancel()
	group, link := string(c.script), protocol.Link(sha256.Sum256(s.Note()))
	defer n.watching.cast(group, &vote{v.Keys(), v.Identity, map[protocol.Link]bool{link: true}})()
	for {
		widened := n.watching.widened.next()
		if n.addresses.eraOf(c.script) >= s.Era || ctx.Err() != nil {
			return c.answer(binary.AppendUvarint(nil, n.addresses.eraOf(c.script)))
		}
		if n.watching.carry(group, []protocol.Link{link}, enough) > 0 {
			err := n.seat(c.script, &s)
			n.watching.finish(group)
			if err != nil {
				return err
			}
		}
		select {
		case <-widened:
		case <-ctx.Done():
		}
	}
}

// seat stores a seating that has been carried. Only one call of it or of [Node.take] runs for a group at a time.
func (n *Node) seat(script []byte, s *protocol.Seating) error {
	if watched, found := n.watchedChain(script); found && watched != s.ChainCode {
		return errOtherCharter
	} else if s.Era <= n.addresses.eraOf(script) {
		return nil
	}
	var batch store.Batch
	batch.Set(append([]byte{seatingSpace}, script...), s.Append(nil))
	if err := n.fatal(cmp.Or(n.kv.Write(&batch), n.kv.Sync())); err != nil {
		return err
	}
	n.addresses.mu.Lock()
	defer n.addresses.mu.Unlock()
	n.addresses.seatings[string(script)] = s
	return nil
}

func (b *addressBook) loadSeatings(kv store.Reader) error {
	b.seatings = map[string]*protocol.Seating{}
	return scan(kv, []byte{seatingSpace}, []byte{seatingSpace + 1}, func(key, value []byte) error {
		s, in := new(protocol.Seating), codec.NewReader(value)
		s.Read(in)
		b.seatings[string(key[1:])] = s
		return in.Close()
	})
}

// seatingOf returns nil for a group whose members have never changed.
func (b *addressBook) seatingOf(group []byte) *protocol.Seating {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.seatings[string(group)]
}

func (b *addressBook) eraOf(group []byte) uint64 {
	if s := b.seatingOf(group); s != nil {
		return s.Era
	}
	return 0
}
