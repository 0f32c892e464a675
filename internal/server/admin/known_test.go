package admin

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/request"
	"quorate/internal/identity/charter"
	"quorate/internal/lab/knownbug"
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
	knownbug.Expect(t, "treasury 0's address stands unlabelled")
	if f, page := ofThree(t); strings.Contains(page("treasury=2"), `<p class="quiet"><code>`+f.Charter().Address()) {
		t.Error("treasury 0's address stands unlabelled on treasury 2's page")
	}
}

func TestATreasurysPageShowsTheGroupsPause(t *testing.T) {
	knownbug.Expect(t, "the group is paused, and the page says")
	f, page := ofThree(t)
	f.Change(charter.Change{Action: charter.Pause, Treasury: request.All})
	if strings.Contains(page("treasury=1"), "<dd>not paused</dd>") {
		t.Error(`the group is paused, and the page says "not paused"`)
	}
}

func TestARetiredTreasurysPageSaysWhereItsFundsGo(t *testing.T) {
	knownbug.Expect(t, "the page doesn't name the address")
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
	knownbug.Expect(t, `it suggests "quorate cancel"`)
	_, page := ofThree(t)
	if hint := regexp.MustCompile(`quorate cancel[^<]*`).FindString(page("treasury=2")); !strings.Contains(hint, "--treasury") {
		t.Errorf("it suggests %q", hint)
	}
}

func TestThePageLooksUpOnlyItsOwnTreasurysRequests(t *testing.T) {
	knownbug.Expect(t, "treasury 0 shows treasury 2's request")
	f, page := ofThree(t)
	if strings.Contains(page("id=order&requester=2/"+f.Charter().Policy.Requesters[0].Name), "<dd>pending</dd>") {
		t.Error("treasury 0 shows treasury 2's request")
	}
}
