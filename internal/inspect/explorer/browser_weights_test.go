//go:build external

package explorer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/protocol"
)

// customer is another site's script, given an explorer's address and the text of a network file. It fetches proofs of a row and
// of no row, and tries each with every field altered in turn. It runs in a browser and in Node, and resolves to a customersReport.
const customer = `async (verifyWeight, explorer, network) => {
	const report = { weights: [], altered: 0, accepted: [], firstMs: 0 };
	const other = (value) => typeof value === "boolean" ? !value : typeof value === "number" ? value + 1
		: /^\d+$/.test(value) ? String(BigInt(value) + 1n) : (value[0] === "A" ? "B" : "A") + value.slice(1);
	for (const host of ["host-1", "ab".repeat(32)]) {
		const proof = await (await fetch(explorer + "/proof/latest/" + host)).json();
		const start = performance.now();
		report.weights.push(Number(verifyWeight(network, JSON.stringify(proof)).weight));
		report.firstMs ||= performance.now() - start;
		const alter = (message) => {
			for (const [field, value] of Object.entries(message)) {
				if (typeof value === "object") { alter(value); continue; }
				// Another key may have no row either, so an absent one becomes that of the row which follows.
				message[field] = field === "key" && message.row?.key ? message.next_key : other(value);
				report.altered++;
				try { verifyWeight(network, JSON.stringify(proof)); report.accepted.push(field); } catch {}
				message[field] = value;
			}
		};
		alter(proof);
	}
	return JSON.stringify(report);
}`

type customersReport struct {
	Weights  []uint64
	Altered  int
	Accepted []string
	FirstMs  float64
}

func checkCustomersReport(t *testing.T, where, text string) {
	t.Helper()
	const leastFields = 30
	var r customersReport
	err := json.Unmarshal([]byte(text), &r)
	if err != nil || !slices.Equal(r.Weights, []uint64{keepertest.Score, 0}) || r.Altered < leastFields || len(r.Accepted) > 0 {
		t.Errorf("%s reports %s", where, text)
	}
	t.Logf("%s verified its first proof in %.0f ms, and refused %d altered ones", where, r.FirstMs, r.Altered)
}

func (b *tab) saved(name string, content []byte) string {
	path := filepath.Join(b.t.TempDir(), name)
	b.must(nil, os.WriteFile(path, content, 0o600))
	return path
}

// replaceKeepers leaves a majority that has only one of the first three keepers.
func (b *tab) replaceKeepers() {
	b.Change(1, 4)
	b.Start(4)
	b.Until("keeper 4 has replaced keeper 1", func() bool { return slices.Equal(b.Status(3).GetMembers(), []uint64{2, 3, 4}) })
	b.Stop(1)
	b.Leader()
	b.Stop(2)
	b.Leader()
}

func TestBrowserAndNodeVerifyAWeightAfterTheKeepersHaveChanged(t *testing.T) {
	t.Parallel()
	b := openTab(t, newSite(t, keepertest.Options{Keepers: 3, Measured: true}))
	firstFile, err := protocol.FormatNetwork(b.Network)
	b.must(firstFile, err)
	b.addHost(markup)
	b.Play()
	early := b.fetch("/proof/1/host-1").Body.String()
	b.replaceKeepers()
	b.Play()

	b.visit("/weights?host=" + url.QueryEscape(markup))
	b.shows("#checked", "Verified in this browser")
	b.shows("#checked", markup)
	b.shows("#checked", "in epoch 3")
	b.save("weights")
	b.visit("/weights?epoch=1&host=" + strings.Repeat("ab", 32))
	b.shows("#checked .headline", "no weight")
	b.visit("/weights?host=nobody")
	b.shows("#checked", "No proof: ")

	b.do(chromedp.SetUploadFiles("#proof-file", []string{b.saved("early.json", []byte(early))}))
	b.shows("#checked", "in epoch 2")
	b.do(chromedp.SetUploadFiles("#network-file", []string{b.saved("network.json", firstFile)}))
	b.shows("#checked", "your own network file")
	b.do(chromedp.SetUploadFiles("#proof-file", []string{b.saved("forged.json", []byte(strings.Replace(early, "host-1", "host-2", 1)))}))
	b.shows("#checked", "The proof is not valid")

	elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<title>A customer</title>") }))
	defer elsewhere.Close()
	script := func(bundle string) string {
		return fmt.Sprintf("import(%q).then((bundle) => (%s)(bundle.verifyWeight, %q, %q))", bundle, customer, b.server.URL, firstFile)
	}
	b.do(chromedp.Navigate(elsewhere.URL))
	b.await("%s.catch(String).then((report) => { window.report = report }), true", script(b.server.URL+"/assets/assay-proof.js"))
	b.await("window.report !== undefined")
	report, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("window.report"))
	b.must(report, err)
	checkCustomersReport(t, "the browser", report)

	bundle := b.saved("assay-proof.mjs", b.fetch("/assets/assay-proof.js").Body.Bytes())
	printed, err := exec.CommandContext(t.Context(), "node", "--eval", script(bundle)+".then(console.log)").CombinedOutput()
	if err != nil {
		t.Fatalf("Node fails with %v: %s", err, printed)
	}
	checkCustomersReport(t, "Node", string(printed))
}

func TestBrowserChecksAProofAgainWhenTheSameFileIsChosenAgain(t *testing.T) {
	t.Parallel()
	b := openTab(t, newSite(t, keepertest.Options{}))
	b.Play()
	sound := b.fetch("/proof/1/host-1").Body.String()
	b.visit("/weights?host=nobody")
	b.shows("#checked", "No proof: ")
	b.await(`document.getElementById("proof").offsetParent === null`)
	path := b.saved("proof.json", []byte(sound))
	b.do(chromedp.SetUploadFiles("#proof-file", []string{path}))
	b.shows("#checked", "Verified in this browser")
	b.must(nil, os.WriteFile(path, []byte(strings.Replace(sound, "host-1", "host-2", 1)), 0o600))
	b.do(chromedp.SetUploadFiles("#proof-file", []string{path}))
	b.shows("#checked", "The proof is not valid")
}
