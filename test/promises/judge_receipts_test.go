package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
)

// onDemand is a receipt of format 2 for one result, as signers make it of an old request.
func onDemand(res result, charter hash, members ...uint8) []proof {
	return onDemandBy(res, func(member uint8) ([]byte, ed25519.PrivateKey) { return charter[:], memberKey(member) }, members...)
}

// onDemandBy takes the start of each member's preimage, and its key.
func onDemandBy(res result, signer func(member uint8) ([]byte, ed25519.PrivateKey), members ...uint8) []proof {
	r := receipt{receiptStart: receiptStart{Format: bound, Chain: confirmations, Leaves: 1}, indexes: []uint32{0}}
	heads, err := r.heads([]fact{{res, testTag.script(item{})}})
	if err != nil {
		panic(err)
	}
	var preimages []byte
	for _, member := range members {
		start, key := signer(member)
		preimage := join(start, []byte("a block"))
		s := statement{Member: member, Block: sha256.Sum256(preimage)}
		s.Heads[confirmations] = heads[0]
		s.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(key, s.signed(testAddress)))
		r.statements, preimages = append(r.statements, s), append(preimages, text(preimage)...)
	}
	return []proof{{join(r.receiptStart, uint32(1), r.indexes, uint32(0), uint32(0), uint32(len(members)), r.statements, preimages), []int{0}, nil}}
}

func TestPlantedOldReceiptsAreCaught(t *testing.T) {
	tell := func() story {
		s := trueStory()
		s["old"] = readOf(700*ms, 710*ms, confirmed)
		s["old"].Owed, s["old"].Receipts = true, onDemand(said(confirmed), testCharter, 0, 1, 2)
		return s
	}
	testPlants(t, tell, map[string]plant{
		"none":        {noReceipt, func(s story) { s["old"].Receipts = nil }},
		"two signers": {badReceipt, func(s story) { s["old"].Receipts = onDemand(said(confirmed), testCharter, 0, 1) }},
		"a trial's":   {badReceipt, func(s story) { s["old"].Receipts = onDemand(said(confirmed), hash{8}, 0, 1, 2) }},
		"another preimage": {badReceipt, func(s story) {
			raw := s["old"].Receipts[0].Receipt
			raw[len(raw)-1]++
		}},
	})
}

func TestPlantedReceiptsOfRetiredIdentitiesAreCaught(t *testing.T) {
	const newcomer = 9
	// signed has seats 0 to 2 name some eras, and seat 2 sign with some key.
	signed := func(key uint8, eras ...uint64) func(story) {
		return func(s story) {
			s["old"].Receipts = onDemandBy(said(confirmed), func(member uint8) ([]byte, ed25519.PrivateKey) {
				return join(testCharter, uint8(0xff), eras[member], hash{}), memberKey([]uint8{0, 1, key}[member])
			}, 0, 1, 2)
		}
	}
	tell := func() story {
		s := trueStory()
		s["card"] = &entry{Kind: kindCard, Signer: 2, Identity: memberKey(newcomer).Public().(ed25519.PublicKey), Call: 600 * ms, Return: 600 * ms}
		s["change"] = &entry{Kind: kindSeated, Signer: 2, Cursor: 3, Return: 650 * ms}
		s["old"] = readOf(700*ms, 710*ms, confirmed)
		signed(newcomer, 3, 3, 3)(s)
		return s
	}
	testPlants(t, tell, map[string]plant{
		"the leaver's": {badReceipt, signed(2, 3, 3, 3)},
		"mixed eras":   {badReceipt, signed(newcomer, 0, 3, 3)},
		"another era":  {badReceipt, signed(newcomer, 4, 4, 4)},
	})
}

func TestABatchsPathMustLeadToItsReceiptsRoot(t *testing.T) {
	facts, signature := []fact{{said(received), testTag.script(item{})}}, []byte("a signature")
	leaf, err := facts[0].leaf(outcomes)
	r := receipt{receiptStart: receiptStart{Leaves: 2}, indexes: []uint32{0}, siblings: []hash{hashOf(uint8(2), signature)}}
	path := join(uint32(1), uint32(1), leaf)
	if err != nil || r.checkBatch(path, signature, facts) != nil || r.checkBatch(path, []byte("another"), facts) == nil {
		t.Errorf("the path must hold for its own batch alone (%v)", err)
	}
}
