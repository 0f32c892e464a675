package api

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/receipt"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/api/wire"
	"quorate/internal/server/signer"
)

var backEnd = chartertest.Key("back end")

func policyFor(name string, key ed25519.PrivateKey, base charter.Policy) *charter.Policy {
	base.Requesters = []charter.Requester{{Name: name, Key: key.Public().(ed25519.PublicKey)}}
	return &base
}

// many starts a group in which the back end has treasuries 1 and 2, under two names, and the shop has 3 as well as 0.
func many(t *testing.T) *harness { return withTreasuries(start(t)) }

func withTreasuries(h *harness) *harness {
	base := h.Charter().Policy
	h.Create(policyFor("one", backEnd, base), policyFor("two", backEnd, base), policyFor("shop", shop, base))
	for n := uint32(1); n <= 3; n++ {
		h.DepositTo(n, 0, 5, 100_000*bitcoin.Amount(n))
	}
	return h
}

// at moves a call to a treasury's path, and leaves its signature as it is.
func (h *harness) at(treasury uint32, r *http.Request) *http.Request {
	_, call, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, wire.Prefix), "/")
	r.URL.Path = wire.Prefix + wire.Place(h.Charter().Address(), treasury) + "/" + call
	return r
}

func (h *harness) readAt(treasury uint32, key ed25519.PrivateKey, call, body string) *http.Request {
	r, audience := h.at(treasury, h.plain(call, body)), request.Audience(h.Charter().ReadAudience(), treasury)
	r.Header.Set("Authorization", wire.NewCredential(key, audience, time.Now().Add(time.Hour)).Header())
	return r
}

func (h *harness) submissionAt(treasury uint32, key ed25519.PrivateKey, query, body string) *http.Request {
	r := h.at(treasury, h.submission(key, query, body))
	signature := request.Sign(key, request.Audience(h.Charter().Audience(), treasury), []byte(body))
	r.Header.Set(wire.HeaderSignature, hex.EncodeToString(signature[:]))
	return r
}

// payFrom writes a body that asks each treasury for the id "a".
func payFrom(treasuries ...uint32) string {
	var b request.Body
	for _, n := range treasuries {
		b.AddTo(n, "a", apitest.Address(1), 1000+bitcoin.Amount(n))
	}
	return string(b.Bytes())
}

func TestOneBatchSpansTreasuriesAndABadItemFailsAlone(t *testing.T) {
	h := many(t)
	got := ok[wire.Results](h, h.submission(backEnd, "?wait=confirmed&receipts=true", payFrom(1, 3, 2, 0, 99)))
	h.same(got.Results, "a confirmed", "a unknown key_not_listed", "a confirmed", "a unknown key_not_listed", "a unknown unknown_treasury")
	for i, n := range []uint32{1, 3, 2, 0, 99} {
		if got.Results[i].Treasury != n {
			t.Errorf("result %d is %+v", i, got.Results[i])
		}
	}
	proof, err := receipt.Decode(got.Receipts[0].Receipt)
	h.must(err)
	records, err := h.Lookup(t.Context(), []request.Ref{{Requester: "1/one", ID: "a"}, {Requester: "2/two", ID: "a"}})
	h.must(err)
	facts := []receipt.Fact{records[0].Fact(), records[1].Fact()}
	h.must(h.Committee().NewVerifier().Check(proof, facts))
	if facts[1].Requester = "1/two"; got.Results[2].Requester != "two" || h.Committee().NewVerifier().Check(proof, facts) == nil {
		t.Errorf("the receipt of %+v passes in another treasury", got.Results[2])
	}
	h.expect(h.submissionAt(2, backEnd, "", pay("a", 1002)), "a confirmed retry")
	h.expect(h.readAt(request.All, backEnd, "status", `{"ids":["a","a","b","a","a"],"treasuries":[2,3,1,99,1]}`),
		"a confirmed", "a unknown unknown_requester", "b unknown", "a unknown not_found", "a confirmed")
}

