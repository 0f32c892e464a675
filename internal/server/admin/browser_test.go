package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"quorate/internal/identity/charter"
	"quorate/internal/server/api/apitest"
)

// newBrowser starts headless Chromium, or skips the test.
func newBrowser(t *testing.T) context.Context {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		path, err := exec.LookPath(name)
		if err != nil {
			continue
		}
		options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
			chromedp.Flag("disable-quic", true), chromedp.IgnoreCertErrors, chromedp.Flag("disable-component-update", true),
			chromedp.Flag("no-sandbox", os.Geteuid() == 0)) // it won't start as root otherwise
		ctx, expire := context.WithTimeout(context.Background(), 2*time.Minute)
		ctx, stop := chromedp.NewExecAllocator(ctx, options...)
		ctx, quit := chromedp.NewContext(ctx)
		t.Cleanup(func() { quit(); stop(); expire() })
		return ctx
	}
	t.Skip("no chromium on PATH, so the page is not tested in a browser")
	return nil
}

// shows waits until the page has a text.
func shows(t *testing.T, browser context.Context, selector, want string) {
	t.Helper()
	for text := ""; !strings.Contains(text, want); time.Sleep(20 * time.Millisecond) {
		if browser.Err() != nil {
			t.Fatalf("%s shows %q, not %q", selector, text, want)
		}
		// This fails while a page is loading.
		if now, err := chromedp.Run(browser, chromedp.Evaluate[string](`document.querySelector("`+selector+`").innerText`)); err == nil {
			text = now
		}
	}
}

func TestPageInABrowser(t *testing.T) {
	browser, f := newBrowser(t), newFake("ready")
	server := httptest.NewServer(Handler(only(Group{Name: "hot & cold", Signer: f}, Group{Name: "other"})))
	defer server.Close()

	check(t, chromedp.Do(browser, chromedp.Navigate(server.URL), chromedp.Click(chromedp.CSS("#groups a"))))
	shows(t, browser, "#signers", "its charter <differs>")
	// The style sheet gets past the content policy, which stops a script in the page itself.
	guarded, err := chromedp.Run(browser, chromedp.Evaluate[bool](`
		document.body.append(Object.assign(document.createElement("script"), {text: "window.ran = true"}));
		!window.ran && getComputedStyle(document.getElementById("stages")).display === "grid"`))
	if err != nil || !guarded {
		t.Fatalf("styled and guarded: %v, %v", guarded, err)
	}

	const id = "0009007199254740993  <i>" // as a number or as HTML it would change
	f.Hold(true)
	f.withdraw(t, id, 5000)
	check(t, chromedp.Do(browser, chromedp.SendKeys(chromedp.CSS("[name=id]"), id), chromedp.Click(chromedp.CSS("button"))))
	shows(t, browser, "#answer dl", id)
	shows(t, browser, "#answer dl", "committed")

	f.Hold(false)
	shows(t, browser, "#answer dl", "confirmed")
	shows(t, browser, "#funds", "1 / 0")

	server.Close()
	shows(t, browser, "header", "these figures are old")
}

// swappable serves the handler that was stored last.
type swappable struct{ atomic.Pointer[http.Handler] }

func (s *swappable) ServeHTTP(w http.ResponseWriter, r *http.Request) { (*s.Load()).ServeHTTP(w, r) }

func (s *swappable) use(h http.Handler) { s.Store(&h) }

func evaluate[T any](t *testing.T, browser context.Context, script string) T {
	t.Helper()
	value, err := chromedp.Run(browser, chromedp.Evaluate[T](script))
	check(t, err)
	return value
}

