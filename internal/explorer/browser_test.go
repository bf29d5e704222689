//go:build external

package explorer

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

var screenshots = flag.String("screenshots", "", "save what the browser test sees in this folder")

// browserPatience only turns a hang into a failure.
const browserPatience = time.Minute

// tab is a page of a real browser, on an explorer of real keepers.
type tab struct {
	*site
	ctx    context.Context
	server *httptest.Server
}

// openTab fails the test on any error of a script, and on anything that the policy blocks.
func openTab(t *testing.T, s *site) *tab {
	server := httptest.NewServer(s.x)
	t.Cleanup(server.Close)
	program, err := exec.LookPath("chromium")
	s.must(program, err)
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"), chromedp.WindowSize(1280, 900))
	browser, closeBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(browser)
	messages, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for message, err := range messages {
			// The network's messages are of the error pages that tests ask for.
			if err == nil && message.Source != "network" {
				t.Errorf("the browser's console says: %v", message)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		closeBrowser()
		<-read
	})
	return &tab{s, ctx, server}
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, browserPatience)
	defer cancel()
	b.must(nil, chromedp.Do(ctx, steps...))
}

func (b *tab) visit(path string) { b.t.Helper(); b.do(chromedp.Navigate(b.server.URL + path)) }

// await waits until a JavaScript expression is true. It outlasts a navigation.
func (b *tab) await(format string, args ...any) {
	b.t.Helper()
	expression := fmt.Sprintf(format, args...)
	b.Until(expression, func() bool {
		holds, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression))
		return holds
	})
}

func (b *tab) shows(selector, text string) {
	b.t.Helper()
	b.await("document.readyState === 'complete' && document.querySelector(%q).innerText.includes(%q)", selector, text)
}

func (b *tab) counts(selector string, n int) {
	b.t.Helper()
	b.await("document.querySelectorAll(%q).length === %d", selector, n)
}

func (b *tab) save(name string) {
	if *screenshots != "" {
		picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		b.must(picture, err)
		b.must(nil, os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644))
	}
}

func TestBrowserFollowsAnEpochThroughAnOutage(t *testing.T) {
	t.Parallel()
	b := openTab(t, newSite(t, keepertest.Options{Keepers: 3, Hosts: 12}))
	b.visit("/")
	b.shows("#phase", "work")
	b.shows("[role=timer]", ":")
	b.save("work")
	b.await("window.neverReloaded = true")

	e := b.Seal(b.Hosts...)
	b.shows("#phase", "validation")
	b.counts(".claims .waiting", 12)
	b.do(chromedp.Focus(".figures a"))
	b.Open(e, b.Hosts[:5]...)
	b.Vote(e, b.Hosts...)
	b.counts(".claims .passed", 5)
	b.shows("#accepted", "5")
	b.await("document.activeElement.matches('.figures a')")
	b.save("validation")

	b.do(chromedp.Click("#pause"))
	b.shows("#notice", "Paused")
	b.do(chromedp.Click("#pause"))
	b.counts("#notice:empty", 1)

	b.Stop(1)
	b.Stop(2)
	b.shows("h1", "No quorum")
	b.counts(".square", 0)
	b.save("no-quorum")
	b.Start(1)
	b.Start(2)
	b.counts(".claims .passed", 5)
	b.Stop(b.Leader().GetKeeper())
	b.shows(".hero", "2 of 3 keepers up")
	b.await("window.neverReloaded")

	b.visit("/keepers")
	b.shows("tbody", "unreachable")
	b.save("keepers")
	b.server.Close()
	b.shows("#notice", "The explorer does not answer")
}

func TestBrowserShowsANameThatIsMarkupAsText(t *testing.T) {
	t.Parallel()
	b := openTab(t, newSite(t, keepertest.Options{}))
	b.addHost(markup)
	b.Play()
	inert := func() { b.t.Helper(); b.counts("main img, main script, [onerror]", 0) }

	// The name arrives by a live update here, and with the page further on.
	b.visit("/")
	e := b.Seal(b.Hosts...)
	b.Open(e, b.Hosts...)
	b.await("[...document.querySelectorAll('.claims a')].some(a => a.title === %q)", markup+": no verdict yet")
	inert()

	b.do(chromedp.SendKeys("[type=search]", markup+kb.Enter))
	b.shows("h1", markup)
	b.await("document.title === %q", markup+" · Assay")
	inert()
	b.save("history")

	b.do(chromedp.Focus("tbody a"), chromedp.KeyEvent(kb.Enter))
	b.shows(".story", "claimed a score of 256 in epoch 2")
	b.counts(".slots .waiting", 128)
	b.do(chromedp.Focus("summary"), chromedp.KeyEvent(kb.Enter))
	b.Vote(e, b.Hosts...)
	b.counts(".slots .passed", 128)
	b.shows("#outcome", "passed")
	b.shows("details[open]", markup)
	inert()
	b.save("markup")
}

func TestBrowserFitsEveryPageOnAPhoneInLightAndDark(t *testing.T) {
	t.Parallel()
	b := openTab(t, newSite(t, keepertest.Options{Hosts: 12}))
	key := b.addHost(markup).Public()
	b.playTroubled(12)
	const width = 360
	b.do(chromedp.EmulateViewport(width, 740))
	for scheme, background := range map[string]string{"light": "rgb(244, 245, 242)", "dark": "rgb(16, 20, 24)"} {
		b.must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}},
		}))
		for name, path := range map[string]string{
			"live": "/", "epochs": "/epochs", "hosts": "/hosts", "escalated": "/epochs/1/hosts/host-1", "history": fmt.Sprintf("/hosts/%x", key),
			"keepers": "/keepers", "odds": "/odds", "not-found": "/epochs/9",
		} {
			b.visit(path)
			b.await("getComputedStyle(document.body).backgroundColor === %q", background)
			b.await("document.documentElement.scrollWidth <= %d", width)
			b.save("phone-" + scheme + "-" + name)
		}
	}
}

func TestBrowserWorksOutOddsByKeyboardWithScriptsOff(t *testing.T) {
	t.Parallel()
	b := openTab(t, newSite(t, keepertest.Options{}))
	b.must(chromedp.Call(b.ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: true}))
	b.visit("/odds")
	b.shows("#capture", "2.5e-05")
	// The first stop skips the header, and a field that is tabbed to is selected.
	b.do(chromedp.KeyEvent(kb.Tab + kb.Enter))
	b.await("document.activeElement.id === 'main'")
	b.do(chromedp.KeyEvent(kb.Tab + "40" + kb.Enter))
	b.shows("#capture", "4.8e-10")
	b.save("odds")
}

func TestTheScriptPassesTheTypeChecker(t *testing.T) {
	check := exec.Command("tsc", "--noEmit", "--allowJs", "--checkJs", "--strict", "--target", "es2022", "--module", "es2022", "assets/live.js")
	if out, err := check.CombinedOutput(); err != nil {
		t.Fatalf("tsc: %v\n%s", err, out)
	}
}
