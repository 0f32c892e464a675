package sim

import (
	"testing"
	"time"

	"quorate/internal/base/store"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
)

// expectWhole starts all signers, and checks that they get rid of all damage, and pay.
func (c *calm) expectWhole() {
	c.t.Helper()
	c.scrubAll()
	if _, paid := c.pay(); !paid || c.Err != nil {
		c.t.Fatalf("paid %v: %v", paid, c.Err)
	}
}

// The signers hold three checkpoints. Only the oldest is whole, and the rest can't take it.
func TestAnOlderWholeStateDerivesThePagesThatAllOthersHaveLost(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	for i, member := range []int{6, 5} {
		c.payUntil(uint64(i+1)*checkpointEvery + 10)
		c.play(200 * time.Millisecond)
		c.nodes[member].shutDown()
	}
	c.payUntil(3*checkpointEvery + 10)
	c.play(200 * time.Millisecond)
	for _, n := range c.nodes[:5] {
		n.shutDown()
	}
	if a, b, latest := c.nodes[6].checkpointEpoch(), c.nodes[5].checkpointEpoch(), c.nodes[0].checkpointEpoch(); a == 0 || a >= b || b >= latest {
		t.Fatalf("the checkpoints are at epochs %d, %d and %d", a, b, latest)
	}
	for _, n := range c.nodes[:6] {
		n.rotAll()
	}
	c.expectWhole()
}

// The others' certificate is of a later head, which the one whole signer can't reach: they have no history beyond
// their checkpoint to give it. A false certificate comes first.
func TestAWholeSignerStoresACheckpointWithASuspendedPeersCertificate(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	c.payUntil(checkpointEvery - 50)
	whole := c.nodes[6]
	whole.shutDown()
	c.payUntil(checkpointEvery + 10)
	c.play(200 * time.Millisecond)
	later := c.statementsAfter(c.nodes[0].checkpointEpoch())
	for _, n := range c.nodes[:6] {
		n.shutDown()
		n.recertify(later)
		n.rotAll()
	}
	forged := 0
	c.setScript(func(_ *node, to int, m replica.Message) replica.Message {
		reply, _ := m.(catchup.Reply)
		if proof, err := catchup.DecodeStateProof(reply.Body); err == nil && to == whole.member && whole.epoch() == proof.Epoch && forged < 6 {
			proof.Links[0][0]++
			forged++
			return catchup.Reply{ID: reply.ID, Body: proof.Append(nil)}
		}
		return m
	})
	c.expectWhole()
	proof := whole.proof()
	if err := c.parser.Verifier.CheckCertificate(receipt.Outcomes, proof.Head(c.parser.Group.ID), &proof.Certificate); err != nil || forged == 0 {
		t.Errorf("after %d false certificates it has stored one that gives the error %v", forged, err)
	}
}

// statementsAfter returns a certificate for an epoch in which every statement is of the next.
func (c *calm) statementsAfter(epoch uint64) (later receipt.Certificate) {
	head := c.nodes[0].proof().Head(c.parser.Group.ID)
	must(c.nodes[0].disk.History.Read(epoch+1, func(_ uint64, data []byte) bool {
		record, err := catchup.DecodeRecord(c.parser.Group, data)
		if err == nil {
			later.Links = append(later.Links, receipt.Node(record.Facts, record.Context(c.parser.Group.ID)))
		}
		return err != nil
	}))
	for member := range c.parser.Verifier.WeakQuorum {
		heads := receipt.Heads{receipt.Outcomes: head.Next(later.Links[0])}
		later.Statements = append(later.Statements, *c.parser.Verifier.Sign(member, c.group.Keys[member].Identity, heads))
	}
	return later
}

func (n *node) proof() *catchup.StateProof {
	_, stored, err := checkpoint.ReadStatus(n.disk.State)
	must(err)
	proof, err := catchup.DecodeStateProof(stored)
	must(err)
	return proof
}

func (n *node) recertify(c receipt.Certificate) {
	proof := n.proof()
	proof.Certificate = c
	_, err := checkpoint.RestoreStatus(n.disk.State, proof.State, proof.Append(nil))
	must(err)
}

func TestAStateOutlivesItsCertificate(t *testing.T) {
	for name, damage := range map[string]func(*node){
		"that can't be read": func(n *node) { n.disk.Rot([]byte(keyStatus)) },
		"that reads well and is wrong": func(n *node) {
			status := n.disk.Synced([]byte(keyStatus))
			var batch store.Batch
			batch.Set([]byte(keyStatus), append([]byte{status[0], status[1] ^ 1}, status[2:]...))
			must(n.disk.Facts.Put(store.Changes{store.Suspect: {}}))
			must(n.disk.State.Write(&batch))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCheckpointing(t)
			c.payUntil(checkpointEvery + 10)
			c.play(200 * time.Millisecond)
			epoch := c.nodes[0].checkpointEpoch()
			for _, n := range c.nodes {
				n.shutDown()
				damage(n)
				c.rotten, n.badPages, n.badStatus = true, true, true
			}
			c.expectWhole()
			for _, n := range c.nodes {
				if got := n.checkpointEpoch(); got != epoch || got == 0 {
					t.Errorf("%v has a certificate for epoch %d, and had one for %d", n, got, epoch)
				}
			}
			c.nodes[0].wipe()
			c.expectWhole()
		})
	}
}

// The repeated proof is of the state before the copy, of which only some segments are left.
func TestALostStatusRevivesNoStateThatWasPartlyReplaced(t *testing.T) {
	t.Parallel()
	c := newCheckpointing(t)
	c.payUntil(checkpointEvery + 10)
	c.play(200 * time.Millisecond)
	n := c.nodes[0]
	n.shutDown()
	var batch store.Batch
	id, _ := checkpoint.SegmentID(n.pages()[0])
	batch.Delete([]byte("\x00checkpoint/manifest/" + id))
	must(n.disk.State.Write(&batch))
	n.disk.Rot([]byte(keyStatus))
	c.rotten, n.badPages, n.badStatus, n.hasState = true, true, true, false
	n.start()
	if status, _, err := checkpoint.ReadStatus(n.disk.State); status != checkpoint.Partial || err != nil {
		t.Errorf("its status is %d (error: %v)", status, err)
	}
	c.expectWhole()
}

// The liar is asked first. Each of its answers is right, and comes just before the signer would give it up.
func TestAPeerThatAnswersLateHoldsUpNoRepair(t *testing.T) {
	t.Parallel()
	c := newCalm(t, 1, 20_000)
	n, late := c.nodes[6], 0
	c.setScript(func(from *node, to int, m replica.Message) replica.Message {
		reply, ok := m.(catchup.Reply)
		if !ok || from.member != 0 || to != n.member {
			return m
		}
		if late++; late == 1 { // the offer
			return m
		}
		n.process.after(900*time.Millisecond, func(now time.Time) { n.process.replica.Receive(now, 0, reply) })
		return nil
	})
	n.rotAll()
	for range 100 {
		n.scrub()
	}
	damaged := n.process.replica.Upkeep().Damaged
	c.play(time.Second)
	if u := n.process.replica.Upkeep(); damaged < 4 || late < 2 || u.Damaged > 0 || c.Err != nil {
		t.Errorf("of %d damaged segments it has %+v, after %d answers from the liar (error: %v)", damaged, u, late, c.Err)
	}
}