func TestNothingThatIsSignedForOneTreasuryWorksAtAnother(t *testing.T) {
	h := many(t)
	for _, c := range []struct {
		key      ed25519.PrivateKey
		from, to uint32
	}{{backEnd, 1, 2}, {shop, 0, 3}, {shop, 3, 0}} {
		h.leftOpen(h.at(c.to, h.submissionAt(c.from, c.key, "", pay("a", 1000))), http.StatusUnauthorized, request.CodeBadSignature, "signature")
		read := h.readAt(c.from, c.key, "balance", "")
		for range 2 { // before and after the signer has remembered it
			h.refused(h.at(c.to, read), http.StatusUnauthorized, request.CodeBadCredential, "Authorization")
			ok[wire.Balance](h, h.at(c.from, read))
		}
		h.refused(h.at(request.All, h.readAt(c.from, c.key, "events", "")), http.StatusUnauthorized, request.CodeBadCredential, "Authorization")
	}
	if b := ok[wire.Balance](h, h.at(2, h.readAt(request.All, backEnd, "balance", ""))); b.Balance != 1_000_000 {
		t.Errorf("got %+v", b)
	}
}

func TestNoReadShowsATreasuryThatDoesNotListTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // each refusal waits for a barrier
		h := withTreasuries(unserved(t))
		for _, rt := range routes {
			if rt.path == "approvals" || rt.path == "charter" || rt.path == "barred" || rt.path == "eras" || rt.method+rt.path == "POSTwithdrawals" {
				continue
			}
			for n, code := range map[uint32]string{0: `"unknown_requester"`, 3: `"unknown_requester"`, 4: `"not_found"`} {
				read := h.readAt(request.All, backEnd, rt.path, map[string]string{http.MethodPost: "{}"}[rt.method])
				h.answered(barrierGap, code, h.post(h.at(n, read), 1, false))
			}
		}
	})
}

func TestNoParameterWidensARequestersView(t *testing.T) {
	h := many(t)
	for _, call := range []string{"withdrawals?requester=3/shop", "status?id=a&requester=3/shop", "events?requester=*"} {
		h.refused(h.read(exchange, call, ""), http.StatusForbidden, request.CodeForbidden, "requester")
	}
	h.refused(h.readAt(request.All, backEnd, "confirmations?requester=*", ""), http.StatusForbidden, request.CodeForbidden, "requester")
	h.refused(h.readAt(request.All, backEnd, "rules", ""), http.StatusForbidden, request.CodeForbidden, "key")
	h.refused(h.readAt(request.All, backEnd, "withdrawals", ""), http.StatusBadRequest, request.CodeMalformed, "treasury")
	b := ok[wire.Balance](h, h.readAt(request.All, backEnd, "balance", ""))
	if b.Cursor == 0 || b != (wire.Balance{Epoch: b.Epoch, Position: b.Position, Cursor: b.Cursor}) {
		t.Errorf("the group's balance is %+v", b)
	}
	if names := ok[wire.Name](h, h.readAt(request.All, shop, "requester", "")).Names; !slices.Equal(names, []string{"shop", "", "", "shop"}) {
		t.Errorf("the shop's names are %q", names)
	}
}

