package treasury_test

import (
	"testing"

	"quorate/internal/base/bitcoin"
	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
)

// A faulty signer can put any validly signed batch in its block.
func TestAnOrderedBatchForAnotherCharterIsPassedOver(t *testing.T) {
	w := treasurytest.New(memstore.New().State, treasurytest.Coins(10, 100_000))
	for id, body := range map[string][]byte{
		"own":      request.AppendTag(nil, w.Group.Charter.Fingerprint()),
		"untagged": []byte("{}\r\r\r\r \t\n"),
		"trial":    request.AppendTag([]byte("{}"), [32]byte{}),
	} {
		w.Withdraw(id, 5000)
		in := w.Next()
		in[0].Payload.Batches[0].Body = body
		answer := w.Run(in).Answers[0][0]
		passed := id == "trial"
		if unknown := must(w.Lookup(requester, id)).Status == request.Unknown; unknown != passed || (answer.Err != nil) != passed {
			t.Errorf("%s: %+v", id, answer)
		}
	}
}

// Every program that can serve a charter must find the same blocks valid.
func TestWhichSignaturesABlockMayHold(t *testing.T) {
	for _, network := range []bitcoin.Network{bitcoin.Mainnet, bitcoin.Testnet, bitcoin.Signet, bitcoin.Regtest} {
		under := func(version int) *chartertest.Group {
			return chartertest.New(5, 7, func(c *charter.Charter) { c.Network, c.PlanVersion = network, version })
		}
		bound := under(3)
		for version := 1; version <= 3; version++ {
			c := under(version).Charter
			for audience, valid := range map[string]bool{c.Address(): version < 3 || network == bitcoin.Regtest, bound.Charter.Audience(): version == 3} {
				batch := &request.Batch{Key: [32]byte(bound.Requester[32:]), Signature: request.Sign(bound.Requester, audience, nil)}
				if err := (&treasury.Payload{Batches: []*request.Batch{batch}}).Verify(c.Founding()); (err == nil) != valid {
					t.Errorf("%s, version %d, signed for %s: %v", network, version, audience, err)
				}
			}
		}
	}
}

func TestAnOrderedBatchThatNamesNoCharterIsPassedOver(t *testing.T) {
	w := newWorld(func(c *charter.Charter) { c.Network = bitcoin.Testnet })
	for id, body := range map[string][]byte{"own": request.AppendTag([]byte("{}"), w.Group.Charter.Fingerprint()), "untagged": []byte("{}")} {
		w.Withdraw(id, 5000)
		in := w.Next()
		in[0].Payload.Batches[0].Body = body
		if a := w.Run(in).Answers[0][0]; (code(a) == request.CodeBadSignature) != (id == "untagged") {
			t.Errorf("%s: %+v", id, a)
		}
	}
}

// A lying signer can take such a batch from a trial on the same keys, and no block is invalid for it.
func TestFromPlan7AnOldRegtestGroupPassesOverABatchForItsAddressAlone(t *testing.T) {
	for _, founded := range []int{1, 3, 5} {
		for _, plan := range []int{6, 7} {
			w := treasurytest.Speaking(plan).New(memstore.New().State, treasurytest.Coins(10, 1e8), func(c *charter.Charter) { c.PlanVersion = founded })
			for w.Version() < plan {
				w.Run(w.Next())
			}
			c := w.Group.Charter
			for _, id := range []string{"alone", "named"} {
				audience, body := c.Address(), []byte("{}")
				if id == "named" && c.Bound() {
					audience = c.Audience()
				} else if id == "named" {
					body = request.AppendTag(body, c.Fingerprint())
				}
				w.Withdraw(id, 5000)
				in := w.Next()
				batch := in[0].Payload.Batches[0]
				batch.Body, batch.Signature = body, request.Sign(w.Group.Requester, audience, body)
				if err := in[0].Payload.Verify(c.Founding()); err != nil {
					t.Fatal(err)
				}
				answer, passed := w.Run(in).Answers[0][0], id == "alone" && plan == 7
				if unknown := must(w.Lookup(requester, id)).Status == request.Unknown; unknown != passed || (code(answer) == request.CodeBadSignature) != passed {
					t.Errorf("founded under %d, in plan %d, %s: %+v", founded, plan, id, answer)
				}
			}
		}
	}
}
