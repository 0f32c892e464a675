package sim

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/order"
	"quorate/internal/core/replica"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
)

// underRules1 makes a charter one of release 0.1.0.
func underRules1(c *charter.Charter) { c.PlanVersion = 1 }

// refound stops a group that has paid nothing, and gives every signer the first state.
func (c *calm) refound() {
	genesis := memstore.New()
	must(replica.Found(genesis.Disk, c.group.Charter, func(each func([]bitcoin.Coin) error) error {
		return each(c.ledger.feed[0].Deposits)
	}))
	for i, n := range c.nodes {
		c.keepDown(i)
		n.disk = genesis.Clone()
	}
	c.check = newChecker()
	clear(c.rounds)
}

// sealInFormat1 makes an empty block as release 0.1.0 would.
func (c *calm) sealInFormat1(author int, round uint64, parents []order.Ref) *order.Block {
	data := codec.AppendInt(binary.AppendUvarint([]byte{1}, round), author)
	data = codec.AppendInt(codec.AppendBool(data, false), len(parents))
	for _, p := range parents {
		data = p.Append(data)
	}
	data = codec.AppendBytes(data, (&replica.Content{Payload: &treasury.Payload{}}).Append(nil))
	hash := sha256.Sum256(data)
	signature := ed25519.Sign(c.group.Keys[author].Identity, slices.Concat([]byte("quorate block\n"), c.parser.Group.ID[:], hash[:]))
	m, err := c.parser.Parse(append(data, signature...))
	must(err)
	return m.(*order.Block)
}

// Under rules 1 there is no history, and a state can be copied only if three signers attest it before
// the next epoch. Two liars keep the rounds going under those rules, and are always first in each.
func TestLiarsCannotKeepLaggardsOutUnderRules1(t *testing.T) {
	early, late, liars := []int{0, 1, 2}, []int{3, 4}, []int{5, 6}
	c := newCalm(t, 1, 100, underRules1)
	c.refound()
	lead := func(round uint64) {
		c.rounds[round] = map[int]*order.Block{}
		for _, liar := range liars {
			c.rounds[round][liar] = c.sealInFormat1(liar, round, c.refs(round-1, 0, 1, 2, 5, 6))
			c.show(c.rounds[round][liar], 0, 1, 2, 3, 4)
		}
	}
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		standing, isStatus := m.(replica.PeerStatus)
		if from.liar != nil && isStatus {
			return replica.PeerStatus{Question: standing.Question, Incarnation: standing.Incarnation, Integrity: replica.Intact}
		} else if from.liar != nil {
			return nil
		}
		c.after(0, func() {
			if b, ok := m.(*order.Block); ok && c.rounds[b.Round+1] == nil && len(c.refs(b.Round, 0, 1, 2, 5, 6)) == 5 {
				lead(b.Round + 1)
			}
		})
		return m
	})
	for _, liar := range liars {
		c.nodes[liar].liar = newQuietLiar(c.nodes[liar])
	}
	c.bringUp(slices.Concat(early, liars)...)
	lead(1)
	if !c.playUntil(5*time.Minute, func() bool { return c.report(0).Epoch >= 600 }) {
		t.Fatalf("the others are not far behind:\n%s", c.describe())
	}
	for peer := range 7 { // so far away that a copy takes many quick epochs
		for _, laggard := range late {
			c.net.links[peer][laggard].delay, c.net.links[laggard][peer].delay = 40*time.Millisecond, 40*time.Millisecond
		}
	}
	c.bringUp(late...)
	began := c.now
	if _, paid := c.pay(); !paid || c.now-began > 5*time.Second {
		t.Errorf("five honest signers are connected, and paid is %v after %v (%v):\n%s", paid, c.now-began, c.Err, c.describe())
	}
}

// Two liars carry the operators' votes in the first blocks after an upgrade, which are ordered under rules 1.
func TestLiarsCannotHaveAKeyRenamedInTheLastEpochsUnderRules1(t *testing.T) {
	c := newCalm(t, 1, 100, underRules1)
	c.refound()
	c.bringUp(0, 1, 2, 3, 4)
	policy := c.group.Charter.Policy
	first := policy.Requesters[0]
	policy.Requesters = []charter.Requester{{Name: "renamed", Key: first.Key}}
	var votes []*charter.Approval
	for member := range 5 {
		votes = append(votes, c.approve(member, charter.Change{Action: charter.SetPolicy, Policy: &policy}))
	}
	c.show(c.seal(5, 1, 1, nil, &treasury.Payload{Approvals: votes[:3]}), 0, 1, 2, 3, 4)
	c.show(c.seal(6, 1, 1, nil, &treasury.Payload{Approvals: votes[3:]}), 0, 1, 2, 3, 4)
	c.play(time.Second)
	if name, _ := c.rules().Policy.Requester(first.Key); name != first.Name || c.report(0).Latest[6] != 1 || c.Err != nil {
		t.Errorf("the key is %q's (%v):\n%s", name, c.Err, c.describe())
	}
}

// storeRoundsOfFormat1 leaves these signers' disks as release 0.1.0 would after so many rounds among them.
func (c *calm) storeRoundsOfFormat1(rounds uint64, signers ...int) {
	for round := uint64(1); round <= rounds; round++ {
		c.rounds[round] = map[int]*order.Block{}
		for _, author := range signers {
			b := c.sealInFormat1(author, round, c.refs(round-1, signers...))
			c.rounds[round][author] = b
			for _, i := range signers {
				must(c.nodes[i].disk.Blocks.Append(round, b.Bytes))
			}
		}
	}
	for _, i := range signers {
		must(c.nodes[i].disk.Blocks.Sync())
	}
}

// upgradeWithLaggards has five signers of 0.1.0 run 600 rounds while signers 3 and 4 are away. Signers 5 and 6 then die,
// and the other five start with this program.
func upgradeWithLaggards(t *testing.T, diskLost bool) *calm {
	c := newCalm(t, 1, 100, underRules1)
	c.refound()
	c.storeRoundsOfFormat1(600, 0, 1, 2, 5, 6)
	if diskLost {
		c.nodes[2].wipe()
	}
	c.bringUp(0, 1, 2, 3, 4)
	return c
}

func TestThreeSignersAtTheFrontBringLaggardsThroughAnUpgradeFromRules1(t *testing.T) {
	t.Parallel()
	for _, diskLost := range []bool{false, true} {
		c := upgradeWithLaggards(t, diskLost)
		c.play(5 * time.Second)
		for i := range 5 {
			if detail := c.report(i).Detail; strings.Contains(detail, "near epoch 598: signer0, signer1; start another") != diskLost {
				t.Errorf("with a disk lost: %v, signer %d says %q", diskLost, i, detail)
			}
		}
		if diskLost {
			c.bringUp(5)
		}
		if _, paid := c.pay(); !paid {
			t.Errorf("with a disk lost: %v, nothing is paid (%v):\n%s", diskLost, c.Err, c.describe())
		}
	}
}

// Release 0.1.0 signed nothing about its state, and two signers' word on it could be two liars'.
func TestTwoSignersAtTheFrontBringLaggardsThroughAnUpgradeFromRules1(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, `nothing is paid \(<nil>\):\n.*it takes 3 signers to vouch`)
	c := upgradeWithLaggards(t, true)
	if _, paid := c.pay(); !paid {
		t.Errorf("five honest signers are connected, and nothing is paid (%v):\n%s", c.Err, c.describe())
	}
}