func TestStreamsAndListsShowOnlyTheirTreasuries(t *testing.T) {
	h := many(t)
	h.expect(h.submission(shop, "?wait=confirmed", payFrom(0, 3)), "a confirmed", "a confirmed")
	h.expect(h.submission(exchange, "?wait=confirmed", payFrom(0)), "a confirmed")
	h.expect(h.submission(backEnd, "?wait=confirmed", payFrom(1, 2)), "a confirmed", "a confirmed")
	end := ok[wire.Balance](h, h.read(shop, "balance", ""))
	for _, c := range []struct {
		key  ed25519.PrivateKey
		at   uint32
		want []uint32
	}{
		{backEnd, request.All, []uint32{1, 2}}, {backEnd, 2, []uint32{2}}, {shop, request.All, []uint32{0, 3}}, {shop, 0, []uint32{0}},
		{operator, 0, []uint32{0, 0}}, {operator, 3, []uint32{3}}, {operator, request.All, []uint32{0, 3, 0, 1, 2}},
	} {
		var events, deposits, confirmed, listed []uint32
		query := "?after=0"
		if c.key.Equal(operator) {
			h.refused(h.readAt(c.at, c.key, "events"+query, ""), 403, request.CodeForbidden, "requester")
			h.refused(h.readAt(c.at, c.key, "confirmations"+query, ""), 403, request.CodeForbidden, "requester")
			query += "&requester=*"
		}
		next := h.follow(h.readAt(c.at, c.key, "events"+query+"&status=received", ""))
		for e := next(); e.Cursor == nil || *e.Cursor < end.Cursor; e = next() {
			if e.Request != nil {
				events = append(events, e.Request.Treasury)
			} else if e.Deposit != nil {
				deposits = append(deposits, e.Deposit.Treasury)
			}
		}
		line := lines[wire.Confirmations](h, h.readAt(c.at, c.key, "confirmations"+query, ""), "Confirmations")
		for l := (wire.Confirmations{}); l.Position < end.Position; {
			l = line()
			confirmed = append(confirmed, treasuriesOf(l.Results.Results)...)
		}
		if listed = c.want; c.at != request.All {
			listed = treasuriesOf(ok[wire.Page](h, h.readAt(c.at, c.key, "withdrawals", "")).Results)
		}
		funded := slices.Compact(slices.Sorted(slices.Values(c.want)))
		if !slices.Equal(events, c.want) || !slices.Equal(confirmed, c.want) || !slices.Equal(listed, c.want) || !slices.Equal(slices.Compact(deposits), funded) {
			t.Errorf("at %d, want %v: events %v, deposits %v, confirmations %v, list %v", c.at, c.want, events, deposits, confirmed, listed)
		}
	}
}

func treasuriesOf(results []wire.Result) (numbers []uint32) {
	for _, r := range results {
		numbers = append(numbers, r.Treasury)
	}
	return numbers
}

func TestAKeyThatLeavesOneTreasuryKeepsItsStreamOfTheOthers(t *testing.T) {
	h := many(t)
	next := h.follow(h.readAt(request.All, backEnd, "events?without=1", ""))
	h.Change(charter.Change{Action: charter.SetPolicy, Treasury: 1, Policy: policyFor("zoo", stranger, h.Charter().Policy)})
	h.DepositTo(1, 0, 1, 5000)
	h.DepositTo(2, 0, 1, 6000)
	e := next()
	for e.Cursor != nil {
		e = next()
	}
	if e.Deposit == nil || e.Deposit.Treasury != 2 {
		t.Errorf("got %+v", e)
	}
}

func TestAPauseStopsOneTreasuryOrAll(t *testing.T) {
	h := many(t)
	h.Change(charter.Change{Action: charter.Pause, Treasury: 1})
	h.expect(h.submission(backEnd, "?wait=confirmed", payFrom(1, 2)), "a unknown paused", "a confirmed")
	h.Change(charter.Change{Action: charter.Pause, Treasury: charter.Group})
	h.expect(h.submission(shop, "", payFrom(0, 3)), "a unknown paused", "a unknown paused")
	one, two := ok[wire.Rules](h, h.readAt(1, backEnd, "rules", "")), ok[wire.Rules](h, h.readAt(2, backEnd, "rules", ""))
	if !one.Paused || two.Paused || !two.GroupPaused || two.Policy.Requesters[0].Name != "two" {
		t.Errorf("got %+v and %+v", one, two)
	}
	h.refused(h.approval(0, charter.Change{Action: charter.Pause, Treasury: 4}, time.Now().Add(time.Hour)), http.StatusNotFound, request.CodeNotFound, "treasury")
}

