package group

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"quorate/internal/base/objects/objectstest"
	"quorate/internal/base/store"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/catchup"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// eraOf returns a later era that the first five of a group's members have signed.
func eraOf(g *chartertest.Group, number uint64) Era {
	p := NewParser(g.Committee, new(adder))
	e := Era{Number: number, Base: 100, Chain: p.Era.Chain}
	for member := range 5 {
		s := p.Verifier.Sign(member, g.Keys[member].Identity, receipt.Heads{receipt.Outcomes: p.firstHead(&e)})
		e.Certificate.Statements = append(e.Certificate.Statements, *s)
	}
	return e
}

func allReplaced() *chartertest.Group {
	g := seven
	for seat, name := range []string{"hal", "ida", "joe", "kim", "lou", "max"} {
		g = g.Replacing(seat+1, name)
	}
	return g
}

func TestAMemberFollowsAnyNumberOfChangesInOneStep(t *testing.T) {
	m, last := founded(t), allReplaced()
	for _, e := range []Era{FirstEra(last.Committee), eraOf(last, 20)} {
		checked, err := m.parser.Parse(Encode(e))
		require.NoError(t, err)
		require.Equal(t, last.Committee.Members(), m.parser.In(checked.(Era)).Committee.Members())
	}
}

func TestAnEraIsWorthlessWithALinkCutOffOrAdded(t *testing.T) {
	one := seven.Replacing(6, "hal")
	two := one.Replacing(5, "ida")
	with := func(e Era, g *chartertest.Group) Era {
		e.Chain = chainOf(g.Committee)
		return e
	}
	for name, e := range map[string]Era{
		"the first of a committee, as the one before's": with(FirstEra(two.Committee), one),
		"a later one, as the one before's":              with(eraOf(two, 9), one),
		"a later one, as the founders'":                 with(eraOf(two, 9), seven),
		"the founders', as a later committee's":         with(eraOf(seven, 9), one),
	} {
		_, err := NewParser(seven.Committee, new(adder)).Parse(Encode(e))
		require.Error(t, err, name)
	}
}

func TestRetiredIdentitiesLeadNobodyWhoHasSeenThemGo(t *testing.T) {
	present := allReplaced()
	p := NewParser(present.Committee, new(adder))
	rival := seven.Seating(charter.Transition{Era: 50, Seat: 6}, "eve", seven.Heir(6, "eve"))
	for name, e := range map[string]Era{"an era": eraOf(seven, 50), "a committee": FirstEra(rival.Committee), "its era": eraOf(rival, 51)} {
		_, err := p.Parse(Encode(e))
		require.ErrorIs(t, err, charter.ErrFork, name)
	}

	// A member that was away takes the chain that its operator brings, whatever they have told it meanwhile.
	m := founded(t)
	m.Receive(start, 1, eraOf(seven, 50))
	m.Learn(present.Committee)
	next, _ := m.NextEra()
	require.Equal(t, FirstEra(present.Committee), next)
}

func TestOnlyTheErasOwnFirstProofNeedsNoSignaturesOfItsMembers(t *testing.T) {
	p := NewParser(allReplaced().Committee, new(adder))
	require.True(t, p.certifies(p.Era.firstProof()))
	other, err := catchup.DecodeStateProof(p.Era.firstProof().Append(nil))
	require.NoError(t, err)
	other.State.Digest[0]++
	require.False(t, p.certifies(other))
}

