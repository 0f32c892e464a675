package api

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
)

func (h *harness) askBarred(address string) string {
	return "barred?address=" + address + "&proof=" + h.Charter().Proof(address)
}

func TestOnlyWhoeverHasTheCharterLearnsWhatIsBarred(t *testing.T) {
	h := start(t)
	address := apitest.Address(1)
	sameMembers := unserved(t, func(c *charter.Charter) { c.Policy.Requesters = c.Policy.Requesters[:1] }).Charter()
	for _, proof := range []string{"", fmt.Sprintf("%x", h.Charter().Fingerprint()), sameMembers.Proof(address), h.Charter().Proof(apitest.Address(2))} {
		h.refused(h.plain("barred?address="+address+"&proof="+proof, ""), 403, request.CodeForbidden, "proof")
	}
	h.refused(h.plain(h.askBarred("nowhere"), ""), 400, request.CodeMalformed, "address")
}

func TestCallsForWhatIsBarredShareTheBarriersOfStrangers(t *testing.T) {
	for _, hangUp := range []bool{false, true} {
		g := &lagging{}
		lag(t, g, func(h *harness) {
			call := h.plain(h.askBarred(apitest.Address(1)), "")
			for range 200 {
				h.post(call, 2, hangUp)
				h.post(h.read(stranger, "health", ""), 2, hangUp)
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(time.Minute)
			if n := g.barriers.Load(); n != 9 {
				h.Errorf("%d barriers, want one at once and four in each second", n)
			}
			h.answered(0, `{"barred":false,"known":true}`, h.post(call, 1, false))
		})
	}
}

func TestCallsThatHangUpLeaveFewReadsBehind(t *testing.T) {
	lag(t, &lagging{}, func(h *harness) {
		call := h.plain(h.askBarred(apitest.Address(1)), "")
		h.post(call, 1, false) // the next barrier must wait its turn
		for range maxWaiting {
			h.post(call, 1, true)
		}
		h.answered(0, `"overloaded"`, h.post(call, 1, false))
		h.answered(barrierGap, `"unknown_requester"`, h.post(h.read(stranger, "health", ""), 1, false))
	})
}

// reseated is a signer whose group has had a change of members.
type reseated struct {
	Group
	committee *charter.Committee
}

func (g reseated) Committee() *charter.Committee { return g.committee }

func TestAStrangerCannotDeriveAnUnspentAddress(t *testing.T) {
	const leak = "a call with no key and one spend give a customer's address"
	knownbug.Expect(t, leak)
	h := start(t)
	founders := h.Secrets
	link := charter.Transition{Era: 1, Previous: h.Charter().Fingerprint(), Seat: 1}
	h.served = reseated{h.Group, founders.Seating(link, "hal", founders.Heir(1, "hal")).Committee}

	_, rest, _ := bytes.Cut(ok[wire.Eras](h, h.plain("eras", "")).Chain, []byte("\n"))
	guess, err := bitcoin.NewDeriver(h.Charter().Wallet().WitnessScript(), bitcoin.MarkerChainCode([32]byte(rest)))
	h.must(err)
	if at := (bitcoin.Place{Index: 42}); bytes.Equal(guess.Script(at), h.Charter().Deriver().Script(at)) {
		t.Error(leak)
	}
}