func TestOneVoteCreatesAThousandTreasuriesWhichAreListedInPages(t *testing.T) {
	h := many(t)
	var policies []*charter.Policy
	for i := range charter.MaxCreated {
		policies = append(policies, policyFor(fmt.Sprint("customer", i), []ed25519.PrivateKey{backEnd, stranger}[i%2], h.Charter().Policy))
	}
	before := ok[wire.Rules](h, h.readAt(request.All, operator, "rules", ""))
	change := charter.Change{Action: charter.Create, Treasury: charter.Group, Version: before.Version, Creates: charter.NewCreation(before.Treasuries, policies)}
	for member := range 5 {
		ok[struct{}](h, h.approval(member, change, time.Now().Add(time.Hour)))
		if r := ok[wire.Rules](h, h.readAt(request.All, operator, "rules", "")); member < 4 && r.Pending[0].Creates.Count != 1000 || member == 4 && r.Created[1].First != 4 {
			t.Fatalf("after %d votes: %+v", member+1, r)
		}
	}
	for _, c := range []struct {
		key        ed25519.PrivateKey
		at         uint32
		want, told int
	}{{operator, request.All, 1004, 1004}, {backEnd, request.All, 502, 0}, {backEnd, 2, 1, 0}} {
		var all []wire.Treasury
		page := wire.Treasuries{More: true}
		for page.More {
			page = ok[wire.Treasuries](h, h.readAt(c.at, c.key, fmt.Sprint("treasuries?limit=300&from=", page.Next), ""))
			all = append(all, page.Treasuries...)
		}
		two := all[slices.IndexFunc(all, func(t wire.Treasury) bool { return t.Treasury == 2 })]
		all = slices.CompactFunc(all, func(a, b wire.Treasury) bool { return a.Treasury == b.Treasury })
		if len(all) != c.want || int(page.Count) != c.told || two.Balance != 1_000_000 {
			t.Errorf("at %d: %d of %d treasuries, with %+v", c.at, len(all), page.Count, two)
		}
	}
}

// stalled is a signer at which one treasury's transaction holds up the group.
type stalled struct{ Group }

var stuck = strings.Repeat("ab", 32)

func (g stalled) Health() signer.Health {
	h := g.Group.Health()
	h.Stalls = []replica.Stall{{Cause: replica.Rejected, Reason: "the ledger rejects transaction " + stuck}, {Cause: replica.NoFunds, Reason: "empty"}}
	return h
}

func TestHealthTellsARequesterNothingOfAnotherTreasury(t *testing.T) {
	h := many(t)
	h.served = stalled{h.Group}
	if stalls := ok[wire.Health](h, h.readAt(1, backEnd, "health", "")).Stalls; len(stalls) != 1 || strings.Contains(stalls[0].Reason, stuck) {
		t.Errorf("a requester is told %+v", stalls)
	}
	if stalls := ok[wire.Health](h, h.at(0, h.readAt(request.All, operator, "health", ""))).Stalls; len(stalls) != 2 || !strings.Contains(stalls[0].Reason, stuck) {
		t.Errorf("an operator is told %+v", stalls)
	}
}

