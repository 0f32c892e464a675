package sim

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"quorate/internal/core/checkpoint"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/identity/charter"
)

// pages lists the keys of the replicated state on a node's disk.
func (n *node) pages() (keys [][]byte) {
	must(n.disk.Clone().State.Scan([]byte(checkpoint.FirstKey), nil, func(key, _ []byte) bool {
		keys = append(keys, []byte(string(key)))
		return true
	}))
	return keys
}

func (n *node) rotAll() {
	for _, key := range n.pages() {
		n.disk.Rot(key)
	}
	n.w.rotten, n.badPages = true, true
}

const checkpointEvery = 150

func newCheckpointing(t *testing.T) *calm {
	c, genesis := foundCalm(t, 1, 100, func(ch *charter.Charter) { ch.Depth = 16 })
	c.limits.CheckpointEpochs = checkpointEvery
	for member := range c.size {
		c.addNode(member, genesis.Clone())
	}
	return c
}

// payUntil pays one request at a time, until signer 1 has planned the epoch.
func (c *calm) payUntil(epoch uint64) {
	for c.Err == nil && c.report(1).Epoch < epoch {
		c.pay()
	}
}

// The epoch has moved the plan past an entry of the ledger when it meets the page, and the next entry is waiting.
func TestNothingRunsOnAnEpochThatABadPageCutShort(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	old, _ := c.pay()
	for range 300 {
		c.newRequest().amount = 50_000
	}
	c.payEverything()
	c.payUntil(checkpointEvery + 5)
	n := c.nodes[0]
	n.shutDown()
	n.start()
	n.process.cursor, n.process.position = c.nodes[1].process.cursor, c.nodes[1].process.position // old events would load every page
	c.play(time.Second)
	n.rotAll()
	n.process.pause()
	c.ledger.deposit(c.mint(1, 1e6, 2e6))
	c.ledger.mine()
	c.submit([]*version{old, c.newRequest()}, order.Set(0).With(1).All())
	c.play(3 * time.Millisecond) // too soon for the payment to be in the next entry
	c.ledger.deposit(c.mint(1, 1e6, 2e6))
	c.ledger.mine()
	c.play(200 * time.Millisecond)
	n.process.resume()
	c.play(2 * time.Second)
	if r, u := c.report(0), n.process.replica.Upkeep(); r.Phase != "ready" || u.Mended == 0 || c.Err != nil {
		t.Errorf("it is %s (%s), with %+v (error: %v)", r.Phase, r.Detail, u, c.Err)
	}
}

func TestABadValueHidesNoFailureOfTheDisk(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	c.payUntil(checkpointEvery + 10)
	n := c.nodes[0]
	n.shutDown()
	n.rotAll()
	must(n.disk.Clone().State.Scan(nil, []byte(checkpoint.FirstKey), func(key, value []byte) bool {
		return len(value) <= inlineValue || n.disk.Rot(key) // the certificate
	}))
	cfg := replica.Config{
		Committee: c.group.Committee, Identity: c.group.Keys[0].Identity, Incarnation: 1, Workers: 1, Limits: c.limits, Log: slog.New(slog.DiscardHandler),
	}
	for failing := 1; ; failing++ {
		disk, ops, failed := n.disk.Clone(), 0, ""
		disk.Hook = func(op string) error {
			if ops++; ops != failing {
				return nil
			}
			failed = op
			return errDisk
		}
		if _, err := replica.Open(n.clock(), cfg, disk.Disk); failed == "" {
			return
		} else if !errors.Is(err, errDisk) {
			t.Errorf("operation %d, %s, failed, and the start gave the error %v", failing, failed, err)
		}
	}
}

func TestBlocksGoThoughTheirCheckpointWasTakenInAReplay(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	n := c.nodes[0]
	c.payUntil(checkpointEvery - 50)
	n.shutDown()
	c.payUntil(checkpointEvery + 5)
	n.start()
	c.play(2 * time.Second)
	p := n.process
	n.shutDown()
	epoch, _ := replicated(n.disk)
	if p.checkPruned(epoch); epoch < checkpointEvery || c.Err != nil {
		t.Errorf("its checkpoint is at epoch %d (error: %v)", epoch, c.Err)
	}
}

func TestDamageIsMendedWhileTheOrderStandsStill(t *testing.T) {
	t.Parallel()
	c, genesis := foundCalm(t, 1, 20_000)
	c.setScript(func(_ *node, _ int, m replica.Message) replica.Message {
		if b, ok := m.(*order.Block); ok && b.Round > 3 {
			return nil
		}
		return m
	})
	for member := range c.size {
		c.addNode(member, genesis.Clone())
	}
	c.play(2 * time.Second)
	if epoch := c.report(0).Epoch; epoch > 1 {
		t.Fatalf("the order has reached epoch %d", epoch)
	}
	c.nodes[0].rotAll()
	c.scrubAll()
	if c.Err != nil {
		t.Error(c.Err)
	}
}
