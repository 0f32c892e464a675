package admin

import (
	"crypto/ed25519"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/apitest"
)

// ofThree returns a signer with three treasuries, and a reader of its page. Treasury 2 has a pending request, "order".
func ofThree(t *testing.T) (f *fake, page func(query string) string) {
	f = newFake("ready")
	policy := f.Charter().Policy
	policy.Controls = charter.Controls{ReviewAbove: 1000, Delay: time.Hour}
	f.Create(&policy, &policy)
	f.DepositTo(2, 0, 1, 1_000_000)
	w := request.NewWithdrawal(bitcoin.Regtest, "order", apitest.Address(1), 5000)
	w.Treasury = 2
	_, err := f.Submit(t.Context(), &request.Batch{Key: [32]byte(policy.Requesters[0].Key), Items: []request.Withdrawal{w}})
	check(t, err)
	h := Handler(only(Group{Name: "main", Signer: f}))
	return f, func(query string) string { return expect(t, h, "/?"+query, http.StatusOK) }
}

func TestATreasurysPageShowsNoOtherTreasurysAddressAsItsOwn(t *testing.T) {
	if f, page := ofThree(t); strings.Contains(page("treasury=2"), f.Charter().Address()) {
		t.Error("treasury 0's address stands on treasury 2's page")
	} else if own := f.Charter().Wallet().Deriver().Script(bitcoin.Place{Treasury: 2}); !strings.Contains(page("treasury=2"), bitcoin.FormatAddress(bitcoin.Regtest, own)) {
		t.Error("its own address is missing")
	}
}

func TestATreasurysPageShowsTheGroupsPause(t *testing.T) {
	f, page := ofThree(t)
	f.Change(charter.Change{Action: charter.Pause, Treasury: request.All})
	if shown := page("treasury=1"); !strings.Contains(shown, "<dd>paused with the group</dd>") || strings.Contains(shown, "0 paused") {
		t.Error(`the group is paused, and the page says "not paused"`)
	}
}

func TestARetiredTreasurysPageSaysWhereItsFundsGo(t *testing.T) {
	f, page := ofThree(t)
	f.Change(charter.Change{Action: charter.Retire, Treasury: 1, Successor: apitest.Address(7)})
	if shown := page("treasury=1"); !strings.Contains(shown, "retired") {
		t.Error("it is not retired")
	} else if !strings.Contains(shown, apitest.Address(7)) {
		t.Error("the page doesn't name the address")
	}
}

// Without the flag, the command cancels treasury 0's request of that id.
func TestThePagesCancelNamesItsTreasury(t *testing.T) {
	_, page := ofThree(t)
	if hint := regexp.MustCompile(`quorate cancel[^<]*`).FindString(page("treasury=2")); !strings.Contains(hint, "--treasury main.2") {
		t.Errorf("it suggests %q", hint)
	}
}

func TestThePageLooksUpOnlyItsOwnTreasurysRequests(t *testing.T) {
	f, page := ofThree(t)
	if strings.Contains(page("id=order&requester=2/"+f.Charter().Policy.Requesters[0].Name), "<dd>pending</dd>") {
		t.Error("treasury 0 shows treasury 2's request")
	}
	if name := f.Charter().Policy.Requesters[0].Name; !strings.Contains(page("treasury=2"), "<td>"+name+"</td>") {
		t.Error("the pending list doesn't name the requester as a look-up takes it")
	}
}

func TestTheTitleHasTheShownTreasurysStalls(t *testing.T) {
	f, page := ofThree(t)
	f.stalls = []replica.Stall{{Cause: replica.NoRoom}, {Cause: replica.Paused, Reason: "in treasury 0"}}
	f.lacks = []replica.Lack{{Stall: replica.Stall{Cause: replica.NoFunds, Reason: "it is empty"}, Lowest: 2, Count: 1}}
	for query, want := range map[string]string{"": "main.0 ready no-room paused", "treasury=1": "main.1 ready no-room", "treasury=2": "main.2 ready no-room no-funds"} {
		shown := page(query)
		title := regexp.MustCompile(`<.*?>`).ReplaceAllString(regexp.MustCompile(`(?s)<h1>.*</h1>`).FindString(shown), " ")
		if got := strings.Join(strings.Fields(title), " "); got != want || strings.Count(shown, "it is empty") != 1 {
			t.Errorf("?%s has the title %q, want %q; it tells of the lack %d times", query, got, want, strings.Count(shown, "it is empty"))
		}
	}
}

func TestThePageShowsVotesForTheGroupsPause(t *testing.T) {
	f, page := ofThree(t)
	pause := charter.Change{Action: charter.Pause, Treasury: request.All, Version: f.Keys().RulesVersion(request.All)}
	for _, keys := range f.Secrets.Keys[:2] {
		a, err := f.Committee().Approve(keys.Identity, pause, time.Now().Add(time.Hour))
		check(t, err)
		check(t, f.Approve(t.Context(), a))
	}
	if shown := page("treasury=1"); !strings.Contains(shown, "for the whole group") || !strings.Contains(shown, "has 2 of 3 approvals") {
		t.Error("the votes are missing")
	}
}

func TestACancelledUnknownIDHasNoAmountOrTime(t *testing.T) {
	f, page := ofThree(t)
	shop := f.Charter().Policy.Requesters[0]
	_, err := f.Submit(t.Context(), &request.Batch{Key: [32]byte(shop.Key), Items: []request.Withdrawal{{ID: "never", Cancel: true}}})
	check(t, err)
	shown := page("id=never&requester=" + shop.Name)
	if !strings.Contains(shown, "cancelled before any request had this id") || strings.Contains(shown, "<dt>Amount") || strings.Contains(shown, "<dt>Received") {
		t.Error(shown)
	}
}

func TestThePageSaysWhoRejectedARequestAndWhy(t *testing.T) {
	f, ann := newFake("ready"), chartertest.Key("ann").Public().(ed25519.PublicKey)
	policy := f.Charter().Policy
	policy.Controls = charter.Controls{ReviewAbove: 1000, Approvals: 1, Approvers: []charter.Approver{{Name: "ann", Key: ann}}}
	f.Change(charter.Change{Action: charter.SetPolicy, Policy: &policy})
	f.withdraw(t, "order", 5000)
	no := request.NewWithdrawal(bitcoin.Regtest, "order", apitest.Address(1), 5000)
	no.Reviews, no.Reason = policy.Requesters[0].Name, "see <case 7>"
	_, err := f.Submit(t.Context(), &request.Batch{Key: [32]byte(ann), Items: []request.Withdrawal{no}})
	check(t, err)
	h := Handler(only(Group{Name: "main", Signer: f}))
	expect(t, h, "/?id=order&requester="+policy.Requesters[0].Name, http.StatusOK, "rejected in its review", "ann: see &lt;case 7&gt;")
}

func TestTheMetricsCountEveryTreasurysFrozenDeposits(t *testing.T) {
	f := newFake("ready")
	policy := f.Charter().Policy
	policy.ScreenDeposits, policy.Approvers = true, []charter.Approver{{Name: "ann", Key: chartertest.Key("ann").Public().(ed25519.PublicKey)}}
	f.Create(&policy, &policy)
	f.DepositTo(1, 0, 2, 70_000)
	f.DepositTo(2, 0, 1, 70_000)
	f.DepositTo(0, 0, 1, 70_000)
	expect(t, Handler(only(Group{Name: "main", Signer: f})), "/metrics", http.StatusOK,
		`quorate_frozen_deposits{group="main"} 3`, `quorate_screened_deposits_total{group="main"} 3`)
}
