package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"quorate/internal/core/plan"
	"quorate/internal/identity/charter"
	"quorate/internal/server/api/apitest"
	"quorate/internal/server/signer"
)

// failing is a signer whose health a test can change while a browser watches.
type failing struct {
	*fake
	edit   atomic.Pointer[func(*signer.Health)]
	silent bool // its group answers no read
}

func (f *failing) become(edit func(*signer.Health)) *failing {
	f.edit.Store(&edit)
	return f
}

func (f *failing) Health() signer.Health {
	h := f.fake.Health()
	if edit := f.edit.Load(); edit != nil {
		(*edit)(&h)
	}
	return h
}

func (f *failing) View(ctx context.Context, read func(*plan.View) error) error {
	if f.silent {
		return context.DeadlineExceeded
	}
	return f.fake.View(ctx, read)
}

func hearingFour(phase string) func(*signer.Health) {
	return func(h *signer.Health) {
		h.Phase, h.Ready, h.Peers[4].Connected, h.Peers[5].Connected = phase, phase == "ready", false, false
	}
}

func TestThePageSaysNothingFalse(t *testing.T) {
	sound := func(*signer.Health) {}
	for name, c := range map[string]struct {
		edit        func(*signer.Health)
		silent      bool
		path        string
		says, never string
	}{
		"a mistyped requester": {sound, false, "/?requester=Exchange&id=paid", "lists no requester named &#34;Exchange&#34;", "has made no"},
		"a stray space":        {sound, false, "/?requester=exchange&id=paid+", "&#34;paid␣&#34;", "lists no"},
		"a refusal":            {sound, false, "/?requester=exchange&id=large", "above the policy&#39;s largest", "may be old"},
		"an old balance":       {hearingFour("recovering"), false, "/", "may be old", "badge good\">recovering"},
		"a restart among four": {hearingFour("recovering"), false, "/", `bad">no-quorum`, "paused"},
		"ready among four":     {hearingFour("ready"), false, "/", "hears only 4", `good">ready`},
		"a pause":              {func(h *signer.Health) { h.Ready, h.Paused = false, true }, false, "/", "paused when last heard", "not paused"},
		"no pause":             {sound, false, "/", "not paused", "running"},
		"a late read":          {sound, true, "/", "answer within 3s", "deadline"},
	} {
		f := (&failing{fake: newFake("ready"), silent: c.silent}).become(c.edit)
		f.withdraw(t, "paid", 5000)
		f.withdraw(t, "large", apitest.MaxAmount+1)
		t.Run(name, func(t *testing.T) {
			if page := expect(t, Handler(only(Group{Name: "a", Signer: f})), c.path, 200, c.says); strings.Contains(page, c.never) {
				t.Errorf("it says %q", c.never)
			}
		})
	}
}

func TestTwoProposalsCanBeToldApart(t *testing.T) {
	f := newFake("ready")
	var digests []string
	for member := range 2 {
		policy := f.Charter().Policy
		policy.MaxAmount += 1 << member
		change := charter.Change{Action: charter.SetPolicy, Policy: &policy}
		approval, err := f.Committee().Approve(f.Secrets.Keys[member].Identity, change, time.Now().Add(time.Hour))
		check(t, err)
		check(t, f.Approve(t.Context(), approval))
		digests = append(digests, fmt.Sprintf("%x", approval.Change.Digest()))
	}
	expect(t, Handler(only(Group{Name: "a", Signer: f})), "/", 200, digests...)
}

func TestSomeAlertHoldsWithoutAnySeriesFromASigner(t *testing.T) {
	rules, err := os.ReadFile("../../../packaging/monitoring/alerts.yml")
	check(t, err)
	for _, alert := range []string{`up{job="quorate"} == 0`, "absent(quorate_ready)", "quorate_peer_connected == 0"} {
		if !strings.Contains(string(rules), alert) {
			t.Errorf("no alert has %s", alert)
		}
	}
}

func TestThePageKeepsUpWhileItIsInUse(t *testing.T) {
	browser, f := newBrowser(t), &failing{fake: newFake("ready")}
	var groups atomic.Pointer[[]Group]
	var frozen atomic.Bool
	groups.Store(&[]Group{{Name: "a", Signer: f}, {Name: "b"}, {Name: "c"}})
	page := Handler(func() []Group { return *groups.Load() })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if frozen.Load() {
			<-r.Context().Done()
			return
		}
		page.ServeHTTP(w, r)
	}))
	defer server.Close()
	defer server.CloseClientConnections()
	holds := func(script string) {
		t.Helper()
		if ok, err := chromedp.Run(browser, chromedp.Evaluate[bool](script)); err != nil || !ok {
			t.Fatalf("%s: %v, %v", script, ok, err)
		}
	}

	check(t, chromedp.Do(browser, chromedp.EmulateViewport(390, 800), chromedp.Navigate(server.URL+"?group=a"), chromedp.SendKeys(chromedp.CSS("[name=id]"), "half")))
	holds(`getSelection().selectAllChildren(document.querySelector("#signers .name"));
		(document.querySelector(".scroll").scrollLeft = 40) === document.querySelector(".scroll").scrollLeft`)
	f.become(hearingFour("no-quorum"))
	groups.Store(&[]Group{{Name: "a", Signer: f}, {Name: "b"}})
	shows(t, browser, "h1", "no-quorum")
	shows(t, browser, "nav", "All 2 groups")
	holds(`getSelection().toString() === "` + f.Charter().Members[0].Name + `"`)
	holds(`document.querySelector(".scroll").scrollLeft === 40`)
	holds(`document.querySelector("[name=id]").value === "half"`)

	check(t, chromedp.Do(browser, chromedp.Navigate(server.URL+"?group=b")))
	groups.Store(&[]Group{{Name: "b", Signer: f}})
	shows(t, browser, "main", "Look up a request")

	frozen.Store(true)
	shows(t, browser, "header", "No answer for")
}
