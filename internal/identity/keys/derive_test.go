package keys_test

import (
	"crypto/ed25519"
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// assemble makes a charter from the cards of g, whose own charter lists their keys as they are.
func assemble(t *testing.T, g *chartertest.Group, edit func(*charter.Charter)) *charter.Charter {
	t.Helper()
	var cards []charter.Card
	for _, m := range g.Charter.Members {
		cards = append(cards, charter.Card{Member: &m})
	}
	draft := charter.Charter{Network: bitcoin.Regtest, Threshold: g.Charter.Threshold, PlanVersion: 5, Policy: g.Charter.Policy}
	edit(&draft)
	c, err := charter.Assemble(draft, cards)
	if err != nil {
		t.Fatal(err)
	}
	for i, file := range g.Keys {
		if _, ok := file.For(c); !ok {
			t.Fatalf("the key file of member %d has no seat", i)
		}
	}
	return c
}

func succeeding(address string, digest byte) func(*charter.Charter) {
	return func(c *charter.Charter) {
		c.Predecessor = charter.Predecessor{Address: address, Requests: uint64(digest), Digest: [32]byte{digest}}
	}
}

func TestTheSameCardsGiveEachTreasuryItsOwnAddress(t *testing.T) {
	g := chartertest.New(5, 7)
	owners := map[string]string{g.Charter.Address(): "the cards' own keys"}
	own := func(name string, edit func(*charter.Charter)) string {
		address := assemble(t, g, edit).Address()
		if other, taken := owners[address]; taken {
			t.Errorf("%s and %s give one address", name, other)
		}
		owners[address] = name
		return address
	}
	own("the same terms", func(*charter.Charter) {})
	own("another limit", func(c *charter.Charter) { c.Policy.MaxAmount = 1e6 })
	own("another requester", func(c *charter.Charter) {
		c.Policy.Requesters = []charter.Requester{{Name: "otc", Key: chartertest.Key("otc").Public().(ed25519.PublicKey)}}
	})
	address := g.Charter.Address()
	for range 4 {
		address = own("the successor of "+address, succeeding(address, 1))
	}
}

// Money is at the address before the opening is read, and before a salvage is repeated.
func TestAnOpeningOrASecondSalvageKeepsTheAddress(t *testing.T) {
	g := chartertest.New(5, 7)
	opened := func(c *charter.Charter) { c.Opening = charter.Opening{Position: 3, Digest: [32]byte{1}} }
	if assemble(t, g, opened).Address() != assemble(t, g, func(*charter.Charter) {}).Address() {
		t.Error("an opening changes the address")
	}
	if old := g.Charter.Address(); assemble(t, g, succeeding(old, 1)).Address() != assemble(t, g, succeeding(old, 2)).Address() {
		t.Error("a second salvage changes the address")
	}
}