func TestDepositsAreListedInPagesAmongANeighboursFlood(t *testing.T) {
	h := many(t)
	want := slices.Repeat([]int64{200_000}, 5)
	for i := range int64(40) { // on more pages than one call reads
		h.DepositTo(1, 0, 1000, 1000)
		h.DepositTo(2, 0, 2, bitcoin.Amount(5000+i))
		want = append(want, 5000+i, 5000+i)
	}
	home := bitcoin.FormatAddress(h.Charter().Network, h.Charter().Deriver().Script(bitcoin.Place{Treasury: 2}))
	for _, limit := range []int{7, 1000} {
		var got []int64
		for page := (wire.Deposits{More: true}); page.More; {
			page = ok[wire.Deposits](h, h.readAt(2, backEnd, fmt.Sprintf("deposits?limit=%d&after=%d", limit, page.Next), ""))
			for _, d := range page.Deposits {
				if got = append(got, d.Amount); d.Treasury != 2 || d.Address != home || d.Origin != wire.OriginExternal {
					t.Fatalf("got %+v", d)
				}
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("in pages of %d: %v", limit, got)
		}
	}
}

func TestAVotePastALimitGetsTheReason(t *testing.T) {
	h := many(t)
	policy, expires := h.Charter().Policy, time.Now().Add(time.Hour)
	policy.Addresses = charter.MaxAddresses
	for _, creation := range []*charter.Creation{charter.NewCreation(9, []*charter.Policy{&policy}), charter.NewCreation(4, []*charter.Policy{&policy, &policy})} {
		change := charter.Change{Action: charter.Create, Treasury: charter.Group, Version: 1, Creates: creation}
		h.refused(h.approval(0, change, expires), http.StatusBadRequest, request.CodeInvalidApproval, "change")
	}
}

func TestAVoteForFewerAddressesIsRefused(t *testing.T) {
	h := start(t)
	more, fewer := h.Charter().Policy, h.Charter().Policy
	more.Addresses, fewer.Addresses = 10, 9
	h.Create(&more)
	change := charter.Change{Action: charter.SetPolicy, Treasury: 1, Version: h.Keys().RulesVersion(1), Policy: &fewer}
	h.refused(h.approval(0, change, time.Now().Add(time.Hour)), http.StatusBadRequest, request.CodeInvalidApproval, "change")
}

func TestAReaderAsksForEveryonesOnlyWhereItReads(t *testing.T) {
	h := many(t)
	sharing, reading := policyFor("shop", shop, h.Charter().Policy), policyFor("shop", shop, h.Charter().Policy)
	sharing.Requesters = append(sharing.Requesters, policyFor("one", backEnd, *sharing).Requesters...)
	reading.Readers = []charter.Reader{{Name: "one", Key: backEnd.Public().(ed25519.PublicKey)}}
	h.Create(sharing, reading)
	for n := uint32(3); n <= 5; n++ {
		h.DepositTo(n, 0, 1, 100_000)
		ok[wire.Results](h, h.submissionAt(n, shop, "", pay("a", 1000)))
	}
	const everyones = "events?after=0&deposits=false&requester=*&without=1,2"
	h.refused(h.readAt(request.All, backEnd, everyones, ""), http.StatusBadRequest, request.CodeConflict, "without")
	next := h.follow(h.readAt(request.All, backEnd, everyones+",4", ""))
	e := next()
	for e.Request == nil {
		e = next()
	}
	if e.Request.Treasury != 5 {
		t.Errorf("it is shown %+v", e.Request)
	}
}

// delayed is a signer at which requests are held, and treasury 2 is out of funds.
type delayed struct{ Group }

func (g delayed) Health() signer.Health {
	h := g.Group.Health()
	h.Delays = []replica.Stall{{Cause: replica.Held, Reason: "some are"}}
	h.Lacks = []replica.Lack{{Stall: replica.Stall{Cause: replica.NoFunds, Reason: "it is empty"}, Lowest: 2, Count: 1}}
	return h
}

func TestHealthTellsOnlyOperatorsWhatWaitsInOtherTreasuries(t *testing.T) {
	h := many(t)
	h.served = delayed{h.Group}
	for _, narrow := range []wire.Health{ok[wire.Health](h, h.readAt(1, backEnd, "health", "")), ok[wire.Health](h, h.readAt(1, operator, "health", ""))} {
		if narrow.Delays != nil || narrow.OtherStalls != nil {
			t.Errorf("a credential for one treasury is told %+v", narrow)
		}
	}
	told := ok[wire.Health](h, h.readAt(request.All, operator, "health", ""))
	if len(told.Delays) != 1 || !slices.Equal(told.OtherStalls, []wire.Stall{{Cause: "no-funds", Reason: "in treasury 2, it is empty"}}) {
		t.Errorf("an operator is told %+v", told)
	}
}
