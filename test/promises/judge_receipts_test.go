package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"testing"
)

// onDemand is a receipt of format 2 for one result, as signers make it of an old request.
func onDemand(res result, charter hash, members ...uint8) []proof {
	r := receipt{receiptStart: receiptStart{Format: bound, Chain: confirmations, Leaves: 1}, indexes: []uint32{0}}
	heads, err := r.heads([]fact{{res, testTag.script(item{})}})
	if err != nil {
		panic(err)
	}
	preimage := join(charter, []byte("a block"))
	var preimages []byte
	for _, member := range members {
		s := statement{Member: member, Block: sha256.Sum256(preimage)}
		s.Heads[confirmations] = heads[0]
		s.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(memberKey(member), s.signed(testAddress)))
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

func TestABatchsPathMustLeadToItsReceiptsRoot(t *testing.T) {
	facts, signature := []fact{{said(received), testTag.script(item{})}}, []byte("a signature")
	leaf, err := facts[0].leaf(outcomes)
	r := receipt{receiptStart: receiptStart{Leaves: 2}, indexes: []uint32{0}, siblings: []hash{hashOf(uint8(2), signature)}}
	path := join(uint32(1), uint32(1), leaf)
	if err != nil || r.checkBatch(path, signature, facts) != nil || r.checkBatch(path, []byte("another"), facts) == nil {
		t.Errorf("the path must hold for its own batch alone (%v)", err)
	}
}
