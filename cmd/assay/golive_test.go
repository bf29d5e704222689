package main

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/parallel"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// oldHosts lists a cluster's four hosts, and one that it has not admitted. Their balances add up to 400,009.
var oldHosts = "name,weight,balance,key\nhost-0,0.1,100000\nhost-1,0.1,100000\nhost-2,0.2,100000\nhost-3,0.4,100000\n" +
	fmt.Sprintf("stranger,0.2,9,%x\n", numberedKey(0))

const idleHosts = "host-1,0,0\nhost-2,0,0\nhost-3,0,0\n"

func numberedKey(i int) []byte {
	return keys.Public(ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(i))))
}

func inShadow(t *testing.T) *keepertest.Cluster {
	return keepertest.New(t, keepertest.Options{Shadow: true})
}

// playWith has some hosts work through the open epoch.
func playWith(c *keepertest.Cluster, hosts ...*keepertest.Host) {
	e := c.Seal(hosts...)
	c.Open(e, hosts...)
	if !e.GetSeal().GetSmall() {
		c.Vote(e, hosts...)
	}
	c.RunTo(e.GetNumber()+1, pb.Phase_PHASE_WORK)
}

func creditedIn(t *testing.T, c *keepertest.Cluster) uint64 {
	all, err := c.Client.AllAccounts(t.Context(), &pb.ListAccountsRequest{All: true})
	noError(t, err)
	return all.GetBooks().GetTotals().GetCredited()
}

func TestCompareNamesWhoGainsLosesAndIsMissing(t *testing.T) {
	t.Parallel()
	c, file := inShadow(t), fileHolding(t, oldHosts)
	expectOn(t, c, compareCommand(), 0, "Joined: 0 hosts", file)
	playWith(c, c.Hosts[:3]...)
	out := strings.Join(strings.Fields(expectOn(t, c, compareCommand(), 0, "", file)), " ")
	for _, want := range []string{
		"Joined: 3 hosts, with 40.0%", "With no account: 1 host, with 20.0%", "16.7% of all pay",
		"2 would gain", "0.2 256 50.000% 33.333% -33.3% host-2", "0.4 - - - absent host-3",
	} {
		if !strings.Contains(out, want) {
			t.Errorf("the comparison lacks %q: %s", want, out)
		}
	}
	partial := fileHolding(t, fmt.Sprintf("key;score\n%x;7\n", c.Hosts[0].Public()))
	expectOn(t, c, compareCommand(), 0, fmt.Sprintf("host-0,%x,joined,main,7,256,100,33.333333,-66.666667\n", c.Hosts[0].Public()), partial, "--csv")
	expectOn(t, c, compareCommand(), 0, `"state":"unlisted"`, partial, "--json")
	expectOn(t, c, compareCommand(), exitBadInput, `is named "host-0"`, fileHolding(t, fmt.Sprintf("name,key,score\nx,%x,7\n", c.Hosts[0].Public())))
}

func TestGoLiveRefusesLikelyMistakesAndLoadsNothing(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, file := inShadow(t), fileHolding(t, oldHosts)
	expectOn(t, c, statusCommand(), 0, "in shadow")
	expectOn(t, c, creditCommand(), exitBadInput, "in shadow", "--id", "x", "host-0", "5")
	expectOn(t, c, goLiveCommand(), exitBadInput, "no host of the file", "--hosts", file)
	playWith(c, c.Hosts[:3]...)
	for text, want := range map[string]string{
		strings.Replace(oldHosts, "host-1,0.1,100000", "host-1,0.1,5", 1): "33.3% of the work",
		strings.Replace(oldHosts, "host-1", "hots-1", 1):                  `no account is named "hots-1"`,
		"name,weight\nhost-0,1\n":                                         "name,weight,balance",
	} {
		expectOn(t, c, goLiveCommand(), exitBadInput, want, "--hosts", fileHolding(t, text))
	}
	expectOn(t, c, goLiveCommand(), exitBadInput, "adds up to 400009", "--hosts", file, "--total-balance", "400000")
	expectOn(t, c, goLiveCommand(), 0, "would cost about 7680", "--hosts", file, "--dry-run")
	expectOn(t, c, paramsCommand(), 0, "only once it goes live", "--fee", "300")
	expectOn(t, c, explainCommand(), 0, "in shadow, so nothing was paid", "--epoch", "1", "--host", "host-0")
	expectOn(t, c, paramsCommand(), 0, "", "--reward-per-unit", "1000", "--fee", "0", "--force")
	expectOn(t, c, goLiveCommand(), exitBadInput, "typo in the reward", "--hosts", file)
	playWith(c, c.Hosts[:3]...)
	expectOn(t, c, statusCommand(), 0, "in shadow")
	expectOn(t, keepertest.New(t, keepertest.Options{}), goLiveCommand(), exitBadInput, "not founded with --shadow", "--hosts", file)
}

