package admin

import (
	"context"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// newBrowser starts headless Chromium, or skips the test.
func newBrowser(t *testing.T) context.Context {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		path, err := exec.LookPath(name)
		if err != nil {
			continue
		}
		options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
			chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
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
	server := httptest.NewServer(Handler(only(Group{Name: "hot & cold", Signer: f}, Group{Name: "other"}), ""))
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