// signedWithTorsion returns a signature whose nonce point is off by a point of order two.
func signedWithTorsion(t *testing.T, key ed25519.PrivateKey, message []byte) (signature [64]byte) {
	expanded := sha512.Sum512(key.Seed())
	secret, err := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])
	require.NoError(t, err)
	torsion, err := new(edwards25519.Point).SetBytes(slices.Concat([]byte{0xec}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	require.NoError(t, err)
	nonce, err := edwards25519.NewScalar().SetUniformBytes(expanded[:])
	require.NoError(t, err)
	point := new(edwards25519.Point).ScalarBaseMult(nonce)
	copy(signature[:], point.Add(point, torsion).Bytes())
	hash := sha512.Sum512(slices.Concat(signature[:32], key[32:], message))
	challenge, err := edwards25519.NewScalar().SetUniformBytes(hash[:])
	require.NoError(t, err)
	copy(signature[32:], challenge.MultiplyAdd(challenge, secret, nonce).Bytes())
	return signature
}

func TestNoLinkGetsASignatureThatOnlySomeLibrariesAccept(t *testing.T) {
	p := NewParser(seven.Committee, new(adder))
	link := seven.Signed(charter.Transition{Era: 1, Seat: 6, Member: seven.Heir(6, "hal").Member("hal")})
	s := seven.Committee.Endorsement(0, link)
	s.Signature = signedWithTorsion(t, seven.Keys[0].Identity, s.Message(seven.Charter.Address()))
	require.NoError(t, p.Verifier.CheckStatement(s), "it would pass in a block")
	_, err := p.Parse(Encode(Endorsement(*s)))
	require.Error(t, err)
	link.Signatures[0].Bytes = s.Signature
	_, err = seven.Committee.Next(link)
	require.Error(t, err)
}

func TestADiskJoinsOnlyALaterCommitteeOfItsOwnChain(t *testing.T) {
	disk, one := memstore.New().Disk, seven.Replacing(6, "hal")
	require.NoError(t, Join(disk, one.Committee))
	c, err := CommitteeOf(disk.Facts.Get(store.Era), seven.Committee)
	require.NoError(t, err)
	require.Equal(t, one.Committee.Seating(), c.Seating())
	require.False(t, TookPart(disk))
	require.Error(t, Join(disk, one.Committee))
	require.ErrorIs(t, Join(disk, seven.Replacing(5, "eve").Replacing(4, "fay").Committee), charter.ErrFork)
}

func TestTheLongestChainFitsASuperblock(t *testing.T) {
	g := seven
	for era := uint64(1); ; era++ {
		next := g.Heir(0, fmt.Sprint(era))
		if g.Committee.Check(g.Replacement(0, "signer0", next)) != nil {
			break
		}
		g = g.Seating(charter.Transition{Era: era}, "signer0", next)
	}
	folder, err := store.Open(t.TempDir(), store.Options{Log: slog.New(slog.DiscardHandler), Owner: store.Owner{Kind: store.Signer}})
	require.NoError(t, err)
	const owners = 12 << 10 // for the machine's own facts, such as a milestone of 8 KiB
	e := FirstEra(g.Committee)
	require.NoError(t, folder.Facts.Put(store.Changes{store.Era: e.append(nil), factProofs: make([]byte, maxProofBytes), "rest": make([]byte, owners)}))
	require.NoError(t, folder.Close())
}

func TestANewIdentityInheritsNoLapse(t *testing.T) {
	b := foundedBacked(t, 0)
	b.lapse()
	next := seven.Replacing(0, "signer0-again")
	require.NoError(t, b.bare.Convert(store.EmptyLogs, func(draft store.Disk) error { return Join(draft, next.Committee) }))
	m, err := Open(b.now, Config{
		Charter: seven.Charter, Identity: next.Keys[0].Identity, Incarnation: 2, Parser: NewParser(next.Committee, new(adder)),
		Limits: DefaultLimits(), Backup: Backup{Store: objectstest.NewMemory()}, Log: slog.New(slog.DiscardHandler),
	}, b.bare.Disk, new(adder), new(Outbox))
	require.NoError(t, err)
	require.Empty(t, m.backing.lapses.list(), "peers would stop at it, as at a forgery")
	require.True(t, m.backing.bound, "nobody knows that it goes on without its backup")
}

func TestAnEraIsKeptWithNoFalseSignatureOnALinkThatTheMemberKnows(t *testing.T) {
	one := seven.Replacing(6, "hal")
	link, _ := one.Committee.Began()
	e := eraOf(one, 9)
	e.Chain = slices.Clone(e.Chain)
	e.Chain[bytes.Index(e.Chain, link.Signatures[0].Bytes[:])]++
	checked, err := NewParser(one.Committee, new(adder)).Parse(Encode(e))
	require.NoError(t, err)
	kept := checked.(Era)
	_, err = kept.Committee(seven.Committee) // as at a start without the file of eras
	require.NoError(t, err)
}
