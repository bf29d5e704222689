//go:build external

package explorer

import (
	"context"
	"flag"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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
	process, closeBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(process)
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

const phoneWidth = 390

func openPhone(t *testing.T, options keepertest.Options) *tab {
	b := openTab(t, newSite(t, options))
	b.do(chromedp.EmulateViewport(phoneWidth, 740))
	return b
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
	b.shows("#health", "All is well")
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
	b.shows("#quorum", "No quorum")
	b.counts(".claims .passed", 5)
	b.shows(".legend", "not known")
	b.await("!document.body.innerHTML.includes('no verdict')")
	b.save("no-quorum")
	b.Start(1)
	b.Start(2)
	b.counts("#quorum:empty", 1)
	b.counts(".claims .passed", 5)
	b.Stop(b.Leader().GetKeeper())
	b.shows(".hero", "2 of 3 keepers up")
	b.shows("#health", "is down or cut off")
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
	b.Play()
	b.addHost(markup)
	b.Play()
	inert := func() { b.t.Helper(); b.counts("main img, main script, [onerror]", 0) }

	// The name arrives by a live update here, and with the page further on.
	b.visit("/")
	e := b.Seal(b.Hosts...)
	b.Open(e, b.Hosts...)
	b.await("[...document.querySelectorAll('.claims a')].some(a => a.title === %q)", markup+": no verdict yet")
	inert()

	b.do(chromedp.SendKeys("header input", markup+kb.Enter))
	b.shows("h1", markup)
	b.await("document.title === %q", markup+" · Assay")
	inert()
	b.save("history")

	b.do(chromedp.Focus("#epochs a"), chromedp.KeyEvent(kb.Enter))
	b.shows(".story", "claimed a score of 256 in epoch 3")
	b.counts(".slots .waiting", 128)
	b.do(chromedp.Focus("summary"), chromedp.KeyEvent(kb.Enter))
	b.Vote(e, b.Hosts...)
	b.counts(".slots .passed", 128)
	b.shows("#outcome", "passed")
	b.shows("details[open]", markup)
	inert()
	b.save("markup")
}

// cutOff lists what is wider than its box, or reaches past the window.
const cutOff = `[...document.querySelectorAll("header *, main *")].filter(e => e instanceof HTMLElement && !e.closest(".axis, .square") &&
	(e.getBoundingClientRect().right > innerWidth || e.clientWidth > 0 && e.scrollWidth > e.clientWidth + 1)).map(e => e.outerHTML.slice(0, 80))`

// crowded lists the labels of an axis that run into the one before.
const crowded = `[...document.querySelectorAll(".axis span + span")].filter(e => {
	const box = label => { const text = new Range(); text.selectNodeContents(label); return text.getBoundingClientRect() }
	return box(e).left < box(e.previousElementSibling).right }).map(e => e.outerHTML)`

// unlabelled lists the values of lists whose column's title cannot be seen.
const unlabelled = `[...document.querySelectorAll(".list td:not([colspan], .quiet)")].filter(e => e.innerText &&
	e.closest("table").tHead.offsetHeight === 0 && getComputedStyle(e, "::before").content === "none").map(e => e.outerHTML)`

func TestBrowserCutsNothingOffAtAnyWidthInLightAndDark(t *testing.T) {
	t.Parallel()
	b := openTab(t, newSite(t, keepertest.Options{Hosts: 12}))
	key := b.addHost(markup).Public()
	b.playTroubled(12)
	b.ban(markup, "host-3")
	for _, screen := range []struct {
		width              int64
		scheme, background string
	}{{320, "dark", "rgb(16, 20, 24)"}, {phoneWidth, "light", "rgb(244, 245, 242)"}, {1000, "light", "rgb(244, 245, 242)"}} {
		b.do(chromedp.EmulateViewport(screen.width, 740))
		b.must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
			Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: screen.scheme}},
		}))
		for name, path := range map[string]string{
			"live": "/", "epochs": "/epochs", "hosts": "/hosts", "escalated": "/epochs/1/hosts/host-1", "history": fmt.Sprintf("/hosts/%x", key),
			"books": "/books", "ranking": "/ranking", "bans": "/bans", "settled": "/epochs/1",
			"keepers": "/keepers", "odds": "/odds?attacker=1", "not-found": "/epochs/9", "search": "/search?q=o",
		} {
			b.expect(path, map[bool]int{true: http.StatusNotFound, false: http.StatusOK}[name == "not-found"])
			b.visit(path)
			b.await("getComputedStyle(document.body).backgroundColor === %q", screen.background)
			faults, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](cutOff+".concat("+unlabelled+", "+crowded+")"))
			if err != nil || len(faults) > 0 {
				t.Errorf("%s at %d px: %q, %v", path, screen.width, faults, err)
			}
			b.save(fmt.Sprint(screen.width, "-", name))
		}
	}
}