func TestGoLiveCountsTheBondThatTheSwitchLocks(t *testing.T) {
	t.Parallel()
	c := inShadow(t)
	playWith(c, c.Hosts[0])
	// A score of 256 has a bond of 15,120, and stakes 256 more.
	for balance, want := range map[int]string{30_495: "100.0% of the work", 30_496: ""} {
		code := min(len(want), 1) * exitBadInput
		expectOn(t, c, goLiveCommand(), code, want, "--dry-run", "--hosts", fileHolding(t, fmt.Sprintf("name,weight,balance\nhost-0,1,%d\n", balance)+idleHosts))
	}
	expectOn(t, c, paramsCommand(), 0, "", "--min-score", "100")
	expectOn(t, c, goLiveCommand(), exitBadInput, "could claim 184 of its 256", "--hosts", fileHolding(t, "name,weight,balance\nhost-0,1,29050\n"+idleHosts))
}

func TestSettingsStayAsGoLiveJudgedThemUntilItsSettlement(t *testing.T) {
	t.Parallel()
	c := inShadow(t)
	playWith(c, c.Hosts[:3]...)
	expectOn(t, c, goLiveCommand(), 0, "", "--hosts", fileHolding(t, oldHosts))
	expectOn(t, c, paramsCommand(), exitBadInput, "go-live --cancel", "--bond-fixed", "60000")
	expectOn(t, c, goLiveCommand(), 0, "", "--cancel")
	expectOn(t, c, paramsCommand(), 0, "", "--bond-fixed", "60000")
	expectOn(t, c, goLiveCommand(), exitBadInput, "100.0% of the work", "--hosts", fileHolding(t, oldHosts))
}

func TestADraftToGoLiveIsNotSentUnderOtherSettings(t *testing.T) {
	t.Parallel()
	s := shopOn(t, inShadow(t), new(sync.Map))
	d := s.startDrafting(s.c.Layout.OperatorKey(), "go-live --hosts OLD --force")
	s.do("params --bond-fixed 60000")
	s.changesNothing("the signed draft", func() {
		s.do(d.sign)
		if err := d.wait(); !errors.Is(err, operator.ErrNotSent) {
			t.Errorf("the command gives %v", err)
		}
	})
}

func TestAbsentWeightHidesNoLockoutOfThoseWhoAreThere(t *testing.T) {
	t.Parallel()
	c := inShadow(t)
	playWith(c, c.Hosts[0])
	expectOn(t, c, goLiveCommand(), 0, "", "--hosts", fileHolding(t, "name,weight,balance\nhost-0,1,50000\nhost-1,99,0\nhost-2,0,0\nhost-3,0,0\n"))
	playWith(c, c.Hosts[0])
	expectOn(t, c, paramsCommand(), exitBadInput, "locks out 100.0%", "--bond-fixed", "60000")
}

func TestRunsAtOnceLoadJustOneOfTheirFiles(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Shadow: true, Keepers: 3})
	playWith(c, c.Hosts[:3]...)
	files := []string{fileHolding(t, oldHosts), fileHolding(t, strings.Replace(oldHosts, ",9,", ",8,", 1))}
	errs := make([]error, 6)
	var runs sync.WaitGroup
	for i := range errs {
		runs.Go(func() { _, errs[i] = tryOn(c, goLiveCommand(), "--hosts", files[i%2]) })
	}
	runs.Wait()
	winner := slices.Index(errs, nil) % 2
	for i, err := range errs {
		if (err == nil) != (i%2 == winner) {
			t.Fatalf("the runs give %v", errs)
		}
	}
	playWith(c, c.Hosts[:3]...)
	playWith(c, c.Hosts...)
	expectOn(t, c, goLiveCommand(), 0, "The first paid epoch is 3", "--hosts", files[winner])
	expectOn(t, c, goLiveCommand(), exitBadInput, "went live in epoch 3 with other rows", "--hosts", files[1-winner])
	expectOn(t, c, goLiveCommand(), exitBadInput, "for good", "--cancel")
	if got := creditedIn(t, c); got != uint64(400_009-winner) {
		t.Errorf("%d is credited", got)
	}
	lines := strings.Fields(expectOn(t, c, statementCommand(), 0, "", "host-3", "--csv"))
	if len(lines) != 4 || !strings.Contains(lines[1], "opening,100000,100000") || !strings.Contains(lines[3], "reward,2560,") {
		t.Errorf("the late host's statement is %q", lines)
	}
}

