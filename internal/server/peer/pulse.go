package peer

import (
	"sync/atomic"
	"time"
)

// freezeTicks is how long the ticks must have stopped for the process to count as frozen.
const freezeTicks = 10

// pulse notices that the whole process has stood still, from the ticks that it takes in any case.
// So an idle group needs no timer of its own for that.
type pulse struct{ last atomic.Pointer[beat] }

type beat struct {
	at      time.Time
	freezes int // before it
}

func (p *pulse) beat(now time.Time) { p.last.Store(&beat{now, p.freezes(now)}) }

// freezes includes one that no beat has ended yet, since any goroutine may be the first to wake.
// The monotonic clock stops while a machine is suspended, so a leap of the wall clock counts too.
func (p *pulse) freezes(now time.Time) int {
	b := p.last.Load()
	switch {
	case b == nil:
		return 0
	case max(now.Sub(b.at), now.Round(0).Sub(b.at)) >= freezeTicks*tick:
		return b.freezes + 1
	}
	return b.freezes
}

// Freezes counts the times that the process has stood still for a second or more. No link shows that,
// and the members' messages of that time may be unread or lost.
func (g *Group) Freezes(now time.Time) int { return g.net.pulse.freezes(now) }
