package sim

import (
	"slices"
	"time"

	"quorate/internal/core/group"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/server/peer"
)

// takeSoundings takes those out of a turn's messages.
func (p *process) takeSoundings(messages *[]group.Outgoing) (soundings []order.Sounding) {
	*messages = slices.DeleteFunc(*messages, func(out group.Outgoing) bool {
		if order.IsBlock(out.Data) || out.Bulk {
			return false
		}
		m, _ := p.parser().Decode(out.Data)
		sounding, ok := m.(order.Sounding)
		if ok {
			sounding.Peer = out.Peer
			soundings = append(soundings, sounding)
		}
		return ok
	})
	return soundings
}

// sound sends soundings. Each shares a write with the block before it, so it arrives in the same turn, and has no luck of its own.
func (p *process) sound(soundings []order.Sounding) {
	for _, sounding := range soundings {
		var m replica.Message = sounding
		if p.liar != nil && p.liar.tells(falseClocks) {
			m = p.liar.falseSounding(sounding)
		}
		if p.w.net.script != nil {
			m = p.w.net.script(p.node, sounding.Peer, m)
		}
		if m != nil && (p.liar == nil || !p.liar.mute) {
			p.followBlock(sounding.Peer, m)
		}
	}
}

// followBlock has a message arrive at a member with the last one that the signer has sent there.
func (p *process) followBlock(member int, m replica.Message) {
	for _, to := range p.w.nodes {
		l, receiver := &p.w.net.links[p.index][to.index], to.process
		if to.member == member && receiver != nil && linked(p.node, to) && l.cuts == 0 {
			p.w.after(max(l.busyUntil[peer.Live]-p.w.now, l.delay+l.extra), func() {
				receiver.run(func(now time.Time) { receiver.replica.Receive(now, p.member, m) })
			})
		}
	}
}

// falseSounding has the liar seem nearer or farther, and tells each peer other distances.
func (l *liar) falseSounding(m order.Sounding) replica.Message {
	figure := func() time.Duration {
		return pick(l.w, 0, time.Millisecond, l.w.upTo(500*time.Millisecond))
	}
	m.Echo += uint64(figure().Microseconds())
	m.Echo -= uint64(figure().Microseconds())
	m.Write, m.Trips = figure(), slices.Clone(m.Trips)
	for peer := range m.Trips {
		m.Trips[peer] = figure()
	}
	return m
}
