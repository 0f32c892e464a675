package charter_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/codec"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/keys"
)

// losing returns the group after a newcomer has taken a seat whose wallet key is lost.
func losing(g *chartertest.Group, seat int, name string) *chartertest.Group {
	return g.Seating(charter.Transition{Era: g.Committee.Era() + 1, Seat: seat}, name, chartertest.Stranger(name))
}

func TestANewIdentityTakesOneSeatOfACopy(t *testing.T) {
	g := chartertest.New(5, 7)
	before, next := g.Committee.Members(), g.Replacing(6, "hal").Committee
	require.Equal(t, before, g.Charter.Members)
	require.Equal(t, before[:6], next.Members()[:6])
	require.True(t, next.Holds(6, 0))
	_, stays := next.Member(before[6].Identity)
	require.False(t, stays)
	require.True(t, next.Retired(before[6].Identity))
	require.False(t, next.Retired(before[5].Identity))
	seat, _ := next.Member(public("hal"))
	require.Equal(t, 6, seat)
	require.Equal(t, []int{0, 1, 2, 3, 4, 5}, losing(g, 6, "hal").Committee.Holders(0))
}

func TestEachBadReplacementHasItsReason(t *testing.T) {
	founders := chartertest.New(5, 7)
	g := founders.Replacing(6, "hal")
	edited := func(edit func(*charter.Replacement)) *charter.Replacement {
		p := g.Replacement(5, "ida", g.Heir(5, "ida"))
		edit(p)
		return p
	}
	require.NoError(t, g.Committee.Check(edited(func(*charter.Replacement) {})))
	for reason, list := range map[string][]*charter.Replacement{
		"has no member 7":                  {edited(func(p *charter.Replacement) { p.Newcomer.Seat = 7 })},
		"another member is named":          {g.Replacement(5, "hal", g.Heir(5, "ida"))},
		"reuses the identity of signer0":   {g.Replacement(5, "ida", g.Heir(5, "signer0"))},
		"reuses the identity of signer5":   {g.Replacement(5, "signer5", g.Keys[5])},
		"reuses the identity of signer6":   {g.Replacement(6, "signer6", founders.Keys[6])},
		"reuses the wallet key of signer4": {g.Replacement(5, "ida", g.Heir(4, "ida"))},
		"not a usable Ed25519":             {edited(func(p *charter.Replacement) { p.Newcomer.Member.Identity = make([]byte, 32) })},
		"not a usable wallet key":          {edited(func(p *charter.Replacement) { p.Newcomer.Member.Wallet[0] = 9 })},
		"printable":                        {edited(func(p *charter.Replacement) { p.Newcomer.Member.API = "a\nb" })},
		"not signed by all of its keys": {
			chartertest.New(4, 7).Replacement(5, "ida", g.Heir(5, "ida")),
			edited(func(p *charter.Replacement) { p.Newcomer.Member.Name = "ivy" }),
			edited(func(p *charter.Replacement) { p.Newcomer.Member.Peer = "elsewhere:1" }),
			edited(func(p *charter.Replacement) { p.Newcomer.Consent.Identity[0]++ }),
			edited(func(p *charter.Replacement) { p.Newcomer.Consent.Wallet[40]++ }),
		},
	} {
		for _, p := range list {
			require.ErrorContains(t, g.Committee.Check(p), reason)
		}
	}
}

func TestTheWalletKeepsEnoughHolders(t *testing.T) {
	founders := chartertest.New(5, 7)
	g := losing(losing(founders, 6, "hal"), 5, "ida")
	third := g.Replacement(4, "joe", chartertest.Stranger("joe"))
	third.Exposed = true
	require.ErrorContains(t, g.Committee.Check(third), "only 4 members would hold")
	found := g.Seating(charter.Transition{Era: 3, Seat: 6}, "hal", founders.Heir(6, "hal again"))
	require.NoError(t, found.Committee.Check(third), "a key that turns up again counts")
}

func TestAThirdDepartureMustSayThatItExposesTheWallet(t *testing.T) {
	g := chartertest.New(5, 7).Replacing(6, "hal").Replacing(5, "ida")
	require.NoError(t, g.Committee.Check(g.Replacement(6, "joe", g.Heir(6, "joe"))), "that seat's key has left before")
	namesake := g.Replacement(4, "signer4", g.Heir(4, "new"))
	require.ErrorIs(t, g.Committee.Check(namesake), charter.ErrExposed, "a name proves nothing")
	require.NoError(t, g.Committee.CheckUnderPlan7(namesake))
	third := g.Replacement(4, "joe", g.Heir(4, "joe"))
	require.ErrorIs(t, g.Committee.Check(third), charter.ErrExposed)
	third.Exposed = true
	require.NoError(t, g.Committee.Check(third))
	require.Equal(t, 3, g.Replacing(4, "joe").Committee.Exposed(0))
}

