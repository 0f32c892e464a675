package api

import (
	"encoding/base64"
	"strconv"

	"quorate/internal/base/scratch"
	"quorate/internal/core/receipt"
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// prove has the group sign for those answers whose proof this signer doesn't hold. Like await it can't
// fail: an answer without a receipt is still true, and several signers can bear it out.
func (c *call) prove(answers []request.Answer) {
	var lacking []*request.Answer
	var records []request.Record
	for i := range answers {
		a := &answers[i]
		if _, provable := a.Status.Chain(); provable && !a.Proof.Complete() {
			lacking, records = append(lacking, a), append(records, a.Record)
		}
	}
	if lacking == nil {
		return
	}
	proofs, _ := c.group.Prove(c.r.Context(), records)
	for i, p := range proofs {
		lacking[i].Proof = p
	}
}

// appendReceipts appends the field "receipts", for those answers that have a proof.
func (c *call) appendReceipts(out []byte, answers []request.Answer) []byte {
	proofs := make([]receipt.Proof, len(answers))
	for i := range answers {
		proofs[i] = answers[i].Proof
	}
	encoded := scratch.Get()
	defer scratch.Put(encoded)
	out = append(out, `,"receipts":[`...)
	for i, covered := range receipt.Cover(proofs) {
		if i > 0 {
			out = append(out, ',')
		}
		*encoded = covered.Receipt.Append((*encoded)[:0])
		r := wire.Receipt{Receipt: *encoded, Results: covered.Items}
		if c.submitted != nil && covered.Receipt.Chain == receipt.Outcomes {
			r.Batch = proofs[covered.Items[0]].Source.Tree.BatchPath(c.submitted.Signature)
		}
		out = appendReceipt(out, &r)
	}
	return append(out, ']')
}

// appendReceipt is written out by hand, like [appendResult]. A receipt has at least one result.
func appendReceipt(dst []byte, r *wire.Receipt) []byte {
	dst = base64.StdEncoding.AppendEncode(append(dst, `{"receipt":"`...), r.Receipt)
	dst = append(dst, `","results":[`...)
	for _, index := range r.Results {
		dst = append(strconv.AppendInt(dst, int64(index), 10), ',')
	}
	dst[len(dst)-1] = ']'
	if len(r.Batch) > 0 {
		dst = append(base64.StdEncoding.AppendEncode(append(dst, `,"batch":"`...), r.Batch), '"')
	}
	return append(dst, '}')
}