func TestThePageMisleadsNoReader(t *testing.T) {
	browser, f, site := newBrowser(t), newFake("ready"), new(swappable)
	server := httptest.NewServer(site)
	defer server.Close()
	open := func(t *testing.T, query string, groups ...Group) {
		site.use(Handler(only(groups...)))
		check(t, chromedp.Do(browser, chromedp.Navigate(server.URL+query)))
	}
	requester := f.Charter().Policy.Requesters[0].Name

	t.Run("an unknown id does not look like a paid one", func(t *testing.T) {
		f.withdraw(t, "order 17", 5000)
		open(t, "?requester="+requester+"&id=order++17", Group{Name: "main", Signer: f})
		text := evaluate[string](t, browser, `document.getElementById("answer").innerText`)
		if strings.Contains(text, "order 17") || !strings.Contains(text, "order␣␣17") {
			t.Errorf("the page says: %s", text)
		}
	})
	t.Run("a refresh leaves the requester", func(t *testing.T) {
		open(t, "", Group{Name: "main", Signer: f})
		rename := func(c *charter.Charter) { c.Policy.Requesters[0].Name = "retired" }
		site.use(Handler(only(Group{Name: "main", Signer: &fake{Group: apitest.New(1, rename), phase: "no-quorum"}})))
		shows(t, browser, "h1", "no-quorum")
		if got := evaluate[string](t, browser, `document.querySelector("[name=requester]").value`); got != requester {
			t.Errorf("the requester has become %q", got)
		}
	})
	t.Run("a phone shows the phase beside a long name", func(t *testing.T) {
		open(t, "", Group{Name: strings.Repeat("m", 64), Signer: f}, Group{Name: "other"})
		const narrow = `document.body.style.width = "360px"; document.querySelector("#groups .badge").getBoundingClientRect().right`
		if right := evaluate[float64](t, browser, narrow); right > 360 {
			t.Errorf("the phase ends %v pixels from the left", right)
		}
	})
	t.Run("a refusal is not a silence", func(t *testing.T) {
		open(t, "?group=main", Group{Name: "main", Signer: f})
		site.use(Handler(only()))
		shows(t, browser, "header", "these figures are old")
		if text := evaluate[string](t, browser, `document.getElementById("stale").innerText`); !strings.Contains(text, "serves no group of that name") {
			t.Errorf("the page says: %s", text)
		}
	})
}

func TestThePageOfSeveralTreasuriesInABrowser(t *testing.T) {
	browser, site := newBrowser(t), new(swappable)
	f, _ := ofThree(t)
	server, running, stopped := httptest.NewServer(site), Handler(only(Group{Name: "main", Signer: f})), Handler(only(Group{Name: "main"}))
	defer server.Close()

	site.use(stopped)
	check(t, chromedp.Do(browser, chromedp.EmulateViewport(320, 600), chromedp.Navigate(server.URL+"?treasury=2"), chromedp.SendKeys(chromedp.CSS("[name=id]"), "order")))
	for _, step := range []struct {
		site  http.Handler
		phase string
	}{{running, "ready"}, {stopped, "stopped"}, {running, "ready"}} {
		site.use(step.site)
		shows(t, browser, "h1", step.phase)
	}
	want := "group=main&treasury=2&requester=" + f.Charter().Policy.Requesters[0].Name + "&id=order"
	if form := evaluate[string](t, browser, `new URLSearchParams(new FormData(document.querySelector("#lookup form"))).toString()`); form != want {
		t.Errorf("after a stop, the form has %s", form)
	}

	const broken = `[...document.querySelectorAll("#rules dt, #rules dd")].flatMap(e => [...e.childNodes]).flatMap(text =>
		[...(text.data ?? "").matchAll(/\d[\d,.]+/g)].filter(number => {
			const range = new Range();
			range.setStart(text, number.index);
			range.setEnd(text, number.index + number[0].length);
			return range.getClientRects().length > 1;
		})).join(" ")`
	if numbers := evaluate[string](t, browser, broken); numbers != "" {
		t.Errorf("a phone breaks %s", numbers)
	}

	const hidden = `location.hash = "funds";
		document.querySelector("header").getBoundingClientRect().bottom - document.getElementById("funds").getBoundingClientRect().top`
	if pixels := evaluate[float64](t, browser, hidden); pixels > 0 {
		t.Errorf("the header hides %v pixels of the balance", pixels)
	}

	check(t, chromedp.Do(browser, chromedp.Navigate(server.URL+"?treasury=3"), chromedp.Click(chromedp.CSS(".notice a"))))
	shows(t, browser, "h1", "main.0")
}