func TestAChangeIsRefusedBeforeTheChainOutgrowsItsRoom(t *testing.T) {
	g, links := chartertest.New(5, 7), 0
	for ; ; links++ {
		keys := g.Heir(0, strings.Repeat("x", links+1))
		if err := g.Committee.Check(g.Replacement(0, "signer0", keys)); err != nil {
			require.ErrorContains(t, err, "succession")
			break
		}
		g = g.Seating(charter.Transition{Era: uint64(links + 1)}, "signer0", keys)
	}
	require.GreaterOrEqual(t, links, 60)
	_, err := g.Charter.Founding().Follow(g.Committee.Chain())
	require.NoError(t, err)
}

func TestAChainIsFollowedLinkByLinkAndNeverBack(t *testing.T) {
	groups := []*chartertest.Group{chartertest.New(5, 7)}
	for seat, name := range []string{"hal", "ida", "joe", "kim", "lou", "max", "ned"} {
		groups = append(groups, groups[seat].Replacing(seat, name))
	}
	for i, known := range groups {
		for j, shown := range groups {
			got, err := known.Committee.Follow(shown.Committee.Chain())
			require.NoError(t, err)
			want := groups[max(i, j)].Committee
			require.Equal(t, want.Seating(), got.Seating())
			require.Equal(t, want.Members(), got.Members())
		}
	}
	_, err := groups[7].Committee.Follow(groups[2].Replacing(6, "eve").Committee.Chain())
	require.ErrorIs(t, err, charter.ErrFork)
	_, err = chartertest.New(4, 7).Committee.Follow(groups[1].Committee.Chain())
	require.ErrorContains(t, err, "another charter")
}

func TestEveryByteOfAChainCounts(t *testing.T) {
	g := chartertest.New(3, 4)
	chain := g.Replacing(3, "hal").Committee.Chain()
	for i := range chain {
		damaged := slices.Clone(chain)
		damaged[i] ^= 1
		_, err := g.Committee.Follow(damaged)
		require.Error(t, err, "byte %d", i)
		_, err = g.Committee.Follow(chain[:i])
		require.Equal(t, i == len(g.Committee.Chain()), err == nil, "the first %d bytes", i)
	}
}

func TestALinkTakesAQuorumOfTheCommitteeBefore(t *testing.T) {
	founders := chartertest.New(5, 7)
	g := founders.Replacing(0, "hal")
	link := charter.Transition{Era: 5, Seat: 6, Member: g.Heir(6, "ida").Member("ida")}
	_, err := g.Committee.Next(g.Signed(link))
	require.NoError(t, err)

	withLeaver := *g
	withLeaver.Keys = founders.Keys
	four, twice, early := g.Signed(link), g.Signed(link), link
	four.Signatures, twice.Signatures[4], early.Era = four.Signatures[:4], twice.Signatures[3], 1
	for name, bad := range map[string]charter.Transition{
		"with a retired identity": withLeaver.Signed(link), "for another committee": founders.Signed(link),
		"four": four, "one twice": twice, "no later era": g.Signed(early),
	} {
		_, err := g.Committee.Next(bad)
		require.Error(t, err, name)
	}
}

func TestAStoredChainOnlyGrows(t *testing.T) {
	first := chartertest.New(5, 7).Replacing(6, "hal")
	second, path := first.Replacing(5, "ida"), filepath.Join(t.TempDir(), "charter.eras")
	_, err := first.Committee.FollowFile(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, first.Committee.SaveChain(path))
	require.NoError(t, second.Committee.SaveChain(path))
	require.Error(t, first.Committee.SaveChain(path))
	got, err := first.Charter.Founding().FollowFile(path)
	require.NoError(t, err)
	require.Equal(t, second.Committee.Seating(), got.Seating())
}

func TestASignedCardSurvivesItsFile(t *testing.T) {
	g, s := chartertest.New(5, 7), chartertest.Stranger("hal")
	card := g.Charter.Consent("hal", charter.Hints{Peer: "hal.example:7000", API: "https://hal.example:7001"}, s.Identity, s.Wallet)
	path := filepath.Join(t.TempDir(), "hal.card")
	require.NoError(t, card.Save(path))
	got, err := charter.LoadCard(path)
	require.NoError(t, err)
	require.Equal(t, card, got)
	require.NoError(t, g.Committee.Check(&charter.Replacement{Newcomer: &charter.SeatCard{Member: *got.Member, Consent: *got.Consent}}))
}

