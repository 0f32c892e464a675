package sim

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects/objectstest"
	"quorate/internal/base/store"
	"quorate/internal/core/backup"
	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
)

// newArchived returns a group with backups, and a payment whose record has left every disk.
func newArchived(t *testing.T) (*calm, *version) {
	t.Parallel()
	c, genesis := foundCalm(t, 1, 1000)
	pages, err := checkpoint.Open(genesis.State)
	must(err)
	must(treasury.Age(pages, c.group.Charter, segmentRecords-70, 1))
	pages.Seal()
	must(pages.Commit(1, nil, new(store.Batch)))
	must(genesis.State.Sync())
	c.limits.CheckpointEpochs, c.limits.BackupLogBytes = 8, 32<<10
	for member := range c.size {
		c.nodes = append(c.nodes, &node{w: c.world, index: member, member: member, disk: genesis.Clone(), vault: &vault{Memory: objectstest.NewMemory()}, tenant: c.firstTenant(member)})
		c.nodes[member].start()
	}
	c.play(2 * time.Second)
	old := c.payNew(66)[0]
	for tries := 0; len(c.nodesWhere(func(n *node) bool { return n.absences() == nil })) > 0; tries++ {
		require.Less(t, tries, 20, "the old records stay on a disk")
		c.payNew(5)
	}
	return c, old
}

// resend sends an old request and a new one in one batch, to a signer that has just started.
func (c *calm) resend(signer int, old *version) (answers []request.Answer) {
	c.keepDown(signer)
	c.bringUp(signer)
	c.play(2 * time.Second)
	fresh := c.newRequest()
	fresh.amount = 1000
	c.nodes[signer].call(func(p *process, now time.Time) {
		p.replica.Submit(now, c.signBatch(c.group.Requester, []*version{old, fresh}), func(got []request.Answer, err error) {
			require.NoError(c.t, err)
			answers = got
		})
	})
	require.True(c.t, c.playUntil(5*time.Second, func() bool { return answers != nil }), c.Err)
	require.NotEqual(c.t, request.Unknown, answers[1].Status, "a new id is admitted whatever becomes of the old one")
	return answers
}

func (c *calm) wantRecalled(signer int, old *version) {
	a := c.resend(signer, old)[0]
	require.Nil(c.t, a.Err)
	require.True(c.t, a.Retry)
	require.Equal(c.t, request.Confirmed, a.Status)
	require.Equal(c.t, old.output.TxID, a.TxID)
}

func (v *vault) loseArchive() {
	v.harmed = true
	maps.DeleteFunc(v.Objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, "archive/") })
}

func TestAnOldIDIsNotPaidAgainThoughEveryArchiveIsLost(t *testing.T) {
	c, old := newArchived(t)
	for _, n := range c.nodes {
		n.vault.loseArchive()
	}
	require.Same(t, treasury.ErrOld, c.resend(0, old)[0].Err)
	c.payNew(1)
	require.NoError(t, c.Err)
	require.True(t, c.nodes[0].unbacked())
}

func TestAFalseOldRecordIsTakenFromNeitherTheArchiveNorAPeer(t *testing.T) {
	c, old := newArchived(t)
	falsify := func(data []byte) []byte {
		return []byte(strings.ReplaceAll(string(data), string(old.output.TxID[:]), strings.Repeat("x", 32)))
	}
	n := c.nodes[0]
	s := n.absences()[0]
	name := fmt.Sprintf("archive/%x", s.Hash)
	n.vault.Objects[name] = falsify(n.vault.Objects[name])
	c.setScript(func(from *node, _ int, m replica.Message) replica.Message {
		if reply, ok := m.(catchup.Reply); ok && from.member < 6 {
			return catchup.Reply{ID: reply.ID, Body: falsify(reply.Body)}
		}
		return m
	})
	c.wantRecalled(0, old)
	c.awaitVaults()
	require.True(t, n.archives(s), "its archive is mended")
}

func TestDisksAndBackupsThatAreLostInTurnKeepThePast(t *testing.T) {
	c, old := newArchived(t)
	for _, n := range c.nodes {
		n.wipe()
		clear(n.vault.Objects)
		n.start()
		n.process.recalling = true // so that no stream of events shows it what it lacks
		c.awaitVaults()
		require.NoError(t, c.Err)
		_, err := backup.Verify(context.Background(), backup.Place{Store: n.vault, Committee: c.group.Committee, Member: n.member}, true)
		require.NoError(t, err, "%v is healthy", n)
	}
	c.wantRecalled(3, old)
}

func TestAnOldRecordComesFromAPeerWhileTheArchiveHangs(t *testing.T) {
	c, old := newArchived(t)
	c.nodes[0].vault.stalls++
	c.payNew(1)
	c.wantRecalled(0, old)
}
