package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/protocol"
)

const tenHosts = "[hosts]\ncount = 10\n"

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text), "")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func group(lines ...string) string { return "[[group]]\n" + strings.Join(lines, "\n") + "\n" }

func fault(at, action, target string, more ...string) string {
	return "[[fault]]\nepoch = 1\nat = '" + at + "'\naction = '" + action + "'\ntarget = '" + target + "'\n" + strings.Join(more, "\n") + "\n"
}

func TestShippedScenariosSurviveSaving(t *testing.T) {
	paths, _ := filepath.Glob("../../../../scenarios/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios found")
	}
	// One names a runner that its user builds.
	programs := t.TempDir()
	t.Setenv("PATH", programs)
	if err := os.Symlink("/bin/sh", filepath.Join(programs, "matmul")); err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		s, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		folder := Folder(t.TempDir())
		if err := folder.Save(s); err != nil {
			t.Fatal(err)
		}
		if again, err := Load(folder.Scenario()); err != nil || !reflect.DeepEqual(byHash(s), byHash(again)) {
			t.Errorf("%s came back as %+v, %v", path, again, err)
		}
	}
}

// byHash makes a scenario name its modules by their content, since a saved one has copies under other names.
func byHash(s *Scenario) *Scenario {
	if s == nil {
		return nil
	}
	for _, name := range s.puzzleNames() {
		*name = s.kindOf(*name)
	}
	s.modules = nil
	return s
}

func TestOmittedKeysKeepProductionValues(t *testing.T) {
	s := mustParse(t, "[timing]\nwork = '8s'\n"+tenHosts)
	p := s.Params()
	if p.GetWorkMs() != 8000 || p.GetValidationMs() != 600_000 || p.GetCost() != 65_536 || p.GetMinScore() != 256 || s.Keepers != 5 {
		t.Errorf("got %v with %d keepers", p, s.Keepers)
	}
}

func TestTheDefaultFeeFollowsTheMinimumScore(t *testing.T) {
	fees := map[string]uint64{"": 250, "min_score = 1024": 1000, "min_score = 65536": 16_000, "fee = 0": 0}
	for params, want := range fees {
		if got := mustParse(t, "[params]\n"+params+"\n"+tenHosts).Params().GetFee(); got != want {
			t.Errorf("with %q the fee is %d, want %d", params, got, want)
		}
	}
}

func TestScoresFollowAChangeOfCost(t *testing.T) {
	const changes = "change = [{epoch = 2, cost = 2}, {epoch = 3, cost = 4096}]\n"
	s := mustParse(t, "epochs = 3\npuzzle = {cost = 8}\n"+changes+tenHosts)
	h := s.Populate().Host(0)
	if got := [3]uint64{h.In(1).Score, h.In(2).Score, h.In(3).Score}; got != [3]uint64{4096, 16_384, 256} {
		t.Errorf("the scores are %v", got)
	}
	if want := 4 * protocol.Stake(s.Params(), 16_384); h.Funds() != want {
		t.Errorf("it starts with %d, want %d", h.Funds(), want)
	}
}

func TestAFileSavedOnWindowsIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scenario.toml")
	if err := os.WriteFile(path, []byte("\ufeff"+tenHosts), 0o600); err != nil {
		t.Fatal(err)
	}
	if s, err := Load(path); err != nil || s.Hosts.Count != 10 {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestKeepersHoldTwoConnectionsOfEachHost(t *testing.T) {
	for hosts, relays := range map[int]int{25_000: 0, 25_001: 7} {
		fitted, err := mustParse(t, fmt.Sprint("swarms = 24\n[hosts]\ncount = ", hosts)).FitOpenFiles(20_000)
		if err != nil || fitted.Relays != relays {
			t.Errorf("%d hosts get %+v, %v", hosts, fitted, err)
		}
	}
}

func TestConnectionsThatKeepersCannotHoldGetRelaysOrAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"swarms = 24":                                           "with 21 relays",
		"swarms = 24\nkeepers = 11":                             "with 21 relays",
		"swarms = 24\nrelays = 10":                              "10 relays cannot hold them: set relays = 21",
		"swarms = 24\nrelays = 11":                              "with 11 relays",
		"swarms = 2":                                            "set swarms = 11",
		"swarms = 2\nown_connections = false":                   "with 0 relays",
		"swarms = 11\nnetwork = {loss = 0.1}":                   "the runner cannot",
		"swarms = 11\nnetwork = {loss = 0.1, in_swarms = true}": "with 21 relays",
	} {
		fitted, err := mustParse(t, text+"\n[hosts]\ncount = 100000").FitOpenFiles(20_000)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprintf("with %d relays", fitted.Relays)
		}
		if !strings.Contains(got, want) {
			t.Errorf("with %q got %s, want %q", text, got, want)
		}
	}
}