func TestAnAmendmentTravelsAsACancelThatRelease060Accepts(t *testing.T) {
	g := chartertest.New(5, 7)
	long := g.Replacement(6, strings.Repeat("n", charter.MaxName), g.Heir(6, "hal"))
	long.Newcomer.Member.Hints = charter.Hints{Peer: strings.Repeat("p", charter.MaxHint), API: strings.Repeat("a", charter.MaxHint)}
	read := func(c charter.Change) charter.Change {
		r := codec.NewReader(c.Append(nil))
		got := charter.ReadChange(r)
		require.NoError(t, r.Close())
		require.NoError(t, g.Charter.CheckChange(got))
		return got
	}
	for _, c := range []charter.Change{{Action: charter.Amend}, {Action: charter.Repeal}, {Action: charter.Amend, Replaces: long}} {
		c.Treasury, c.Version = charter.Group, 3
		require.Equal(t, c, read(c))
		envelope := c.Envelope()
		require.Error(t, g.Charter.CheckChange(envelope), "its peers would read it as another")

		// Whatever a liar puts into an envelope, the block is as valid as it is for that release.
		for i, id := range envelope.Cancels.IDs {
			for _, other := range []string{id[:len(id)-1], id[:2] + "z" + id[3:], id[:2] + "ff" + id[4:]} {
				envelope.Cancels.IDs[i] = other
				require.Equal(t, envelope.Digest(), read(envelope).Digest())
			}
			envelope.Cancels.IDs[i] = id
		}
	}
}

func TestACertificateHoldsOnlyUnderTheCommitteeThatItNames(t *testing.T) {
	before := chartertest.New(5, 7)
	after := before.Replacing(6, "hal")
	milestone := func(signers ...*chartertest.Group) *receipt.Milestone {
		m := &receipt.Milestone{Seal: receipt.Seal{Height: 9}, Root: receipt.Hash{1}}
		for member, g := range signers {
			heads := receipt.Heads{receipt.Outcomes: m.Head(m.Root)}
			m.Statements = append(m.Statements, *g.Committee.NewVerifier().Sign(member, g.Keys[member].Identity, heads))
		}
		return m
	}
	for _, pair := range [][2]*chartertest.Group{{before, after}, {after, before}} {
		own, other := pair[0], pair[1]
		v := own.Committee.NewVerifier()
		require.NoError(t, v.CheckMilestone(milestone(own, own, own)))
		require.ErrorContains(t, v.CheckMilestone(milestone(own, own, other)), "another committee than the others")
		want := &receipt.SeatingError{Named: other.Committee.Seating(), Own: own.Committee.Seating()}
		require.Equal(t, want, v.CheckMilestone(milestone(other, other, other)))
	}
}

// Clients in other languages are checked against the same files.
func TestTheStoredChainStillLeadsToItsMembers(t *testing.T) {
	g := chartertest.New(5, 7)
	rotated := &keys.Signer{Identity: chartertest.Key("signer0 again"), Wallet: g.Keys[0].Wallet}
	g = g.Seating(charter.Transition{Era: 1, Previous: g.Charter.Fingerprint(), Base: 100, State: charter.State{ManifestSize: 7}, Seat: 6}, "hal", g.Heir(6, "hal"))
	g = g.Seating(charter.Transition{Era: 4, Base: 70_000, Seat: 0}, "signer0", rotated)
	link := charter.Transition{Era: 5, Base: 80_000, Seat: 5, Member: chartertest.Stranger("ida").Member("ida"), Oldest: 1}
	link.Member.Hints = charter.Hints{Peer: "ida.example:7000", API: "https://ida.example:7001"}
	last, err := g.Committee.Next(g.Signed(link))
	require.NoError(t, err)
	founded, err := charter.Load("testdata/seats/charter.toml")
	require.NoError(t, err)
	stored, err := os.ReadFile("testdata/seats/charter.eras")
	require.NoError(t, err)
	require.True(t, bytes.Equal(stored, last.Chain()), "the format of a chain has changed")
	got, err := founded.Founding().Follow(stored)
	require.NoError(t, err)
	require.Equal(t, last.Members(), got.Members())
	require.Equal(t, "2005c8f674825d43eee7f923c607a98966db0d9d5d669738c4b0f4274236a7fb", fmt.Sprintf("%x", got.Seating().ID))
}
