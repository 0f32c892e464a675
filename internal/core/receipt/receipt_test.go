package receipt

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

const treasury = "bcrt1qtreasury"

var production = Hash{7} // a charter's fingerprint

func key(member int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(member)}, ed25519.SeedSize))
}

func verifier() *Verifier {
	v := &Verifier{Treasury: treasury, Charter: production, WeakQuorum: 3, Quorum: 5}
	for member := range 7 {
		v.Keys = append(v.Keys, key(member).Public().(ed25519.PublicKey))
	}
	return v
}

// source certifies n facts. Member i signs the head i links later.
func source(chain Chain, n int, members ...int) (*Source, []Fact) {
	facts, leaves := make([]Fact, n), make([]Hash, n)
	for i := range facts {
		facts[i] = Fact{Number: uint64(i + 1), Amount: 1000, Requester: "shop", ID: fmt.Sprint("id", i), Script: []byte{0, 2, 7, 7}}
		leaves[i] = facts[i].Leaf(chain)
	}
	s := &Source{Seal: Seal{Chain: chain, Height: 9, Previous: Hash{1}, Context: Hash{2}}, Tree: NewTree(leaves)}
	head := s.Head(s.Tree.Root())
	for i, member := range members {
		if i > 0 {
			s.Links = append(s.Links, Hash{byte(i)})
			head = head.Next(Hash{byte(i)})
		}
		preimage := append(production[:], byte(member))
		statement := Statement{Member: member, Block: sha256.Sum256(preimage), Preimage: string(preimage)}
		statement.Heads[chain] = head
		copy(statement.Signature[:], ed25519.Sign(key(member), statement.Message(treasury)))
		s.Statements = append(s.Statements, statement)
	}
	return s, facts
}

func prove(s *Source, all []Fact, indexes ...int) (*Receipt, []Fact) {
	var proofs []Proof
	for _, index := range indexes {
		proofs = append(proofs, Proof{s, index})
	}
	covered := Cover(proofs)[0]
	var facts []Fact
	for _, item := range covered.Items {
		facts = append(facts, all[indexes[item]])
	}
	return covered.Receipt, facts
}

// naiveRoot is the tree of RFC 6962, by its definition.
func naiveRoot(leaves []Hash) Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	split := 1
	for 2*split < len(leaves) {
		split *= 2
	}
	return Node(naiveRoot(leaves[:split]), naiveRoot(leaves[split:]))
}

func TestAnySubsetOfAnyTreeIsProved(t *testing.T) {
	rng, v := rand.New(rand.NewPCG(1, 1)), verifier()
	for n := 1; n <= 70; n++ {
		s, all := source(Outcomes, n, 4, 0, 6)
		if s.Tree.Root() != naiveRoot(s.Tree[0]) {
			t.Fatalf("the root of %d leaves is wrong", n)
		}
		for range 10 {
			indexes := rng.Perm(n)[:1+rng.IntN(n)]
			sent, facts := prove(s, all, append(indexes, indexes[0])...)
			r, err := Decode(sent.Append(nil))
			if err != nil || v.Check(r, facts) != nil || len(facts) != len(indexes) {
				t.Fatalf("%v of %d leaves: %v, %v", indexes, n, err, v.Check(sent, facts))
			}
			i := rng.IntN(len(facts))
			if err := v.Check(r.Split(facts)[i], facts[i:i+1]); err != nil {
				t.Fatalf("fact %d of %v alone: %v", i, indexes, err)
			}
		}
	}
}

func TestEveryFieldOfAFactCounts(t *testing.T) {
	for _, chain := range []Chain{Outcomes, Confirmations} {
		s, all := source(chain, 5, 0, 1, 2, 3, 4)
		for name, lie := range map[string]func(*Fact){
			"number":    func(f *Fact) { f.Number++ },
			"amount":    func(f *Fact) { f.Amount++ },
			"requester": func(f *Fact) { f.Requester = "other" },
			"id":        func(f *Fact) { f.ID = "id3" },
			"border":    func(f *Fact) { f.Requester, f.ID = "shopi", "d2" },
			"script":    func(f *Fact) { f.Script = []byte{0, 2, 7, 8} },
			"outcome":   func(f *Fact) { f.Refusal, f.TxID = "amount_limit", Hash{1} },
		} {
			r, facts := prove(s, all, 2)
			lie(&facts[0])
			if verifier().Check(r, facts) == nil {
				t.Errorf("chain %d: a false %s passes", chain, name)
			}
		}
	}
}

func TestTooFewMembersProveNothing(t *testing.T) {
	for _, c := range []struct {
		chain   Chain
		members []int
	}{{Outcomes, []int{5, 6}}, {Outcomes, []int{5, 6, 5}}, {Outcomes, []int{5, 6, 7}}, {Confirmations, []int{0, 1, 2, 3}}} {
		s, all := source(c.chain, 3, c.members...)
		if verifier().Check(prove(s, all, 1)) == nil {
			t.Errorf("chain %d: members %v pass", c.chain, c.members)
		}
	}
}

func TestAReceiptProvesNothingUnderAnotherCharterWithTheSameKeys(t *testing.T) {
	trial := verifier()
	trial.Charter = Hash{8}
	for _, chain := range []Chain{Outcomes, Confirmations} {
		s, all := source(chain, 3, 0, 1, 2, 3, 4)
		r, facts := prove(s, all, 1)
		if err := trial.Check(r, facts); err == nil || !strings.Contains(err.Error(), "another charter") {
			t.Errorf("chain %d: got %v", chain, err)
		}
		r.Format = Unbound
		if old, err := Decode(r.Append(nil)); err != nil || !errors.Is(trial.Check(old, facts), ErrUnbound) {
			t.Errorf("chain %d: it passes with its preimages taken off, or: %v", chain, err)
		}
		r.Format = Bound
		for i := range r.Statements {
			r.Statements[i].Preimage = string(trial.Charter[:]) + r.Statements[i].Preimage[len(production):]
		}
		if trial.Check(r, facts) == nil {
			t.Errorf("chain %d: it passes with another fingerprint put in", chain)
		}
	}
}

func TestAStatementWithoutItsPreimageMakesNoReceipt(t *testing.T) {
	s, _ := source(Outcomes, 3, 0, 1, 2)
	s.Statements[1].Preimage = ""
	if p := (Proof{Source: s}); p.Complete() || len(Cover([]Proof{p})) > 0 {
		t.Error("it makes one")
	}
}

func TestNoChangedByteProvesAnythingElse(t *testing.T) {
	s, all := source(Outcomes, 8, 0, 1, 2)
	r, facts := prove(s, all, 1, 6)
	v, sound := verifier(), r.Append(nil)
	for i := range sound {
		data := slices.Clone(sound)
		data[i] ^= 0x41
		if changed, err := Decode(data); err == nil && v.Check(changed, facts) == nil {
			t.Errorf("byte %d can be changed", i)
		}
		if _, err := Decode(sound[:i]); err == nil {
			t.Errorf("the first %d bytes decode", i)
		}
	}
}
