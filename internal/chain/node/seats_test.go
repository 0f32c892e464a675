package node

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/chain/protocol"
	"quorate/internal/core/ledger"
	"quorate/internal/identity/charter/chartertest"
)

// members returns a group's signers after its first seats have changed hands, one in each era.
func (g *group) members(era int) []ledger.Member {
	all, shared := make([]ledger.Member, len(g.keys)), ledger.Member{Witness: g.WitnessScript(), ChainCode: g.chainCode, Era: uint64(era)}
	for seat := range all {
		all[seat].Identity = chartertest.Key(fmt.Sprint("seat ", seat, " replaced ", seat < era))
		shared.Identities = append(shared.Identities, []byte(all[seat].Identity[32:]))
	}
	for seat, own := range all {
		all[seat] = shared
		all[seat].Key, all[seat].Identity = g.keys[seat], own.Identity
	}
	return all
}

// takes has members ask for one more range until the node has it.
func (r *running) takes(t *testing.T, g *group, treasury uint32, members ...ledger.Member) bool {
	return r.takesWithin(t, testLimit, g, treasury, members)
}

// refuses has them ask until a heartbeat has shown that they don't suffice.
func (r *running) refuses(t *testing.T, g *group, treasury uint32, members ...ledger.Member) bool {
	return !r.takesWithin(t, 2*protocol.Heartbeat, g, treasury, members)
}

func (r *running) takesWithin(t *testing.T, limit time.Duration, g *group, treasury uint32, members []ledger.Member) bool {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	var asking errgroup.Group
	for _, member := range members {
		l := r.client.Watch(g.Script())
		l.(ledger.Vouching).VouchAs(member)
		l.(ledger.Paced).Ordered(0, func(from int) []ledger.Range { return []ledger.Range{{Treasury: treasury, Addresses: 1}}[from:] })
		asking.Go(func() error { _, err := l.Settle(ctx); return err })
	}
	_ = asking.Wait() // the node's state tells
	return r.addresses.extent(g.Script(), treasury, 0) > 0
}

// handOver has members follow the feed until the node has their seating.
func (r *running) handOver(t *testing.T, g *group, members ...ledger.Member) {
	ctx, cancel := context.WithCancel(t.Context())
	var following errgroup.Group
	for _, member := range members {
		l := r.client.Watch(g.Script())
		l.(ledger.Vouching).VouchAs(member)
		following.Go(func() error { return l.Follow(ctx, ledger.Point{}, func(ledger.Update) error { return nil }) })
	}
	for widened := r.watching.widened.next(); r.addresses.eraOf(g.Script()) < members[0].Era; widened = r.watching.widened.next() {
		<-widened
	}
	cancel()
	_ = following.Wait()
}

func withoutWalletKeys(members []ledger.Member) []ledger.Member {
	members = slices.Clone(members)
	for i := range members {
		members[i].Key = bitcoin.PrivateKey{31: byte(1 + i)}
	}
	return members
}

func TestALeaverAndTwoLiarsCannotVouch(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	founders, first, second := g.members(0), g.members(1), g.members(2)
	r.handOver(t, g, first[4:]...)
	r.handOver(t, g, withoutWalletKeys(second[4:])...)

	usurpers := []ledger.Member{first[1], second[2], second[3]}
	for i := range usurpers {
		usurpers[i].Era, usurpers[i].Identities = 9, first[0].Identities
	}
	require.True(t, r.refuses(t, g, 1, founders[:4]...), "with wallet keys")
	require.True(t, r.refuses(t, g, 1, usurpers...), "with identities")
	require.EqualValues(t, 2, r.addresses.eraOf(g.Script()))
	require.True(t, r.takes(t, g, 1, withoutWalletKeys(second[:3])...), "two newcomers and one who stays")
}

func TestANodeThatMissedManyChangesTakesAQuorumOfWalletKeys(t *testing.T) {
	t.Parallel()
	r, g := run(t, Config{}), newGroup(t, 1)
	r.handOver(t, g, g.members(1)[1:4]...)
	latest := g.members(7)
	require.True(t, r.refuses(t, g, 1, latest[:4]...))
	r.handOver(t, g, latest[:5]...)
	require.True(t, r.takes(t, g, 1, withoutWalletKeys(latest[:3])...))
}

func TestASeatingLastsAndShutsOutOtherCharters(t *testing.T) {
	t.Parallel()
	kv := memstore.New().State
	r, g := runOn(t, Config{}, kv), newGroup(t, 1)
	r.handOver(t, g, g.members(1)[1:4]...)
	r.halt()
	r = runOn(t, Config{}, kv)
	require.EqualValues(t, 1, r.addresses.eraOf(g.Script()))

	_, err := r.client.NoteHolder(t.Context(), g.WitnessScript(), [32]byte{9}, &g.keys[0])
	require.ErrorContains(t, err, errOtherCharter.Error())
	other := *g
	other.chainCode = bitcoin.MarkerChainCode([32]byte{9})
	require.ErrorContains(t, r.vouch(t.Context(), &other, g.keys, ledger.Range{Addresses: 1}), errOtherCharter.Error())
}
