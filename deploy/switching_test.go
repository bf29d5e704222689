//go:build external && linux

package deploy

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	importedHosts = 4000
	earlyHosts    = importedHosts * 2 / 3
	oldBalance    = 100_000
	// hostsAClient share their connections.
	hostsAClient = 100
)

// listHosts stands between the page and the program. No machine has room for 4,000 processes, so the
// page's first and last hosts and its newcomer are processes, and the others are listed for runListedHosts.
// After the page, it waits until the backup has every settled epoch.
var listHosts = fmt.Sprintf(`assay() {
  case "$1 ${3-}" in
    "host market/hosts/rig-1" | "host market/hosts/rig-%d") command assay "$@" ;;
    "host market/hosts/"*) echo "$3 $5" >>listed ;;
    *) command assay "$@" ;;
  esac
}
await_backup() {
  local open=$(assay status --json | jq -r .epoch.number)
  until assay status --json | jq -e "any(.keepers[].status.backups[]?; (.epoch | tonumber) >= $open - 1)" >/dev/null; do sleep 0.5; done
}
trap '[ $? -ne 0 ] || await_backup' EXIT
`, importedHosts)

// runListedHosts runs the real host for each folder and highest score in the list, until ctx ends.
func runListedHosts(ctx context.Context, t *testing.T, dir string) {
	var running sync.WaitGroup
	var shared *client.Client
	var seals *host.Seals
	pool := host.NewPool(0)
	for started := 0; client.Pause(ctx, 100*time.Millisecond, nil) == nil; {
		list, _ := os.ReadFile(filepath.Join(dir, "listed")) // there is none at first
		lines := strings.Split(string(list), "\n")
		for ; started < len(lines)-1; started++ {
			folder, score, _ := strings.Cut(lines[started], " ")
			key, plan := get(keys.Load(filepath.Join(dir, folder, keys.HostFile))), host.Plan{Target: get(strconv.ParseUint(score, 10, 64))}
			if started%hostsAClient == 0 {
				shared = get(client.Open(filepath.Join(dir, "market", "network.json"), client.Options{Spread: keys.Public(key)}))
				t.Cleanup(shared.Close)
			}
			if seals == nil {
				seals = host.NewSeals(shared.Network())
			}
			signer := protocol.Signer{Network: protocol.NetworkID(shared.Network()), Key: key}
			h := host.New(host.Config{
				Network: signer.Network, Seals: seals, Key: key, API: shared.ForHost(ctx, signer), Pool: pool,
				Plan: func(uint64) host.Plan { return plan },
			})
			running.Go(func() {
				if err := h.Run(ctx); err != nil && ctx.Err() == nil {
					t.Errorf("%s: %v", folder, err)
				}
			})
		}
	}
	running.Wait()
}

func TestSwitchingPageTakesFourThousandHostsLive(t *testing.T) {
	dir := t.TempDir()
	read := func(name string) string { return string(get(os.ReadFile(filepath.Join(dir, name)))) }
	get(0, os.WriteFile(filepath.Join(dir, "list-hosts"), []byte(listHosts), 0o600))
	ctx, stop := context.WithCancel(t.Context())
	var crowd sync.WaitGroup
	crowd.Go(func() { runListedHosts(ctx, t, dir) })
	defer crowd.Wait()
	defer stop()
	followPage(t, "switching.md", dir, "BASH_ENV=list-hosts", fmt.Sprint("HOSTS=", importedHosts), "PHASE=6s")

	epochs := readBackup(t, filepath.Join(dir, "backup"))
	last := epochs[len(epochs)-1].after
	live := last.GetShadow().GetLiveEpoch()
	for file, want := range map[string]string{
		"compared.txt": fmt.Sprintf("Joined: %d hosts, with 66.", earlyHosts),
		"live.txt":     fmt.Sprintf("The first paid epoch is %d.", live),
		"hosts.log":    "the network has gone live",
	} {
		if !strings.Contains(read(file), want) {
			t.Errorf("%s lacks %q", file, want)
		}
	}
	if want := fmt.Sprintf("%d would lose", earlyHosts/10); !strings.Contains(read("compared.txt"), want) || !strings.Contains(read("hosts.log"), "in shadow") {
		t.Errorf("no host's log names the shadow, or the comparison lacks %q:\n%s", want, read("compared.txt"))
	}
	if totals := last.GetTotals(); totals.GetCredited() != (importedHosts+1)*oldBalance || totals.GetBurnt() > 0 {
		t.Errorf("the books are %v", totals)
	}
	paid := map[string]bool{}
	for _, e := range epochs {
		t.Logf("epoch %d took %d ms from its seal: %v", e.summary.GetNumber(), e.summary.GetSettledAt()-e.summary.GetSealedAt(), e.summary.GetCounts())
		checkSwitchedEpoch(t, e, live, paid)
	}
	if len(paid) != importedHosts+1 {
		t.Errorf("%d hosts were paid", len(paid))
	}
}

// checkSwitchedEpoch notes who is paid. A host that has come lately must lose no more than the slots that it left undone.
func checkSwitchedEpoch(t *testing.T, e settled, live uint64, paid map[string]bool) {
	number := e.summary.GetNumber()
	if number == live && (e.summary.GetSeal().GetSmall() || e.summary.GetCounts().GetValidators() > earlyHosts+1) {
		t.Errorf("the first paid epoch has no committees, or absent hosts sit on them: %v", e.summary)
	}
	for name, p := range e.payouts {
		if number < live && p.GetReward()+p.GetFee()+p.GetBalance()+p.GetBond() > 0 {
			t.Fatalf("%s has money in epoch %d of the shadow: %v", name, number, p)
		}
		if p.GetReward() > 0 && !paid[name] && name != "new" && !isPaidByItsPace(p) {
			t.Fatalf("the first pay of %s, in epoch %d, is %v", name, number, p)
		}
		if p.GetReward() > 0 {
			paid[name] = true
		}
	}
}

// isPaidByItsPace allows for the hosts that overstated their old scores, which lower all others' weights by a thirtieth.
func isPaidByItsPace(p *pb.Payout) bool { return protocol.PaidWeight(p) >= p.GetPace()*9/10 }
