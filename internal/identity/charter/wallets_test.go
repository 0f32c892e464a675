package charter_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/codec"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/identity/keys"
)

// withKeys returns a member's identity with other wallet keys.
func withKeys(g *chartertest.Group, member int, wallet bitcoin.PrivateKey, older ...bitcoin.PrivateKey) charter.SeatCard {
	return g.Card(member, g.Committee.Card(member).Name, &keys.Signer{Identity: g.Keys[member].Identity, Wallet: wallet, Older: older})
}

func newWalletOf(cards ...charter.SeatCard) *charter.Replacement {
	return &charter.Replacement{Staying: cards, NewWallet: true}
}

func freshKey(label string) bitcoin.PrivateKey { return chartertest.Stranger(label).Wallet }

func TestANewWalletHasTheKeysOnAllCards(t *testing.T) {
	founders := chartertest.New(5, 7)
	before := losing(founders, 6, "hal")
	g := before.WithNewWallet(1, 3)
	c, err := founders.Committee.Follow(g.Committee.Chain())
	require.NoError(t, err)
	require.True(t, c.CameBy(before.NewWallet(1, 3)))
	require.False(t, c.CameBy(before.NewWallet(1)))
	require.Len(t, c.Wallets(), 2)
	require.Equal(t, founders.Charter.Address(), c.Wallets()[0].Address())
	for member, k := range g.Keys {
		require.Equal(t, k.Wallet.Public(), c.Wallet().Key(member))
		seat, ok := k.Place(c)
		require.True(t, ok && seat == member)
	}
	require.Equal(t, []int{0, 1, 2, 3, 4, 5}, c.Holders(0))
	require.Len(t, c.Holders(1), 7)
	require.Empty(t, c.Holders(2))
	require.Equal(t, []int{1, 0}, []int{c.Exposed(0), c.Exposed(1)})
	require.Contains(t, c.Shortfall(), "only 6 of the 7 members can sign for wallet 0")
}

func TestEachBadChangeOfWalletKeysHasItsReason(t *testing.T) {
	founders := chartertest.New(5, 7)
	g := founders.WithNewWallet(0)
	own := func(member int) []bitcoin.PrivateKey { return g.Keys[member].WalletKeys() }
	stripped, noWallet, twoIdentities := g.NewWallet(0), g.NewWallet(0), g.Replacement(6, "hal", g.Heir(6, "hal"))
	stripped.Staying[0].Consent.Older, noWallet.NewWallet = stripped.Staying[0].Consent.Older[:1], false
	twoIdentities.Staying = []charter.SeatCard{g.Card(5, "signer5", g.Heir(5, "again"))}
	unproven := g.NewWallet(0)
	unproven.Staying[0].Consent.Older[1].Signature[40]++
	for reason, list := range map[string][]*charter.Replacement{
		"not signed by all of its keys":    {stripped, unproven, chartertest.New(4, 7).NewWallet(2)},
		"makes no new wallet":              {noWallet},
		"only one identity can change":     {twoIdentities},
		"the same keys as the present one": {newWalletOf(), newWalletOf(withKeys(g, 1, own(1)[0]))},
		"the cards change nothing":         {{}, {Staying: []charter.SeatCard{withKeys(g, 1, own(1)[0])}}},
		"a seat has two cards":             {g.NewWallet(1, 1), g.NewWallet(2, 1)},
		"belongs to another seat":          {newWalletOf(withKeys(g, 1, own(2)[0])), newWalletOf(withKeys(g, 1, founders.Keys[0].Wallet))},
		"has replaced; make a new one":     {newWalletOf(withKeys(g, 0, founders.Keys[0].Wallet)), g.Replacement(0, "hal", founders.Heir(0, "hal"))},
		"has never had":                    {newWalletOf(withKeys(g, 1, freshKey("a"), own(2)...)), newWalletOf(withKeys(g, 1, freshKey("a"), freshKey("b")))},
		"have the same wallet key":         {newWalletOf(withKeys(g, 1, freshKey("a"), own(1)...), withKeys(g, 2, freshKey("a"), own(2)...))},
		"only 4 members would hold a key of wallet 0": {
			newWalletOf(withKeys(g, 0, freshKey("a"), own(0)[0]), withKeys(g, 1, freshKey("b")), withKeys(g, 2, freshKey("c"))),
		},
	} {
		for i, p := range list {
			require.ErrorContains(t, g.Committee.Check(p), reason, "case %d", i)
		}
	}
}

