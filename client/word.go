package client

import (
	"quorate/internal/core/request"
	"quorate/internal/server/api/wire"
)

// content is the part of a request that never changes, unless it is cancelled.
type content struct {
	treasury               uint32
	id, requester, address string
	amount                 int64
	number                 uint64
	refusal                Code
}

// word is what one signer says of one request. Every [Result] that the client returns is made from
// one, so a field of an answer that is not here never reaches the caller.
type word struct {
	content
	status Status
	txid   string
	vout   uint32
	figures
	objection *Error // only with Unknown: why a submitted item was not recorded, or that an id is ambiguous

	waiting string
	undated bool // it lacks figures for now. One signer's word will do, since it only has the caller ask again
	retry   bool // a hint, which no number of signers could bear out: the client's own tries make it true

	proved  bool   // a receipt bears it out, under the client's own name
	receipt string // that receipt, if the client keeps them
	fresh   bool   // the receipt's epoch ordered the batch that this answers
}

// wordOf keeps only the fields that r's status gives a meaning to.
func wordOf(r *Result) word {
	if r.Status == Unknown {
		return word{content: content{treasury: r.Treasury, id: r.ID}, objection: tame(r.Error)}
	}
	w := word{content: content{r.Treasury, r.ID, r.Requester, r.Address, r.Amount, r.Number, ""}, status: r.Status, retry: r.Retry}
	switch {
	case r.Status == Refused && r.Refusal == "" && r.Error != nil:
		w.refusal = r.Error.Code
	case r.Status == Refused:
		w.refusal = r.Refusal
	case r.Status >= Committed:
		w.txid, w.vout = r.TxID, r.Vout
	}
	w.figures, w.undated = figuresOf(r), r.Undated
	if !r.Status.Final() {
		w.waiting = r.Waiting
	}
	return w
}

func (w *word) ref() ref { return ref{w.treasury, w.id} }

// unreadable reports whether w says, in a read of several treasuries, that the key can't read this one.
func (w *word) unreadable() bool {
	return w.reason() == CodeUnknownRequester || w.reason() == CodeNotFound
}

func (w *word) result() Result {
	r := Result{
		ID: w.id, Status: w.status, Address: w.address, Amount: w.amount, TxID: w.txid, Vout: w.vout, Requester: w.requester,
		Treasury: w.treasury, Number: w.number, Waiting: w.waiting, Retry: w.retry, Receipt: w.receipt,
	}
	switch {
	case w.objection != nil:
		r.Error = wire.NewError(w.objection)
	case w.status == Refused:
		r.Error = wire.NewError(request.Refusal(w.refusal))
	}
	w.fill(&r)
	return r
}

// conflicts reports whether w is about another request under the withdrawal's id.
func (w *word) conflicts(asked Withdrawal) bool {
	return w.status != Unknown && !w.barred() && (w.address != asked.Address || w.amount != asked.Amount)
}

// accepts reports whether w says yes to exactly this withdrawal.
func (w *word) accepts(asked Withdrawal) bool {
	return w.status != Unknown && w.status != Refused && !w.conflicts(asked)
}

// follows reports whether w is a refusal that a request can come to after it had a status.
func (w *word) follows(earlier Status) bool {
	return w.refusal == CodeCancelled && (earlier == Pending || earlier == Received) || w.refusal == CodeExpired && earlier == Pending
}

// barred reports whether the id was cancelled before any withdrawal used it. That answers every withdrawal.
func (w *word) barred() bool { return w.refusal == CodeCancelled && w.address == "" && w.amount == 0 }

// answer is result, as the answer to a submission. The client finds a conflict by itself.
func (w *word) answer(asked Withdrawal) Result {
	r := w.result()
	if w.conflicts(asked) {
		r.Error, r.Refusal, r.Retry = wire.NewError(request.Refusal(CodeConflict)), w.refusal, false
	}
	return r
}

// supports reports whether w's signer would agree that the request has come as far as other says.
func (w *word) supports(other *word) bool {
	if other.status == Unknown {
		return w.status == Unknown && w.reason() == other.reason()
	}
	mine := w.content
	if w.follows(other.status) {
		mine.refusal = ""
	}
	return mine == other.content && w.status >= other.status &&
		(other.status <= Received || w.txid == other.txid && w.vout == other.vout)
}

// contradicts reports whether w can't be an earlier or a later state of a recorded request.
func (w *word) contradicts(truth *word) bool {
	switch {
	case truth.status == Unknown:
		return false
	case w.status == Unknown:
		return w.objection != nil && w.reason() != CodeAmbiguous
	}
	return !w.supports(truth) && !truth.supports(w)
}

// reason returns the code of w's objection, if it has one.
func (w *word) reason() Code {
	if w.objection == nil {
		return ""
	}
	return w.objection.Code
}
