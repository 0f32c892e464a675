package signer_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/core/order"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/signer"
	"quorate/internal/server/signer/signertest"
)

// The charter still names the leaver, so any part of a signer that went by it would show here.
func TestAGroupBelievesItsCommitteeAndNotItsFounders(t *testing.T) {
	const seat = 6
	founders := signertest.Founders()
	g := signertest.StartReplaced(t, seat, "hal")
	present, alone := g.Group, order.Set(0).With(seat)

	t.Log("no peer shakes the leaver's hand")
	g.Group = founders
	g.Run(seat)
	g.Await("all have refused it", alone, func(h signer.Health) bool {
		return len(h.Peers) > 0 && !slices.ContainsFunc(h.Peers[:seat], func(p signer.PeerHealth) bool {
			return p.Connected || !strings.Contains(p.Problem, "has this signer's identity key")
		})
	})
	require.True(t, g.Signer(seat).Adrift())

	t.Log("it learns that it is retired, says so, and remembers")
	check(t, g.Signer(seat).Learn(g.Signer(0).Committee().Chain()))
	for range 2 {
		g.Await("it is retired", alone, func(h signer.Health) bool { return h.Phase == signer.Retired })
		_, err := g.Signer(seat).Lookup(g.Context(), nil)
		require.ErrorContains(t, err, "signer6 is retired: hal has had its seat from era 1 on")
		require.Equal(t, present.Committee.Chain(), g.Signer(seat).Committee().Chain())
		check(t, g.Signer(seat).Stop())
		g.Run(seat)
	}
	check(t, g.Signer(seat).Stop())

	t.Log("the newcomer starts on an empty disk, waits until it has the chain, and a quorum then needs it")
	g.Group = &chartertest.Group{Charter: g.Charter, Committee: founders.Committee, Keys: present.Keys}
	g.Dirs[seat] = t.TempDir()
	g.Run(seat)
	require.Equal(t, signer.Waiting, g.Signer(seat).Health().Phase)
	require.Len(t, g.Signer(seat).Newcomers(), 1)
	check(t, g.Signer(seat).Learn(present.Committee.Chain()))
	g.Group = present
	g.Await("it takes part", alone, func(h signer.Health) bool { return h.Ready && h.Witness })
	require.Equal(t, "hal", g.Signer(0).Health().Peers[seat].Name)
	check(t, g.Signer(4).Stop())
	check(t, g.Signer(5).Stop())

	t.Log("its signature counts in a payment's receipt, and the leaver's doesn't")
	facts, proof := payUnchecked(t, g, "first")
	verifier := g.Signer(0).Committee().NewVerifier()
	require.NoError(t, verifier.Check(proof, facts))
	its := &proof.Statements[len(proof.Statements)-1]
	if i := slices.IndexFunc(proof.Statements, func(s receipt.Statement) bool { return s.Member == seat }); i >= 0 {
		its = &proof.Statements[i]
	}
	*its = *verifier.Sign(seat, present.Keys[seat].Identity, its.Heads)
	require.NoError(t, verifier.Check(proof, facts))
	*its = *verifier.Sign(seat, founders.Keys[seat].Identity, its.Heads)
	require.Error(t, verifier.Check(proof, facts))

	t.Log("the API takes its vote and its credential, and not the leaver's")
	pause := charter.Change{Action: charter.Pause}
	vote := approve(t, g, seat, pause)
	g.Group = founders
	err := g.Client.Approve(g.Context(), approve(t, g, seat, pause))
	require.True(t, hasCode(err, request.CodeInvalidApproval), "%v", err)
	_, err = g.ClientOf(founders.Keys[seat].Identity).Rules(g.Context())
	require.True(t, hasCode(err, request.CodeUnknownRequester), "%v", err)
	check(t, g.Client.Approve(g.Context(), vote))
	rules, err := g.ClientOf(present.Keys[seat].Identity).Rules(g.Context())
	check(t, err)
	require.Equal(t, []string{"hal"}, rules.Pending[0].ApprovedBy)
}

// payUnchecked pays through signer 0 without a client, which would believe only the founders' receipts.
func payUnchecked(t *testing.T, g *signertest.Group, id string) ([]receipt.Fact, *receipt.Receipt) {
	var body request.Body
	body.Add(id, apitest.Address(1), 5000)
	text := body.Bytes()
	batch, err := request.ParseFor(0, g.Charter.Network, [32]byte(g.Requester[32:]), request.Sign(g.Requester, g.Charter.Audience(), text), text)
	check(t, err)
	_, err = g.Signer(0).Submit(g.Context(), batch)
	check(t, err)
	records, err := g.Signer(0).Await(g.Context(), request.Refs(chartertest.RequesterName, id), request.Confirmed)
	check(t, err)
	require.Equal(t, request.Confirmed, records[0].Status)
	proofs, err := g.Signer(0).Prove(g.Context(), records)
	check(t, err)
	return []receipt.Fact{records[0].Fact()}, receipt.Cover(proofs)[0].Receipt
}