func TestAKeyThatTurnsUpAgainNeedsNoNewIdentity(t *testing.T) {
	founders := chartertest.New(5, 7)
	g := losing(founders, 6, "hal").WithNewWallet()
	p := &charter.Replacement{Staying: []charter.SeatCard{withKeys(g, 6, g.Keys[6].Wallet, founders.Keys[6].Wallet)}}
	require.NoError(t, g.Committee.Check(p))
	next, err := g.Committee.After(p)
	require.NoError(t, err)
	require.Len(t, next.Holders(0), 7)
}

func TestANewWalletDoesNotExcuseAThirdDeparture(t *testing.T) {
	g := chartertest.New(5, 7).Replacing(6, "hal").Replacing(5, "ida").WithNewWallet(0, 1, 2, 3, 4, 5, 6)
	next := g.Rekeyed(4)
	next.Identity = chartertest.Key("another")
	rotation, departure := g.Replacement(4, "signer4", next), g.Replacement(4, "joe", next)
	rotation.NewWallet, departure.NewWallet = true, true
	require.ErrorIs(t, g.Committee.Check(rotation), charter.ErrExposed)
	require.ErrorIs(t, g.Committee.Check(departure), charter.ErrExposed)
}

func TestSeatsStillChangeAfterTheLastWallet(t *testing.T) {
	g, all := chartertest.New(5, 7), []int{0, 1, 2, 3, 4, 5, 6}
	for range bitcoin.MaxWallets - 2 {
		g = g.WithNewWallet(all...)
	}
	largest := charter.Change{Action: charter.Amend, Treasury: charter.Group, Replaces: g.NewWallet(all...)}
	require.NoError(t, g.Charter.CheckChange(largest))
	require.NoError(t, g.Committee.Check(largest.Replaces))
	require.Equal(t, largest, charter.ReadChange(codec.NewReader(largest.Append(nil))))

	g = g.WithNewWallet(all...)
	require.ErrorContains(t, g.Committee.Check(g.NewWallet(0)), "succession")
	require.NoError(t, g.Committee.Check(g.Replacement(6, "hal", g.Heir(6, "hal"))))
	require.Len(t, g.Replacing(6, "hal").Committee.Holders(0), 7)
}

func TestAGroupWithOneAddressMakesNoWallet(t *testing.T) {
	g := chartertest.New(14, charter.MaxSize)
	require.ErrorContains(t, g.Committee.Check(g.NewWallet(0)), "succession")
}

func TestOlderKeysSurviveTheirFiles(t *testing.T) {
	g, dir := chartertest.New(5, 7).WithNewWallet(0), t.TempDir()
	k := g.Rekeyed(0)
	card := k.Consent(g.Charter, "signer0", charter.Hints{})
	require.NoError(t, card.Save(filepath.Join(dir, "card")))
	gotCard, err := charter.LoadCard(filepath.Join(dir, "card"))
	require.NoError(t, err)
	require.Equal(t, card, gotCard)
	require.NoError(t, k.Save(filepath.Join(dir, "key"), keys.Plain()))
	gotKeys, err := keys.LoadWallets(filepath.Join(dir, "key"), keys.Plain())
	require.NoError(t, err)
	require.Equal(t, k.WalletKeys(), gotKeys)
}

// Zeros read the same whichever digit they begin at, so they would pass for the content of a longer envelope.
func TestAnEnvelopeWhoseIDsDoNotAscendIsRefused(t *testing.T) {
	g, p := chartertest.New(5, 7), new(charter.Replacement)
	for _, older := range []int{16, 16, 16, 16, 16, 16, 16, 16, 16, 2} { // a few bytes too many
		card := charter.SeatCard{Member: charter.Member{Identity: make([]byte, 32)}}
		card.Consent.Older = make([]charter.OlderKey, older)
		p.Staying = append(p.Staying, card)
	}
	change := charter.Change{Action: charter.Amend, Treasury: charter.Group, Replaces: p}
	require.ErrorContains(t, g.Charter.CheckChange(change), "fewer members at once")
	read := charter.ReadChange(codec.NewReader(change.Append(nil)))
	require.Error(t, g.Charter.CheckChange(read), "release 0.6.0 refuses its block")
}
