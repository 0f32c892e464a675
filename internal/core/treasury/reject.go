package treasury

import (
	"fmt"
	"slices"

	"quorate/internal/base/codec"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/paged"
	"quorate/internal/identity/charter"
)

// A rejection cancels a pending request, and a page keeps who said no, and why. To everything else the request is simply
// cancelled: to receipts and the clients of earlier releases.
//
// One of the policy's approvers rejects alone. If the operators approve, it takes enough of them to include an honest
// one. Otherwise one faulty signer, which holds its operator's key, could use up the id of every request under review.

// A veto is a rejection with its key. The name is the one that the key had then.
type veto struct {
	key [32]byte
	request.Rejection
}

func vetoesKey(number uint64) paged.Key {
	return paged.Key{Space: spaceBooks, Part: partVetoes, Page: number}
}

// vetoes returns those that have ended a request, or else those that a pending one has so far.
func (a *account) vetoes(number uint64) (vetoes []veto) {
	a.records.store.ReadIfAny(vetoesKey(number), func(r *codec.Reader) {
		vetoes = readList(r, charter.MaxApprovers, 32, func(r *codec.Reader) (v veto) {
			r.Fill(v.key[:])
			v.By, v.Reason = string(r.Bytes(request.MaxReason)), string(r.Bytes(request.MaxReason))
			return v
		})
	})
	return vetoes
}

func pageOfVetoes(vetoes []veto) []byte {
	page := codec.AppendInt(nil, len(vetoes))
	for _, v := range vetoes {
		page = codec.AppendBytes(codec.AppendBytes(append(page, v.key[:]...), v.By), v.Reason)
	}
	return page
}

// inheritRejections keeps those of a predecessor's request. Their keys decide nothing any more.
func (a *account) inheritRejections(number uint64, rejections []request.Rejection) error {
	if rejections == nil {
		return nil
	} else if a.charter.PlanVersion < int(rejectionsInherited) {
		return fmt.Errorf("its rejections need a charter with a plan_version of %d or later", rejectionsInherited)
	}
	vetoes := make([]veto, len(rejections))
	for i, no := range rejections {
		vetoes[i].Rejection = no
	}
	a.records.store.Set(vetoesKey(number), pageOfVetoes(vetoes))
	return nil
}

func (a *account) setVetoes(number uint64, vetoes []veto) {
	page := pageOfVetoes(vetoes)
	a.records.store.Set(vetoesKey(number), page)
	a.agreed.noteBytes(noteRejected, appendNumbers(slices.Clip(page), number))
}

// dropVetoes follows the end of a review. Too few of them decided nothing, so the books don't keep them.
func (a *account) dropVetoes(number uint64) {
	if a.records.store.Find(vetoesKey(number)) != nil {
		a.records.store.Delete(vetoesKey(number))
	}
}

// standingVetoes returns those of a pending request whose keys the policy still lets review it.
func (a *account) standingVetoes(r *record) []veto {
	return slices.DeleteFunc(a.vetoes(r.number), func(v veto) bool {
		keys, _ := a.counted(r, [][32]byte{v.key}, a.rules.Policy())
		return keys == nil
	})
}

func (a *account) vetoesNeeded() int {
	if len(a.rules.Policy().Approvers) > 0 {
		return 1
	}
	return a.charter.WeakQuorum()
}

// reject counts a key's rejection of a request, if that is still pending. A key's first reason stands.
func (a *account) reject(r *record, key [32]byte, reason string) *request.Error {
	if _, pending := a.docket(r.number); !pending {
		return nil
	}
	if key == r.key() || a.isRequesters(key, r, a.rules.Policy()) {
		return errOwnRequest
	}
	vetoes := a.standingVetoes(r)
	repeated := slices.ContainsFunc(vetoes, func(v veto) bool { return v.key == key })
	if !repeated {
		name, _ := a.agreed.committee.Approver(a.rules.Policy(), key[:])
		vetoes = append(vetoes, veto{key, request.Rejection{By: name, Reason: reason}})
	}
	if len(vetoes) >= a.vetoesNeeded() {
		a.cancel(r)
	} else if repeated {
		return nil
	}
	a.setVetoes(r.number, vetoes)
	return nil
}

// rejections returns those that have ended a request which is cancelled.
func (a *account) rejections(r *record) (rejections []request.Rejection) {
	inherited := r.refusal == request.CodeCancelled && a.inherited(*r) && a.charter.PlanVersion >= int(rejectionsInherited)
	if !inherited && !r.marked(markReviewed) {
		return nil
	}
	for _, v := range a.vetoes(r.number) {
		rejections = append(rejections, v.Rejection)
	}
	return rejections
}

// explainVetoes continues [account.explainReview].
func (a *account) explainVetoes(r *record) (text string) {
	vetoes := a.standingVetoes(r)
	if len(vetoes) > 0 {
		text = fmt.Sprintf(", and %d of %d rejections, from", len(vetoes), a.vetoesNeeded())
	}
	for i, v := range vetoes {
		if i > 0 {
			text += ","
		}
		text += " " + v.By
	}
	return text
}