func TestBrowserKeepsTheFocusThroughUpdates(t *testing.T) {
	t.Parallel()
	b := openPhone(t, keepertest.Options{})
	b.Play()
	b.visit("/epochs")
	b.do(chromedp.Focus(`main [href="/epochs/1"]`))
	b.Play()
	b.counts("tbody tr", 3)
	b.await("document.activeElement.getAttribute('href') === '/epochs/1'")

	// The live page's links are to another epoch after a seal.
	b.visit("/")
	b.do(chromedp.Focus(".figures a"))
	b.Seal(b.Hosts...)
	b.shows("#phase", "validation")
	b.await("document.activeElement.tagName !== 'A' && document.getElementById('main').contains(document.activeElement)")
	b.do(chromedp.KeyEvent(kb.Tab))
	b.await("document.getElementById('main').contains(document.activeElement)")

	b.visit("/hosts")
	b.do(chromedp.SendKeys("#narrow", "st-"))
	b.Open(b.Epoch(), b.Hosts...)
	b.Vote(b.Epoch(), b.Hosts...)
	b.counts("tbody .passed", 4)
	b.do(chromedp.KeyEvent("2" + kb.Enter))
	b.shows("h1", "epoch 3 that match “st-2”")
	b.counts("tbody tr", 1)
}

func TestBrowserFindsAHostThatIsLongGone(t *testing.T) {
	t.Parallel()
	b := openPhone(t, keepertest.Options{})
	stay := b.Hosts
	b.addHost("passer-by")
	b.Play()
	b.must(b.Client.PostGoodbye(t.Context(), &pb.PostGoodbyeRequest{Goodbye: b.Hosts[len(stay)].Goodbye(&pb.Goodbye{Epoch: 2})}))
	b.Hosts = stay
	b.Play()
	b.Seal(b.Hosts...)
	b.visit("/hosts")
	b.counts("tbody tr", len(stay))
	b.RunTo(epochsAPage+2, pb.Phase_PHASE_WORK)
	b.Seal(b.Hosts...)
	b.visit("/")
	b.do(chromedp.SendKeys("header input", "SSER"+kb.Enter))
	b.shows("tbody", "passer-by")
	b.do(chromedp.Click("tbody a"))
	b.shows("h1", "passer-by")
	b.do(chromedp.Click(`tbody a[href^="/epochs/1/"]`))
	b.shows(".story", "claimed a score")
	b.do(chromedp.Click(`.story a[href^="/epochs/1/claims/"]`))
	b.await("location.pathname.startsWith('/epochs/1/hosts/') && history.length > 4")
	b.shows("h1", "passer-by")

	for list, newest := range map[string]string{"/epochs": "tbody tr", "/hosts/host-0": "#epochs tbody tr"} {
		b.visit(list)
		b.counts("[rel=prev]", 0)
		b.do(chromedp.Click("[rel=next]"))
		b.shows(newest+":last-child", "Epoch 1")
		b.do(chromedp.Click("[rel=prev]"))
		b.shows(newest, "Epoch 27")
		b.counts("[rel=prev]", 0)
	}
}

func TestBrowserKeepsAHostsPageThroughAnOutage(t *testing.T) {
	t.Parallel()
	b := openTab(t, newSite(t, keepertest.Options{Keepers: 3}))
	e := b.Seal(b.Hosts...)
	b.Open(e, b.Hosts...)
	b.voteAllBut(e, b.Hosts[1], b.Hosts...)
	b.visit("/hosts/host-0")
	b.shows("#epochs", "passed")
	b.await("window.neverReloaded = true")
	stopped, _ := b.loseQuorum()
	b.shows("#quorum", "No quorum")
	b.shows("h1", "host-0")
	b.shows("#epochs", "passed")
	b.save("no-quorum-host")
	for _, id := range stopped {
		b.Start(id)
	}
	b.counts("#quorum:empty", 1)
	b.counts("#total", 1)
	b.await("window.neverReloaded")
}

func TestBrowserSaysWhatIsWrongAndOpensSettledEpochsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	b := openPhone(t, keepertest.Options{Keepers: 3, Hosts: 12})
	b.playTroubled(12)
	b.visit("/")
	b.shows("#health", "Not all was well in epoch 1")
	b.shows("#health", "In epoch 1, 2 of 12 claims had to be escalated")

	// Shortening the window excuses the duties of epoch 2.
	b.Open(b.Seal(b.Hosts...), b.Hosts...)
	b.must(b.AsOperator().ChangeParamsAtOnce(t.Context(), func(p *pb.Params) ([]byte, error) { p.ValidationMs /= 2; return nil, nil }))
	b.RunTo(3, pb.Phase_PHASE_WORK)
	b.shows("#health", "duties are excused")

	survivor := b.Leader().GetKeeper()
	b.Stop(survivor%3 + 1)
	b.Stop((survivor+1)%3 + 1)
	b.visit("/hosts")
	b.shows("tbody", "0, the rest excused")
	b.do(chromedp.SendKeys("header input", "host-11"+kb.Enter))
	b.shows(".warning", "No quorum")
	b.do(chromedp.Click("tbody a"))
	b.shows("h1", "host-11")
	b.shows("#epochs tbody tr", "0, the rest excused")
	b.visit("/hosts/%FF")
	b.shows("h1", "That address cannot be read")
}