func TestFaultIsReadWhole(t *testing.T) {
	got := mustParse(t, tenHosts+fault("deadline-3s", "skew", "hosts:20%", "by = '-90s'", "for = '0s'")).Faults[0]
	want := Fault{
		Epoch: 1, At: Moment{Deadline, -3 * time.Second}, Action: Skew,
		Target: Target{Kind: HostShare, Percent: 20}, For: &Duration{}, By: Duration{-90 * time.Second},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for want, text := range map[string]string{
		`line 1: unknown key "sed"`:         "sed = 1\n" + tenHosts,
		`unknown key "group.behavior"`:      tenHosts + group("behavior = 'lazy'"),
		"hosts.count must be":               "",
		"keepers must be":                   "keepers = 0\n" + tenHosts,
		"line 1":                            "epochs = -1\n" + tenHosts,
		`"8" is not a duration`:             "[timing]\nwork = 8\n" + tenHosts,
		"work_ms must be":                   "[timing]\nwork = '-8s'\n" + tenHosts,
		"escalation_slots must be":          "[params]\nescalation_slots = 7\n" + tenHosts,
		"nearest_host needs":                "network = {host_delay = '2s', nearest_host = '1s'}\n" + tenHosts,
		"nearest_host must be":              "network = {host_delay = '1s', nearest_host = '2s', in_swarms = true}\n" + tenHosts,
		"network.loss must be":              "[network]\nloss = nan\n" + tenHosts,
		`not "zipf"`:                        tenHosts + "weights = 'zipf'",
		"parameter of pareto":               tenHosts + "weights = 'pareto:0'",
		"mean_score must be":                tenHosts + "mean_score = 5",
		"cannot go with count":              tenHosts + "weights_file = 'w.csv'",
		"missing.csv":                       "[hosts]\nweights_file = 'missing.csv'",
		"host processes":                    "[hosts]\ncount = 20000",
		`not "evil"`:                        tenHosts + group("behaviour = 'evil'", "count = 1"),
		"either count or weight_share":      tenHosts + group("behaviour = 'lazy'", "count = 1", "weight_share = 0.1"),
		`factor does not apply to "lazy"`:   tenHosts + group("behaviour = 'lazy'", "count = 1", "factor = 2.0"),
		"factor above 1":                    tenHosts + group("behaviour = 'inflate'", "count = 1"),
		"check_delay must be":               tenHosts + group("behaviour = 'slow'", "count = 1"),
		"on_honest must be":                 tenHosts + group("behaviour = 'collude'", "count = 1", "on_honest = 'no'"),
		"each of epochs":                    tenHosts + group("behaviour = 'lazy'", "count = 1", "epochs = [2]"),
		"group 2: count is 6":               tenHosts + strings.Repeat(group("behaviour = 'lazy'", "count = 6"), 2),
		"group 2: weight_share is 0.6":      tenHosts + strings.Repeat(group("behaviour = 'lazy'", "weight_share = 0.6"), 2),
		"hold only 0.000":                   tenHosts + group("behaviour = 'lazy'", "weight_share = 0.01"),
		`not "noon"`:                        tenHosts + fault("noon", "kill", "all"),
		`not "hosts:20"`:                    tenHosts + fault("seal", "kill", "hosts:20"),
		"needs relays":                      tenHosts + fault("seal", "kill", "relay"),
		"a relay takes":                     "relays = 1\n" + tenHosts + fault("seal", "wipe", "relay"),
		"cannot be isolated":                "relays = 1\n" + tenHosts + fault("seal", "isolate", "leader"),
		"no keeper 6":                       tenHosts + fault("seal", "kill", "keeper:6"),
		"wipe takes one keeper":             tenHosts + fault("seal", "wipe", "majority"),
		"skew needs by":                     tenHosts + fault("seal", "skew", "leader"),
		"rate must be":                      tenHosts + fault("seal", "loss", "leader"),
		"rate must be from 0.001":           tenHosts + fault("seal", "starve", "leader"),
		"change 1: epoch must be after 1":   tenHosts + "[[change]]\nepoch = 1\ncost = 2",
		"change 1: epoch must be from":      tenHosts + "[[change]]\nepoch = 2\ncost = 2",
		"change 1: ":                        "epochs = 2\n" + tenHosts + "[[change]]\nepoch = 2",
		"period_ms must be":                 "[timing]\nperiod = '-1s'\n" + tenHosts,
		"length of epochs":                  tenHosts + group("behaviour = 'leave'", "count = 1", "epochs = [1, 1]"),
		"a fault needs at and target":       tenHosts + "[[fault]]\nepoch = 1\naction = 'kill'",
		"too many disks are bad at once (3": tenHosts + strings.Repeat(fault("seal", "wipe", "follower", "for = '1s'"), 3),
		"too many disks are bad at once (2": tenHosts + strings.Repeat(fault("seal", "rollback", "follower"), 2) + fault("deadline", "kill", "all"),
		"a record of 1 survives 0":          "keepers = 1\n" + tenHosts + fault("seal", "rollback", "leader", "for = '1s'"),
	} {
		if _, err := Parse([]byte(text), t.TempDir()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want an error with %q, got %v", want, err)
		}
	}
}

func TestSurvivableDiskFaultsAreAllowed(t *testing.T) {
	wipe := func(at string) string { return fault(at, "wipe", "follower", "for = '1s'") }
	mustParse(t, tenHosts+wipe("seal")+wipe("seal")+wipe("seal+5s"))
	mustParse(t, tenHosts+fault("seal", "rollback", "leader", "for = '2s'")+fault("seal", "kill", "all", "for = '2s'"))
}

func TestWeightsFileMovesWithTheFolder(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "w.csv"), []byte("name,weight\n\"a, b\",900\nc,100\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := Parse([]byte("[hosts]\nweights_file = 'w.csv'\n"+group("behaviour = 'fake'", "count = 1")), dir)
	if err != nil {
		t.Fatal(err)
	}
	folder := Folder(t.TempDir())
	if err := folder.Save(s); err != nil {
		t.Fatal(err)
	}
	if s, err = Load(folder.Scenario()); err != nil {
		t.Fatal(err)
	}
	p := s.Populate()
	if a, c, fake := p.Host(0), p.Host(1), p.Host(2); a.Name != "a, b" || a.Score != 900 || c.Weight != 100 || c.Score != 256 || fake.Score != 500 {
		t.Errorf("got %+v, %+v and %+v", a, c, fake)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(tenHosts + "weights = 'pareto:1.3'\n" + group("behaviour = 'collude'", "weight_share = 0.49") + fault("seal+1s", "wipe", "keeper:2", "for = '1s'"))
	f.Add(tenHosts + group("behaviour = 'fake'", "count = 3", "funded = false") + fault("work", "loss", "hosts:5%", "rate = 0.1"))
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(strings.ToLower(text), "weights_file") {
			t.Skip("it could name any file on the machine")
		}
		s, err := Parse([]byte(text), "")
		if err != nil {
			return
		}
		formatted, err := s.Format()
		if err != nil {
			t.Fatal(err)
		}
		if again, err := Parse(formatted, ""); err != nil || again.Populate().Len() != s.Populate().Len() {
			t.Fatalf("the formatted scenario differs: %v\n%s", err, formatted)
		}
	})
}

