//go:build external

package explorer

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/encoding/protojson"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/buildtest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// read opens a page, and returns its words at once, so that no live update can mend them.
func (b *tab) read(path string) string {
	err := chromedp.Do(b.ctx, chromedp.Navigate(b.server.URL+path))
	text, unread := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
	if err != nil || unread != nil {
		b.t.Errorf("%s: %v, %v", path, err, unread)
	}
	return strings.Join(strings.Fields(text), " ")
}

func (b *tab) says(path string, phrases ...string) {
	b.t.Helper()
	text := b.read(path)
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			b.t.Errorf("%s does not say %q: %s", path, phrase, text)
		}
	}
}

func TestBrowsersLoseNoVerdictWithThreeKeepersKilledOrFrozen(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"killed", "frozen"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s, f := newSite(t, keepertest.Options{Keepers: 5}), new(freezer)
			c, err := client.New(s.Network, client.Options{Dial: f.dial})
			s.must(c, err)
			t.Cleanup(c.Close)
			s.x = New(t.Context(), c)
			viewers := []*tab{openTab(t, s), openTab(t, s), openTab(t, s)}
			for range keptEpochs + 1 {
				s.Play()
			}
			e := s.Seal(s.Hosts...)
			s.Open(e, s.Hosts...)
			s.voteAllBut(e, s.Hosts[1], s.Hosts...)
			open := fmt.Sprintf("/epochs/%d/hosts", e.GetNumber())
			for _, k := range c.Keepers() {
				s.Until("each keeper has the verdicts", func() bool { return s.Status(k.GetId()).GetEpoch().GetCounts().GetPassed() == 3 })
			}
			verdicts := []string{"host-0 ✓ passed", "host-2 ✓ passed", "host-3 ✓ passed"}
			for _, verdict := range verdicts {
				s.Until("the verdict is shown", func() bool { return strings.Contains(viewers[0].read(open), verdict) })
			}

			// The keeper that the explorer reads from is among the three.
			home := s.x.record.head().status.GetKeeper()
			for _, k := range c.Keepers() {
				if (k.GetId()+5-home)%5 < 3 {
					if fault == "frozen" {
						f.frozen.Store(k.GetAddress(), true)
					}
					s.Stop(k.GetId())
				}
			}
			var viewing sync.WaitGroup
			for i, b := range viewers {
				viewing.Go(func() {
					for n := range keptEpochs + 1 {
						b.says(fmt.Sprint("/epochs/", (n+2*i)%(keptEpochs+1)+1), "4 passed")
						b.says(open, verdicts...)
					}
					b.says(open+"/host-0", "No quorum", "✓ passed")
					b.says("/", "No quorum", "3 passed")
					b.says("/hosts/host-0", fmt.Sprintf("Epoch %d ✓ passed", e.GetNumber()), "Epoch 1 ✓ passed")
				})
			}
			viewing.Wait()
		})
	}
}

func TestBrowserAgreesWithTheCommandsUnderClassesPoolsAndLeases(t *testing.T) {
	t.Parallel()
	b := openTab(t, newSite(t, keepertest.Options{Hosts: 8}))
	program, err := buildtest.Program(t.TempDir())
	b.must(program, err)
	assay := func(line string) string {
		out, err := exec.Command(program, append(strings.Fields(line), "--network", b.Layout.Network())...).Output()
		if failed, is := errors.AsType[*exec.ExitError](err); is {
			t.Fatalf("%s: %s", line, failed.Stderr)
		}
		b.must(out, err)
		return string(out)
	}
	fast := b.NewHost("fast")
	assay(fmt.Sprintf("credit --id a --name fast %x 1000000", fast.Public()))
	assay("class add gpu --cost 2 --min-score 200 --reward-per-unit 70 --reward-pool 9000 --force")
	assay("params --reward-pool 15000 --force")
	assay("lease --id b host-0 --epochs 5")
	b.Play()
	working := b.Hosts[1:]
	claimants := []keepertest.Claimant{func(e *pb.Epoch) *pb.PostClaimRequest {
		claim := fast.Claim(protocol.InClass(e, "gpu"))
		claim.Claim.Class = "gpu"
		fast.Signer.Claim(claim.GetClaim())
		return claim
	}}
	for _, h := range working {
		claimants = append(claimants, h.Claim)
	}
	for range 2 {
		e := b.SealClaims(claimants...)
		b.Open(e, fast)
		b.Open(e, working...)
		b.Vote(e, working...)
		b.RunTo(e.GetNumber()+1, pb.Phase_PHASE_WORK)
	}

	b.expect("/epochs/3/hosts", http.StatusOK)
	for line := range strings.Lines(assay("results --epoch 3 --json")) {
		var row struct {
			Name, Class   string
			Score, Weight uint64
		}
		var told struct{ Claim, Settlement []string }
		funds := new(pb.Account)
		b.must(nil, json.Unmarshal([]byte(line), &row))
		b.must(nil, json.Unmarshal([]byte(assay("explain --json --epoch 3 --host "+row.Name)), &told))
		b.must(nil, protojson.Unmarshal([]byte(assay("account --json "+row.Name)), funds))
		// The page draws the validators that the command lists.
		reasons := slices.DeleteFunc(told.Claim, regexp.MustCompile(`^\d+ validators? `).MatchString)
		b.says("/epochs/3/hosts/"+row.Name, append(reasons, told.Settlement...)...)
		b.says("/hosts/"+row.Name, number(funds.GetBalance())+" free", number(funds.GetBond())+" in bond", number(funds.GetWeight())+" weight")
		if row.Score > 0 {
			b.says("/epochs/3/hosts?q="+row.Name, fmt.Sprintf(" %d %d %s", row.Score, row.Weight, row.Class))
		}
	}
	found := func(pattern, line string) []string {
		groups := regexp.MustCompile(pattern).FindStringSubmatch(assay(line))
		if groups == nil {
			t.Fatalf("%s prints no %s", line, pattern)
		}
		return groups[1:]
	}
	b.says("/epochs/3", found(`(Class main: The reward pool.*)\n(Class gpu: The reward pool.*)`, "status")...)
	b.says("/epochs/3", "200 "+found(`Class gpu: .*(about \S+)`, "status")[0])
	b.says("/hosts/host-0", found(`absence +(leased.*)`, "account host-0")...)
	b.says("/epochs/3/hosts/host-0", "would have earned "+found(`a pause, or since going live, and lost (\d+)`, "explain --epoch 3")[0]+" more")
	books := strings.Join(found(`(?s)credited +(\d+).*rewarded +(\d+).*debited +(\d+).*fees +(\d+).*burnt +(\d+).*held +(\d+)`, "books"), " ")
	if text := b.read("/books"); !strings.Contains(strings.ReplaceAll(text, ",", ""), books) {
		t.Errorf("the books are %s, and the page says %s", books, text)
	}
}
