package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/bench/cometbft/checks"
	"kestrelgrid.example/assay/bench/cometbft/comet"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// comparison is the last line that compare prints.
type comparison struct {
	AssayP99S    float64 `json:"assay_p99_s"`
	CometBFTP99S float64 `json:"cometbft_p99_s"`
	LimitS       float64 `json:"limit_s"`
}

// contest is one scenario, and how to play it.
type contest struct {
	cmd      *cobra.Command
	scenario *scenario.Scenario
	settings []string
	dir      string
	peerOnly bool
}

func compareCommand() *cobra.Command {
	var c contest
	c.cmd = &cobra.Command{
		Use:   "compare FILE",
		Short: "Play a scenario on Assay and then on CometBFT",
		Long: `Play a scenario on Assay and then on CometBFT, and check the promises in both.
The last line gives each one's seal-to-final time for the slowest 1% of honest
claims, in its slowest epoch, and the least time that the puzzle work allows.`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) (err error) {
			if c.scenario, err = scenario.Load(args[0]); err != nil {
				return err
			}
			return c.compare()
		},
	}
	flags := c.cmd.Flags()
	flags.StringArrayVar(&c.settings, "set", nil, "change a `KEY=VALUE` of comet/tuned.toml or CometBFT's config.toml; may be repeated")
	flags.StringVar(&c.dir, "dir", "", "keep the files of both runs under this `folder`")
	flags.BoolVar(&c.peerOnly, "cometbft-only", false, "play only the peer, to try settings")
	return c.cmd
}

func (c *contest) compare() error {
	settings, err := comet.NewSettings(c.settings)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(c.scenario.Faults, func(f scenario.Fault) bool { return f.Action == scenario.Skew }) {
		return errors.New("the peer cannot play a skew fault, because CometBFT reads the system's clock")
	}
	if c.peerOnly {
		_, err := c.playPeer(settings)
		return err
	}
	assay, err := c.play("assay", nil)
	if err != nil {
		return err
	}
	limit, err := c.limit(assay)
	if err != nil {
		return err
	}
	peer, err := c.playPeer(settings)
	if err != nil {
		return err
	}
	return json.NewEncoder(c.cmd.OutOrStdout()).Encode(comparison{assay.HonestFinalS.P99, peer.HonestFinalS.P99, limit})
}

// limit returns how long the samples that the rules ask for take, if all cores do nothing else:
// the validators' windows, and the two of each claim that need a keeper. What else keepers ran is their choice.
func (c *contest) limit(e report.Epoch) (float64, error) {
	p, err := puzzle.New(c.scenario.Params().GetPuzzle(), c.scenario.Params().GetCost())
	if err != nil {
		return 0, err
	}
	each, err := checks.SampleSeconds(c.cmd.Context(), p)
	if err != nil {
		return 0, err
	}
	accepted := e.Honest.Passed + e.Honest.Upheld
	samples, cores := e.ValidatorSamples+uint64(accepted*vote.Spot().Len()), runtime.GOMAXPROCS(0)
	c.cmd.Printf("limit: %d samples of %.1f ns on %d cores\n", samples, each*1e9, cores)
	return float64(samples) * each / float64(cores), nil
}

func (c *contest) playPeer(settings *comet.Settings) (report.Epoch, error) {
	self, err := os.Executable()
	if err != nil {
		return report.Epoch{}, err
	}
	keeper := []string{self}
	for id := 1; id <= c.scenario.Keepers; id++ {
		address, reservation, err := run.ReservePort()
		if err != nil {
			return report.Epoch{}, err
		}
		defer reservation.Close()
		if settings.P2P.LibP2PEnabled() {
			reservation.Close() // it is the UDP port that libp2p listens on
		}
		keeper = append(keeper, fmt.Sprintf("--side=%d=%s", id, address))
	}
	for _, setting := range c.settings {
		keeper = append(keeper, "--set="+setting)
	}
	return c.play("cometbft", keeper)
}

// play returns the slowest epoch of a run. A run that breaks a promise has no figure.
func (c *contest) play(name string, keeper []string) (report.Epoch, error) {
	self, err := os.Executable()
	if err != nil {
		return report.Epoch{}, err
	}
	// The scripts build both programs into one folder.
	config := run.Config{Scenario: c.scenario, Binary: filepath.Join(filepath.Dir(self), "assay"), Keeper: keeper, Progress: c.cmd.ErrOrStderr()}
	if c.dir != "" {
		config.Dir = filepath.Join(c.dir, name)
	}
	c.cmd.PrintErrln("Playing on", name)
	result, err := run.Play(c.cmd.Context(), config)
	if err != nil {
		return report.Epoch{}, fmt.Errorf("%s: %w", name, err)
	}
	if len(result.Violations) > 0 || len(result.Epochs) == 0 {
		report.Print(c.cmd.ErrOrStderr(), result)
		return report.Epoch{}, fmt.Errorf("%s: the history does not show that every promise was kept", name)
	}
	e := slices.MaxFunc(result.Epochs, func(a, b report.Epoch) int { return cmp.Compare(a.HonestFinalS.P99, b.HonestFinalS.P99) })
	c.cmd.Printf("%s: promises kept; final p50 %.3f p99 %.3f s; seed %.3f s; opened p99 %.3f s; ack p99 %.0f ms; keepers %.0f CPU s, %.0f MB; hosts %.0f CPU s\n",
		name, e.HonestFinalS.P50, e.HonestFinalS.P99, e.SeedS, e.HonestOpenedS.P99, e.AckMS.P99, result.KeeperCPUS, result.KeeperPeakRSSMB, result.HostCPUS)
	return e, nil
}
