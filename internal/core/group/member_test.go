package group

import (
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"
	"time"

	"quorate/internal/base/codec"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/attest"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

var (
	seven = chartertest.New(5, 7)
	start = time.Unix(1_800_000_000, 0)
)

// addend is a payload of the [adder].
type addend uint64

func (addend) Word() Word { return Word{} }

// adder is a whole application: a codec, and a machine whose state is the sum of all payloads.
type adder struct {
	pages   *checkpoint.Store
	sum     uint64
	guesses bool // it makes forecasts, which are wrong
}

var keySum = []byte(checkpoint.FirstKey + "sum")

func (*adder) Decode(b *order.Block) error {
	r := codec.NewReader(b.Payload)
	b.Content = addend(r.Uvarint())
	return r.Close()
}

func (a *adder) Open(_ time.Time, _ *State, pages *checkpoint.Store) (Machine, error) {
	stored, err := pages.Get(keySum)
	a.pages = pages
	a.sum, _ = binary.Uvarint(stored)
	return a, err
}

func (a *adder) Apply(_ time.Time, e order.Epoch, _ bool) (Result, error) {
	for b := range e.Kept() {
		a.sum += uint64(b.Content.(addend))
	}
	return Result{Vote: sha256.Sum256(binary.AppendUvarint(nil, a.sum))}, nil
}

func (a *adder) Flush(b *store.Batch) error {
	b.Set(keySum, binary.AppendUvarint(nil, a.sum))
	return a.pages.Write(b)
}

func (a *adder) Trace(of *attest.Link[Link]) ([]byte, error) {
	return binary.AppendUvarint(nil, of.Data.Figures.(uint64)), nil
}

func (a *adder) Keeps(trace []byte) (bool, error) {
	sum, _ := binary.Uvarint(trace)
	return a.sum >= sum, nil
}

func (a *adder) Figures() any                                { return a.sum }
func (*adder) Verify(*order.Block, *charter.Committee) error { return nil }
func (*adder) Distrust(string) error                         { return nil }
func (*adder) Accept(*order.Block, *receipt.Statement)       {}
func (a *adder) Trial(order.Epoch) (receipt.Hash, bool)      { return receipt.Hash{}, a.guesses }
func (*adder) Mark() uint64                                  { return 0 }
func (*adder) KeptBy(store.KV) (bool, error)                 { return true, nil }
func (*adder) Close()                                        {}

func found(disk store.Disk) error {
	return Found(disk, func(store.KV) error { return nil })
}

// founded returns member 0 of a new group.
func founded(t *testing.T) *Member {
	disk := memstore.New().Disk
	must(t, found(disk))
	return opened(t, disk)
}

func opened(t *testing.T, disk store.Disk) *Member { return openMember(t, start, 0, disk) }

func openMember(t *testing.T, now time.Time, member int, disk store.Disk) *Member {
	app, limits := new(adder), DefaultLimits()
	limits.CheckpointEpochs = 16
	m, err := Open(now, Config{
		Charter: seven.Charter, Identity: seven.Keys[member].Identity, Incarnation: uint64(now.UnixNano()),
		Parser: NewParser(seven.Committee, app), Limits: limits, Log: slog.New(slog.DiscardHandler),
	}, disk, app, new(Outbox))
	must(t, err)
	return m
}

// adders is a whole group, on a network that takes a millisecond.
type adders struct {
	t       *testing.T
	now     time.Time
	members []*Member
	disks   []*memstore.Disk
	unsent  []addend // by member: how many more times it adds 1
}

func (g *adders) play(d time.Duration) {
	for end := g.now.Add(d); g.now.Before(end); g.now = g.now.Add(time.Millisecond) {
		for from, m := range g.members {
			for _, out := range g.turn(from, m).Send {
				message, err := m.parser.Parse(out.Data)
				must(g.t, err)
				g.members[out.Peer].Receive(g.now, from, message)
			}
		}
	}
}

func (g *adders) turn(self int, m *Member) Effects {
	m.Decide(g.now)
	if s := m.State(); s != nil {
		s.SetPace(time.Millisecond)
		for s.Due(g.now, g.unsent[self] > 0 || s.Rounds().Active() || s.Standing().Stage() == Settling) {
			n := min(g.unsent[self], 1)
			g.unsent[self] -= n
			s.Propose(g.now, Proposal{Payload: binary.AppendUvarint(nil, uint64(n)), Content: n, Urgent: n > 0})
			s.executeOrLend(g.now)
		}
		s.Recover(g.now)
	}
	out, err := m.Finish(g.now)
	must(g.t, err)
	for _, task := range out.Serve {
		reply, err := task.Run()
		m.Served(g.now, task, reply, err)
	}
	for _, sync := range out.Sync {
		m.Synced(g.now, sync, sync.Run())
	}
	if len(out.Sync) > 0 { // the disk takes no time
		more := g.turn(self, m)
		out.Send, out.Backup = append(out.Send, more.Send...), append(out.Backup, more.Backup...)
	}
	return out
}

func (g *adders) wantSum(want uint64) {
	g.t.Helper()
	for i, m := range g.members {
		if sum := m.app.(*adder).sum; sum != want || m.recovery.stage != Sound {
			g.t.Fatalf("member %d has the sum %d at stage %d, not %d", i, sum, m.recovery.stage, want)
		}
	}
}

func TestAGroupReplicatesAnyMachineThroughARestartAndALostDisk(t *testing.T) {
	g := &adders{t: t, now: start, unsent: slices.Repeat([]addend{40}, 7)}
	for i := range 7 {
		g.disks = append(g.disks, memstore.New())
		must(t, found(g.disks[i].Disk))
		g.members = append(g.members, openMember(t, g.now, i, g.disks[i].Disk))
	}
	g.play(time.Second)
	g.wantSum(7 * 40)

	must(t, g.members[1].Close())
	g.members[1] = openMember(t, g.now, 1, g.disks[1].Disk)
	g.members[2] = openMember(t, g.now, 2, memstore.New().Disk)
	g.unsent[0] = 5
	g.play(3 * time.Second)
	g.wantSum(7*40 + 5)
	if copies := g.members[2].Counts().Snapshots; copies != 1 {
		t.Errorf("the empty disk took %d copies", copies)
	}
}