func TestMostOfTheSoaksSchedulesHaveSixKeepers(t *testing.T) {
	rosters := map[int]int{}
	for seed := range int64(100) {
		rosters[Generate(FirstSeedOfSix+seed).Keepers]++
		if keepers := GenerateBadDay(FirstSeedOfSix + seed).Keepers; keepers != 6 {
			t.Errorf("bad day %d has %d keepers", FirstSeedOfSix+seed, keepers)
		}
	}
	if rosters[6] < 50 || len(rosters) < 4 {
		t.Errorf("so many of 100 schedules have each number of keepers: %v", rosters)
	}
}

func TestGeneratedSchedulesRepeatAndCoverEveryAction(t *testing.T) {
	onKeepers, onHosts, targets := map[Action]bool{}, map[Action]bool{}, map[TargetKind]bool{}
	for seed := range int64(100) {
		s := Generate(seed)
		text, err := s.Format()
		if err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(mustParse(t, string(text)), Generate(seed)) {
			t.Fatalf("seed %d does not give the schedule that it prints:\n%s", seed, text)
		}
		for _, f := range s.Faults {
			targets[f.Target.Kind] = true
			if f.OnHosts() {
				onHosts[f.Action] = true
			} else {
				onKeepers[f.Action] = true
			}
			if f.For == nil {
				t.Errorf("seed %d has a fault that never ends", seed)
			}
		}
	}
	const keepersOnly = 3 // wipe, rollback and skew
	// Only GenerateMajority has mute and miss_removal, only a bad day a faulty relay, and only checkers give wrong outputs.
	plain := len(actions) - 2 - 3 - 2
	if len(onKeepers) != plain || len(onHosts) != plain-keepersOnly || len(targets) != 5 {
		t.Errorf("covered only %v on keepers, %v on hosts and %v", onKeepers, onHosts, targets)
	}
}

func TestAimedBadDaysHaveEachFaultOfARelayAtTheChallengeAndAtTheSeal(t *testing.T) {
	type aim struct {
		action Action
		at     Anchor
	}
	aims := map[aim]bool{}
	for seed := range int64(50) {
		for _, f := range GenerateBadDay(firstAimedSeed + seed).Faults {
			if f.Target.Kind == Relay {
				aims[aim{f.Action, f.At.Anchor}] = true
			}
		}
	}
	if len(aims) != 2*len([]Action{Kill, Pause, DropPosts, HoldNews, ForgeNews}) {
		t.Errorf("covered only %v", aims)
	}
}

func TestSchedulesOfMajoritiesRepeatAndCoverOneToSevenKeepers(t *testing.T) {
	for seed := int64(1); seed <= 7; seed++ {
		s := GenerateMajority(seed)
		text, err := s.Format()
		if err != nil || !reflect.DeepEqual(mustParse(t, string(text)), GenerateMajority(seed)) {
			t.Fatalf("seed %d does not give the schedule that it prints: %v\n%s", seed, err, text)
		}
		has := func(a Action) bool { return s.Strikes(false, a.Is) }
		if int64(s.Keepers) != seed || (has(Mute) && has(Skew)) != (seed > 1) || has(MissRemoval) != (seed > 3) {
			t.Errorf("seed %d gives:\n%s", seed, text)
		}
	}
}
