package group

import (
	"testing"

	"quorate/internal/core/catchup"
	"quorate/internal/core/checkpoint"
	"quorate/internal/core/receipt"
	"quorate/internal/identity/charter/chartertest"
)

func signedEra(p *Parser, base uint64, members ...int) Era {
	e := Era{Number: 1, Previous: p.Group.ID, Base: base, State: checkpoint.Summary{Digest: [32]byte{1}, ManifestSize: 1}}
	e.Certificate = signedBy(p, p.firstHead(&e), members...)
	return e
}

func signedBy(p *Parser, head receipt.Head, members ...int) (c receipt.Certificate) {
	for _, member := range members {
		c.Statements = append(c.Statements, *p.Verifier.Sign(member, seven.Keys[member].Identity, receipt.Heads{receipt.Outcomes: head}))
	}
	return c
}

func TestAnEraTakesAQuorumsSignatures(t *testing.T) {
	p := NewParser(seven.Committee, new(adder))
	sound := signedEra(p, 9, 0, 2, 3, 5, 6)
	if _, err := p.Parse(Encode(sound)); err != nil {
		t.Fatal(err)
	}
	otherState, otherBase, otherNumber := sound, sound, sound
	otherState.State.Digest[0]++
	otherBase.Base++
	otherNumber.Number++
	for name, e := range map[string]Era{
		"four":            signedEra(p, 9, 0, 1, 2, 3),
		"one twice":       signedEra(p, 9, 0, 1, 2, 3, 3),
		"another state":   otherState,
		"another base":    otherBase,
		"another number":  otherNumber,
		"no later number": {},
	} {
		if _, err := p.Parse(Encode(e)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestACheckpointIsCertifiedOnlyInItsEra(t *testing.T) {
	first := NewParser(seven.Committee, new(adder))
	eras := []*Parser{first, first.In(signedEra(first, 9)), first.In(signedEra(first, 10))}
	for i, made := range eras {
		proof := &catchup.StateProof{Epoch: 20, Step: catchup.Step{Order: [32]byte{1}}}
		proof.Certificate = signedBy(made, proof.Head(made.Group.ID), 0, 1, 2, 3, 4)
		for j, read := range eras {
			if passes := read.certifies(proof); passes != (i == j) {
				t.Errorf("a checkpoint of era %d passes in era %d: %v", i, j, passes)
			}
		}
	}
}

func TestCertificatesTakeTheKeysOfTheErasCommittee(t *testing.T) {
	present := seven.Replacing(6, "hal")
	first := NewParser(present.Committee, new(adder))
	for _, p := range []*Parser{first, first.In(Era{Number: 2, Chain: first.Era.Chain})} {
		for _, signers := range []*chartertest.Group{present, seven} {
			certify := func(head receipt.Head) receipt.Certificate {
				c := signedBy(p, head, 0, 1, 2, 3)
				c.Statements = append(c.Statements, *p.Verifier.Sign(6, signers.Keys[6].Identity, receipt.Heads{receipt.Outcomes: head}))
				return c
			}
			proof := &catchup.StateProof{Epoch: 20, Step: catchup.Step{Order: [32]byte{1}}}
			proof.Certificate = certify(proof.Head(p.Group.ID))
			next := Era{Number: p.Era.Number + 1, Previous: p.Group.ID, Base: 30, Chain: p.Era.Chain}
			next.Certificate = certify(p.firstHead(&next))
			_, err := p.Parse(Encode(next))
			if want := signers == present; p.certifies(proof) != want || (err == nil) != want {
				t.Errorf("in era %d, with the signature of %s, a checkpoint passes: %v, and the next era gets %v",
					p.Era.Number, signers.Committee.Card(6).Name, p.certifies(proof), err)
			}
		}
	}
}

func TestAPeerInAnotherEraCountsForNothing(t *testing.T) {
	m := founded(t)
	status := PeerStatus{Era: [32]byte{1}, Ask: true, Incarnation: 7, Integrity: Intact, Offers: 100}
	if m.Receive(start, 1, status); m.PeerStatus(1).Offers != 0 || !m.Shuns(1) {
		t.Errorf("it heeds %+v", m.PeerStatus(1))
	}
	status.Era = [32]byte{}
	if m.Receive(start, 1, status); m.PeerStatus(1).Offers != 100 || m.Shuns(1) {
		t.Errorf("back in the same era, it has %+v", m.PeerStatus(1))
	}
}