func TestAListThatWasRefusedIsNeverLoaded(t *testing.T) {
	t.Parallel()
	s := shopOn(t, inShadow(t), new(sync.Map))
	arrive := s.stall(orderKind{command: "go-live --hosts OLD --force"})
	s.do("go-live --hosts OTHER --force")
	for _, then := range []string{"", "go-live --cancel"} {
		s.do(then)
		s.changesNothing("a refused try", func() {
			if arrive() == nil {
				t.Error("it is said to be carried out")
			}
		})
	}
}

func TestARepeatVoidsACancellationThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	s := shopOn(t, inShadow(t), new(sync.Map))
	s.do("go-live --hosts OLD --force")
	arrive := s.stall(orderKind{command: "go-live --cancel"})
	s.do("go-live --hosts OLD")
	s.changesNothing("the cancellation", func() { _ = arrive() })
}

func TestGoLiveSucceedsOnlyOnceARefoundingWouldKeepIt(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c, folder := foundWithListedBackup(t, keepertest.Options{Shadow: true})
	args := []string{"--hosts", fileHolding(t, "name,weight,balance\nhost-0,1,5\n"), "--force"}
	goLiveWithoutBackup := func() {
		noError(t, os.Rename(folder, folder+"-away"))
		expectOn(t, c, goLiveCommand(), exitUnavailable, "a backup lacks it", args...)
		noError(t, os.Rename(folder+"-away", folder))
	}
	refound := func() *pb.Checkpoint {
		expectOn(t, c, goLiveCommand(), 0, "The first paid epoch is 2", args...)
		start, _, err := remains{backup: folder, ended: time.Unix(1, 0)}.succeed(t.Context())
		noError(t, err)
		genesis, err := start.Genesis(c.Genesis.GetRoster(), t.TempDir())
		noError(t, err)
		return genesis
	}
	goLiveWithoutBackup()
	if genesis := refound(); len(genesis.GetShadow().GetRows()) != 1 || genesis.GetTotals().GetCredited() != 0 {
		t.Errorf("before the settlement, a new network has %v and %v", genesis.GetShadow(), genesis.GetTotals())
	}
	playWith(c, c.Hosts[0])
	goLiveWithoutBackup()
	if genesis := refound(); genesis.GetShadow().GetLiveEpoch() != 1 || genesis.GetTotals().GetCredited() != 5 {
		t.Errorf("after it, a new network has %v and %v", genesis.GetShadow(), genesis.GetTotals())
	}
}

func TestAHundredThousandRowsAreLoadedOnceThroughAKillAndTwoRefoundings(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const hosts = 100_000
	rows := make([]string, hosts)
	parallel.Runs(hosts, 1000, func(from, to int) {
		for i := from; i < to; i++ {
			rows[i] = fmt.Sprintf("rig-%d;%d;3;%x\n", i, i, numberedKey(i))
		}
	})
	const header = "name;weight;balance;key\nhost-0;5;100000\n"
	s := shopOn(t, inShadow(t), new(sync.Map))
	s.words["ALL"] = fileHolding(t, header+strings.Join(rows, ""))
	playWith(s.c, s.c.Hosts[0])

	// The command is killed once its hosts are admitted, and three of its eleven parts have arrived.
	draft, err := signing.ReadDraft(s.draftOf("go-live --hosts ALL"))
	noError(t, err)
	noError(t, signing.Complete(draft))
	for _, paper := range draft.GetPapers()[:13] {
		noError(t, errorOf(s.c.Client.PostOrder(t.Context(), &pb.PostOrderRequest{Order: paper.GetOrder()})))
	}
	playWith(s.c, s.c.Hosts[0])
	expectOn(t, s.c, goLiveCommand(), exitBadInput, "30000 of its 100001 rows", "--hosts", s.words["OLD"])

	c := keepertest.New(t, keepertest.Options{From: backupOf(t, s.c)})
	expectOn(t, c, statusCommand(), 0, "in shadow")
	slices.Reverse(rows)
	reordered := fileHolding(t, header+strings.Join(rows, ""))
	expectOn(t, c, goLiveCommand(), 0, "The first paid epoch is 2", "--hosts", reordered)
	playWith(c, c.Hosts[0])

	c = keepertest.New(t, keepertest.Options{From: backupOf(t, c)})
	expectOn(t, c, goLiveCommand(), 0, "The first paid epoch is 1", "--hosts", s.words["ALL"])
	if got := creditedIn(t, c); got != 100_000+3*hosts {
		t.Errorf("%d is credited", got)
	}
	expectOn(t, c, accountCommand(), 0, "its imported weight is kept up to epoch 1440", "rig-7")
}
