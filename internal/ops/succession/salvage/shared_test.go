package salvage_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"strconv"
	"testing"

	"quorate/internal/base/store/memstore"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury/treasurytest"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/ops/succession/salvage"
)

func sharingBesideADesk(d *memstore.Disk) *treasurytest.World {
	return treasurytest.New(d.State, treasurytest.Coins(100, 1e6), func(c *charter.Charter) {
		desk := charter.Requester{Name: "desk", Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)}
		c.Policy.ShareUpTo, c.Policy.Requesters = 10, append(c.Policy.Requesters, desk)
	})
}

// A tag names only the first request's requester, since a transaction has no other.
func TestASharedTagGivesNoPaymentToAnotherRequestersEqualID(t *testing.T) {
	g, backup := newGroup(sharingBesideADesk), newGroup(sharingBesideADesk).Remains()
	g.trusted = true // an empty folder is no witness to the ledger
	var small []string
	g.Withdraw("rent", 9000)
	g.Withdraw("invoice", 7000)
	for i := range 8 {
		small = append(small, strconv.Itoa(i))
		g.Withdraw(small[i], 5000)
	}
	g.Step()
	desks := sent(7000, "invoice")
	desks[0].Requester = "desk"
	withDesks := func(own ...[]salvage.Sent) salvage.Records {
		return salvage.Records{Sent: slices.Concat(desks, slices.Concat(own...)), From: []string{chartertest.RequesterName, "desk"}}
	}

	var file bytes.Buffer
	s, err := salvage.Write(&file, backup, g.payments(), withDesks(sent(5000, small...), sent(9000, "rent"), sent(7000, "invoice")))
	if err != nil {
		t.Fatal(err)
	}
	next := treasurytest.Successor(memstore.New().State, treasurytest.Coins(1, 1e6), &file, func(c *charter.Charter) {
		c.Threshold, c.Predecessor = 4, s.Predecessor
	})
	for requester, want := range map[string]request.Status{chartertest.RequesterName: request.Confirmed, "desk": request.Received} {
		if got := must(next.Lookup(requester, "invoice")).Status; got != want {
			t.Errorf("%s's is %v, not %v", requester, got, want)
		}
	}

	s, err = salvage.Write(new(bytes.Buffer), backup, g.payments(), withDesks(sent(9000, "rent"), sent(5000, small...)))
	if !errors.Is(err, salvage.ErrOtherIDs) {
		t.Errorf("with the paid id left out: %+v, %v", s, err)
	}
}

// The records may leave out what the folder has.
func TestAChanceTagDoesNotOverruleTheFoldersSharedTransaction(t *testing.T) {
	g := newGroup(sharing(2))
	disk := newGroup(sharing(2)).Remains()
	tag := func(first, second string) uint32 {
		return disk.Tag(request.Record{Requester: chartertest.RequesterName, ID: first}, request.Record{Requester: chartertest.RequesterName, ID: second})
	}
	var known, other string
	for i, seen := 0, map[uint32]string{}; known == ""; i++ {
		seen[tag("a"+strconv.Itoa(i), "paid")], other = "a"+strconv.Itoa(i), "b"+strconv.Itoa(i)
		known = seen[tag(other, "unpaid")]
	}
	g.Withdraw(known, 5000)
	g.pay("paid", 5000)
	next := g.succeed(t, g.Remains(), slices.Concat(unpaid(5000, other), unpaid(5000, "unpaid")))
	next.resend(t, 5000, map[string]request.Status{known: request.Confirmed, other: request.Received}, 0)
}