func TestBrowserWorksOutOddsByKeyboardWithScriptsOff(t *testing.T) {
	t.Parallel()
	b := openTab(t, newSite(t, keepertest.Options{}))
	b.must(chromedp.Call(b.ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: true}))
	b.visit("/odds")
	b.shows("#capture", "0.0025%")
	// The first stop skips the header, and a field that is tabbed to is selected.
	b.do(chromedp.KeyEvent(kb.Tab + kb.Enter))
	b.await("document.activeElement.id === 'main'")
	b.do(chromedp.KeyEvent(kb.Tab + "40" + kb.Enter))
	b.shows("#capture", "0.000000048%")
	b.save("odds")
	b.visit("/odds?attacker=90&silent=90")
	b.shows("[role=alert]", "more than the whole weight")
}

func TestTheScriptPassesTheTypeChecker(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("assets")); err != nil {
		t.Fatal(err)
	}
	// The declarations of the bundle's source stand in for it.
	declare := exec.Command("tsc", "--declaration", "--emitDeclarationOnly", "--noCheck", "--noResolve", "--outDir", dir, "../../../verifier/src/browser/index.ts")
	if out, err := declare.CombinedOutput(); err != nil || os.Rename(filepath.Join(dir, "index.d.ts"), filepath.Join(dir, "assay-proof.d.ts")) != nil {
		t.Fatalf("tsc: %v\n%s", err, out)
	}
	check := exec.Command("tsc", "--noEmit", "--allowJs", "--checkJs", "--strict", "--target", "es2022", "--module", "es2022", "live.js", "weights.js")
	check.Dir = dir
	if out, err := check.CombinedOutput(); err != nil {
		t.Fatalf("tsc: %v\n%s", err, out)
	}
}

func TestBrowserShowsAStatementOnAPhoneAndDownloadsIt(t *testing.T) {
	t.Parallel()
	b := openPhone(t, keepertest.Options{})
	key := b.addHost(markup).Public()
	b.Play()
	b.visit(fmt.Sprintf("/hosts/%x", key))
	b.shows("#statement tbody tr", "reward")
	b.do(chromedp.Focus("#line-1-1"))

	// A line of the open epoch arrives by a live update, with the largest amount that can be shown.
	const largest = math.MaxInt64 / 2
	b.transfer(markup, &pb.Transfer{Host: key, Credit: largest})
	b.transfer(formula, &pb.Transfer{Host: key, Debit: 400})
	b.shows("#statement tbody tr", "−400")
	b.shows("#statement tbody", markup)
	b.counts("main img, main script, [onerror]", 0)
	b.await("document.activeElement.id === 'line-1-1'")
	b.await("document.querySelector('#statement [data-label=Total]').innerText === document.getElementById('total').innerText")
	for _, width := range []int64{1000, 360, phoneWidth} {
		b.do(chromedp.EmulateViewport(width, 740))
		b.await("%s.concat(%s).length === 0", cutOff, unlabelled)
		b.save(fmt.Sprint(width, "-statement"))
	}

	folder := t.TempDir()
	b.must(chromedp.Call(b.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: folder}))
	b.do(chromedp.Click("#download"))
	var text []byte
	b.Until("the file is saved", func() bool {
		var err error
		text, err = os.ReadFile(filepath.Join(folder, fmt.Sprintf("statement-%.6x-to-epoch-2.csv", key)))
		return err == nil
	})
	rows, total := totalOf(t, string(text))
	b.shows("#total", number(total))
	if len(rows) != 5 || rows[3][6] != markup || rows[4][6] != "'"+formula || rows[4][9] != markup {
		t.Errorf("the file has %q", rows)
	}
}

func TestBrowserShowsAnOwnersMachinesOnAPhone(t *testing.T) {
	t.Parallel()
	b := openPhone(t, keepertest.Options{})
	b.addOwner()
	b.visit("/hosts/acme")
	b.do(chromedp.Click(`main a[href^="/owners/"]`))
	b.shows("h1", "Machines of acme")
	b.shows("tbody", markup)
	b.counts("main img, main script, [onerror]", 0)
	for _, width := range []int64{1000, 360, phoneWidth} {
		b.do(chromedp.EmulateViewport(width, 740))
		b.await("%s.concat(%s).length === 0", cutOff, unlabelled)
		b.save(fmt.Sprint(width, "-owner"))
	}
	b.do(chromedp.Click("[rel=next]"))
	b.shows("tbody", "70,000")
	b.await("%s.concat(%s).length === 0", cutOff, unlabelled)
	b.save("owner-page-2")
}
