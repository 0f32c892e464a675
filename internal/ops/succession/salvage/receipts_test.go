package salvage_test

import (
	"slices"
	"strconv"
	"testing"

	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter/chartertest"
)

// collision returns an id whose own tag is that of another id with the given ones behind it.
func collision(disk treasury.Remains, behind ...string) (alone, first string) {
	tag := func(ids ...string) uint32 {
		var records []request.Record
		for _, id := range ids {
			records = append(records, request.Record{Requester: chartertest.RequesterName, ID: id})
		}
		return disk.Tag(records...)
	}
	for i, seen := 0, map[uint32]string{}; alone == ""; i++ {
		seen[tag("a"+strconv.Itoa(i))] = "a" + strconv.Itoa(i)
		first = "b" + strconv.Itoa(i)
		alone = seen[tag(append([]string{first}, behind...)...)]
	}
	return alone, first
}

func TestAnIDThatHasASharedTransactionsTagByChanceIsNotGivenIt(t *testing.T) {
	g, backup := newGroup(sharing(2)), newGroup(sharing(2)).Remains()
	g.trusted = true // an empty folder is no witness to the ledger
	alone, first := collision(backup, "second")
	g.Withdraw(first, 5000)
	g.pay("second", 5000)
	records := sent(5000, first, "second", alone)
	g.succeed(t, backup, records).resend(t, 5000, map[string]request.Status{first: request.Confirmed, alone: request.Received}, 0)

	later := len(g.spends)
	g.Withdraw(alone, 5000)
	g.pay("last", 5000)
	records = slices.Concat(g.told(first, 0, 0), g.told("second", 0, 1), g.told(alone, later, 0), g.told("last", later, 1))
	for _, disk := range []treasury.Remains{backup, g.Remains()} {
		g.wantPaid(t, g.succeed(t, disk, records), alone, later, 0)
	}
}

func TestAChanceTagDoesNotOverruleTheFolder(t *testing.T) {
	g := newGroup(latest)
	alone, known := collision(g.Remains())
	g.pay(known, 5000)
	g.succeed(t, g.Remains(), unpaid(5000, alone)).resend(t, 5000, map[string]request.Status{known: request.Confirmed, alone: request.Received}, 0)
}
