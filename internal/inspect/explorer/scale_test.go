package explorer

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/lab/buildtest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var scaleHosts = flag.Int("hosts", 100, "hosts in BenchmarkScale")

var timeBallots = flag.Bool("ballots", true, "have BenchmarkScale time ballots beside viewers")

const (
	// In each spell, ballots arrive at a steady rate for spellLength.
	spellLength    = 4 * time.Second
	ballotsASecond = 1000
	spellRepeats   = 6
)

var audiences = []int{0, 1, 2000}

// BenchmarkScale plays one epoch on a real keeper. It times ballots with and
// without viewers if there are hosts enough, and then every page, before and
// after the settlement, and the commands that read it. Run it once: -benchtime 1x.
func BenchmarkScale(b *testing.B) {
	program, err := buildtest.Program(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	quiet := func(_ uint64, c *keeper.Config) { c.Logger = slog.New(slog.DiscardHandler) }
	s := newSite(b, keepertest.Options{Hosts: *scaleHosts, Configure: quiet})
	ctx, e := b.Context(), s.Epoch()
	s.each(len(s.Hosts), func(i int) error { _, err := s.Client.PostClaim(ctx, s.Hosts[i].Claim(e)); return err })
	e = s.RunTo(1, pb.Phase_PHASE_VALIDATION)
	s.each(len(s.Hosts), func(i int) error { _, err := s.Client.PostOpening(ctx, s.Hosts[i].Opening(e)); return err })
	ballots := make([]*pb.PostBallotRequest, len(s.Hosts))
	s.each(len(ballots), func(i int) error { ballots[i] = s.Hosts[i].Ballot(e); return nil })

	// Spells come last, when ballots make verdicts and viewers have most to see.
	const aSpell = ballotsASecond * int(spellLength/time.Second)
	timed := aSpell * spellRepeats * len(audiences)
	if timed > len(ballots) || !*timeBallots {
		timed = 0
	}
	s.each(len(ballots)-timed, func(i int) error { _, err := s.Client.PostBallot(ctx, ballots[timed+i]); return err })
	for i, some := range slices.Collect(slices.Chunk(ballots[:timed], aSpell)) {
		s.spell(program, audiences[i%len(audiences)], some)
	}
	s.timePages("open")
	s.RunTo(2, pb.Phase_PHASE_WORK)
	// An export begins once its epoch is in the archive.
	for item, err := range s.Client.Export(ctx, 1) {
		s.must(item, err)
		break
	}
	s.timePages("archived")
	s.timeCommands(program)
}

// timeCommands times the commands that read a whole settled epoch.
func (s *site) timeCommands(program string) {
	export := filepath.Join(s.t.TempDir(), "epoch-1")
	for _, args := range [][]string{
		{"export", "--epoch", "1", "--out", export}, {"audit", export}, {"results", "--epoch", "1", "--csv"}, {"results", "--epoch", "1"},
		{"explain", "--epoch", "1", "--host", "host-7"}, {"params", "--dry-run", "--min-score", "2"},
	} {
		command := exec.Command(program, append(args, "--network", s.Layout.Network())...)
		start := time.Now()
		s.must(command.Output())
		used := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
		fmt.Printf("%-32.32s %6.2f s, and %6.2f s of its own CPU\n", strings.Join(args, " "), time.Since(start).Seconds(), used.Seconds())
	}
}

func (s *site) each(n int, do func(i int) error) {
	var group errgroup.Group
	group.SetLimit(128)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	s.must(nil, group.Wait())
}

// watch starts `assay explore` in a process of its own, as it is deployed, and has
// viewers ask it for a page a second. Most watch the live page; one in fifty
// follows a claim of its own. They leave when stop is called.
func (s *site) watch(program string, viewers int) (stop func() (shown, unshown int64)) {
	ctx, cancel := context.WithCancel(s.t.Context())
	explore := exec.CommandContext(ctx, program, "explore", "--network", s.Layout.Network(), "--listen", "127.0.0.1:0")
	out, err := explore.StdoutPipe()
	s.must(out, err)
	s.must(nil, explore.Start())
	var address string
	s.must(fmt.Fscanf(out, "The explorer is at %s", &address))
	browser := http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: viewers}}
	var shown, unshown atomic.Int64
	var watching sync.WaitGroup
	for i := range viewers {
		url := address
		if i%50 == 49 {
			url += "epochs/1/hosts/" + s.Hosts[i].Name
		}
		watching.Go(func() {
			for time.Sleep(time.Second * time.Duration(i) / time.Duration(viewers)); ctx.Err() == nil; time.Sleep(time.Second) {
				answer, err := browser.Get(url)
				if err == nil {
					_, err = io.Copy(io.Discard, answer.Body)
					answer.Body.Close()
				}
				if err == nil && answer.StatusCode == http.StatusOK {
					shown.Add(1)
				} else if ctx.Err() == nil {
					unshown.Add(1)
				}
			}
		})
	}
	return func() (int64, int64) {
		cancel()
		_ = explore.Wait() // it was killed
		watching.Wait()
		return shown.Load(), unshown.Load()
	}
}

// spell casts ballots at a steady rate, and times each from when it was due.
func (s *site) spell(program string, viewers int, ballots []*pb.PostBallotRequest) {
	stop := s.watch(program, viewers)
	var voting sync.WaitGroup
	waits, start := make([]time.Duration, len(ballots)), time.Now()
	for i, ballot := range ballots {
		due := start.Add(time.Second * time.Duration(i) / ballotsASecond)
		time.Sleep(time.Until(due))
		voting.Go(func() {
			if _, err := s.Client.PostBallot(s.t.Context(), ballot); err != nil {
				s.t.Error(err)
			}
			waits[i] = time.Since(due)
		})
	}
	voting.Wait()
	shown, unshown := stop()
	slices.Sort(waits)
	fmt.Printf("viewers %4d  ballot p50 %6.2f ms  p99 %7.2f ms  pages %5d  refused %d\n",
		viewers, ms(waits[len(waits)/2]), ms(waits[len(waits)*99/100]), shown, unshown)
}

func ms(d time.Duration) float64 { return d.Seconds() * 1000 }

// timePages times a new explorer until its first page and until that is whole, and then each page.
func (s *site) timePages(state string) {
	s.restart(s.t.Context())
	start := time.Now()
	s.fetch("/epochs/1")
	first := time.Since(start)
	s.expect("/epochs/1", http.StatusOK)
	fmt.Printf("%-8s first page %.0f ms, whole after %.0f ms\n", state, ms(first), ms(time.Since(start)))
	for _, path := range []string{
		"/", "/epochs", "/epochs/1", "/epochs/1/hosts", "/epochs/1/hosts?page=2000", "/epochs/1/hosts?show=escalated", "/epochs/1/hosts?q=host-9",
		"/epochs/1/hosts/host-7", "/hosts/host-7", "/search?q=host-7", "/search?q=ost-9", "/keepers", "/odds", "/books", "/epochs/1/ranking?by=weight",
	} {
		var times []time.Duration
		var size int
		for range 5 {
			time.Sleep(roundGap)
			start := time.Now()
			w := s.fetch(path)
			times, size = append(times, time.Since(start)), w.Body.Len()
			if w.Code >= http.StatusBadRequest {
				s.t.Errorf("%s: %s", path, strings.TrimSpace(textOf(w)))
			}
		}
		slices.Sort(times)
		fmt.Printf("%-8s %-32s median %6.1f ms  slowest %6.1f ms  %3d KB\n", state, path, ms(times[2]), ms(times[4]), size/1000)
	}
}
