package admin

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"quorate/internal/base/bitcoin"
	"quorate/internal/core/replica"
	"quorate/internal/core/request"
	"quorate/internal/core/treasury"
	"quorate/internal/identity/charter"
	"quorate/internal/identity/charter/chartertest"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/signer"
)

func TestThePageShowsFrozenDepositsBesideTheBalance(t *testing.T) {
	f := newFake("ready")
	policy := f.Charter().Policy
	policy.ScreenDeposits, policy.Approvers = true, []charter.Approver{{Name: "ann", Key: chartertest.Key("ann").Public().(ed25519.PublicKey)}}
	policy.ReviewAbove, policy.Approvals = 1000, 1
	f.Create(&policy)
	f.DepositTo(1, 0, 1, 277_000_000)
	expect(t, Handler(only(Group{Name: "main", Signer: f})), "/?treasury=1", http.StatusOK,
		"Another 2.77000000 BTC lie in 1 frozen deposit,", "frozen list --treasury main.1", `"Frozen, BTC">2.77000000<`, "without 1 frozen deposit<",
		"Requests of the whole group", "1 approval, or else expired after 24h<")
}

// afterClosing has closed its first wallet.
type afterClosing struct{ rekeyed }

func (c afterClosing) Health() signer.Health {
	h := c.rekeyed.Health()
	h.Overview.Closed = treasury.Closed{Open: 1, WrittenOff: treasury.Holding{Coins: 2, Amount: 600}, Uncredited: treasury.Holding{Coins: 1, Amount: 70_000}}
	return h
}

func TestThePageShowsWhatWentToClosedWallets(t *testing.T) {
	expect(t, Handler(only(Group{Name: "main", Signer: afterClosing{rekeyed{reseated{fake: newFake("ready")}}}})), "/", http.StatusOK,
		"closed wallets</dt><dd>0.00000600 BTC in 2 coins<", "not credited</dt><dd>0.00070000 BTC in 1 coin<")
}

func TestTheTitleTellsOfAWalletThatCannotPay(t *testing.T) {
	page := expect(t, Handler(only(Group{Name: "main", Signer: rekeyed{reseated{fake: newFake("ready")}}})), "/", http.StatusOK)
	if title, _, _ := strings.Cut(page, "</h1>"); !strings.Contains(title, "a wallet can't pay") {
		t.Error(title)
	}
}

func TestALeaversPageSaysNothingOfTheMoves(t *testing.T) {
	page := expect(t, Handler(only(Group{Name: "main", Signer: rekeyed{reseated{newFake("ready"), signer.Retired}}})), "/", http.StatusOK, "is not known here")
	if strings.Contains(page, "Old coins are not being moved") {
		t.Error("it says that none are moved")
	}
}

func TestThePageOffersOnlyAnAddressThatTheGroupConfirms(t *testing.T) {
	f, page := ofThree(t)
	address := bitcoin.FormatAddress(bitcoin.Regtest, f.Charter().Wallet().Deriver().Script(bitcoin.Place{Treasury: 1}))
	silent := Handler(only(Group{Name: "main", Signer: &failing{fake: f, silent: true}}))
	if strings.Contains(expect(t, silent, "/?treasury=1", http.StatusOK), address) {
		t.Error("a signer whose group doesn't answer offers one")
	}
	f.phase = "no-quorum"
	if strings.Contains(page("treasury=1"), address) {
		t.Error("a signer that is cut off offers one")
	}
	f.phase = "ready"
	f.Change(charter.Change{Action: charter.Retire, Treasury: 1, Successor: apitest.Address(7)})
	if strings.Contains(page("treasury=1"), address) {
		t.Error("a retired treasury offers one")
	}
}

func TestASignerThatIsCutOffRemembersAnyTreasurysPause(t *testing.T) {
	f, page := ofThree(t)
	f.phase, f.lacks = "no-quorum", []replica.Lack{{Stall: replica.Stall{Cause: replica.Paused}, Lowest: 2, Count: 1}}
	if !strings.Contains(page("treasury=2"), "paused when last heard") {
		t.Error("it doesn't")
	}
}

func TestThePageGivesAReasonOnce(t *testing.T) {
	const reason = "level with 0 of the 4 witnesses needed"
	f := (&failing{fake: newFake("ready")}).become(func(h *signer.Health) {
		hearingFour("recovering")(h)
		h.Detail, h.Stalls = reason, []replica.Stall{{Cause: replica.Recovering, Reason: reason}}
	})
	if n := strings.Count(expect(t, Handler(only(Group{Name: "main", Signer: f})), "/", http.StatusOK), reason); n != 1 {
		t.Errorf("it gives it %d times", n)
	}
}

func TestThePageOnAPhoneOverTLS(t *testing.T) {
	const width = 360
	browser := newBrowser(t)
	f, _ := ofThree(t)
	f.DepositTo(1, 0, 1, 1_000_000)
	server := httptest.NewTLSServer(Guard(Handler(only(Group{Name: "main", Signer: rekeyed{reseated{fake: f}}})), Access{Token: "secret"}))
	defer server.Close()
	check(t, chromedp.Do(browser, chromedp.EmulateViewport(width, 500), chromedp.Navigate(strings.Replace(server.URL, "//", "//ada:secret@", 1)+"/?treasury=1"),
		chromedp.SendKeys(chromedp.CSS("[name=id]"), "half")))

	// Some browsers keep the place by themselves.
	const top = `document.body.style.overflowAnchor = "none"; Math.round(document.querySelector("[name=id]").getBoundingClientRect().top)`
	before := evaluate[int](t, browser, top)
	w := request.NewWithdrawal(bitcoin.Regtest, "order", apitest.Address(1), 5000)
	w.Treasury = 1
	_, err := f.Submit(t.Context(), &request.Batch{Key: [32]byte(f.Charter().Policy.Requesters[0].Key), Items: []request.Withdrawal{w}})
	check(t, err)
	shows(t, browser, "main", "Pending requests")
	if after := evaluate[int](t, browser, top); after < before-1 || after > before+1 {
		t.Errorf("the field has moved from %d to %d", before, after)
	}

	hidden := fmt.Sprintf(`[...document.querySelectorAll(":is(#wallets, #treasuries, #pending) tbody tr > *")]
		.filter(cell => cell.getBoundingClientRect().right > %d).map(cell => cell.innerText).join(", ")`, width)
	if cells := evaluate[string](t, browser, hidden); cells != "" {
		t.Errorf("out of view: %s", cells)
	}
}

func TestAPeriodIsWrittenAsItIsTyped(t *testing.T) {
	for _, text := range []string{"24h", "10m", "1h30m", "1h0m5s", "20s", "1m30s"} {
		if d, _ := time.ParseDuration(text); period(d) != text {
			t.Errorf("%s is written as %s", text, period(d))
		}
	}
}
