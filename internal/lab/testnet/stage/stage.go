// Package stage prepares a scenario's folder and knows the command lines that
// play it, whether one runner starts them all or each has its own machine.
package stage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/operator"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/config"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Stage is a prepared folder.
type Stage struct {
	Folder   scenario.Folder
	Layout   setup.Layout
	Scenario *scenario.Scenario
	Network  *pb.Network
}

// Prepare deals a network for a scenario into dir, which must be empty or
// missing. Epoch 1 is held until Release.
func Prepare(dir string, s *scenario.Scenario, keepers []setup.Addresses, relays ...string) (*Stage, error) {
	if len(keepers) != s.Keepers {
		return nil, fmt.Errorf("the scenario has %d keepers, but %d were given", s.Keepers, len(keepers))
	}
	if len(relays) != s.Relays {
		return nil, fmt.Errorf("the scenario has %d relays, but %d were given", s.Relays, len(relays))
	}
	if empty, err := disk.IsEmpty(dir); err != nil {
		return nil, err
	} else if !empty {
		return nil, fmt.Errorf("%s is not empty; name a new folder", dir)
	}
	dealt, err := setup.Deal(dir, setup.Plan{
		Name:    "testnet",
		Keepers: keepers,
		Relays:  relays,
		Sites:   s.SiteNames(),
		Genesis: func(roster *pb.Roster) (*pb.Checkpoint, error) {
			genesis, err := ledger.Genesis(s.Params(), roster, s.Populate().Accounts(), 1, s.ClassesIn(1)...)
			if err != nil {
				return nil, err
			}
			genesis.Module = s.ModuleIn(1)
			if s.UpgradeFrom != "" {
				genesis.Version--
			}
			return genesis, nil
		},
	})
	if err != nil {
		return nil, err
	}
	folder := scenario.Folder(dir)
	st := &Stage{folder, dealt.Layout, s, dealt.Network}
	return st, errors.Join(st.handOutFiles(), st.addCheckers(), folder.Save(s.ForHosts()))
}

// handOutFiles gives each keeper and relay, and the clients, a network file in a folder of its own, as on separate machines.
// With a shared one, a node would seem to learn what only the operator has written.
func (st *Stage) handOutFiles() error {
	homes := []setup.Layout{st.clientsHome()}
	for _, k := range st.Network.GetKeepers() {
		homes = append(homes, st.keeperHome(k.GetId()))
	}
	for _, relay := range st.Network.GetRelays().GetRelays() {
		homes = append(homes, st.relayHome(relay.GetId()))
	}
	for _, home := range homes {
		if err := os.MkdirAll(string(home), 0o700); err != nil {
			return err
		}
		if err := setup.WriteNetwork(home.Network(), st.Network, st.Network.GetKeepers()); err != nil {
			return err
		}
	}
	return nil
}

func (st *Stage) keeperHome(id uint64) setup.Layout { return setup.Layout(st.Layout.Keeper(id)) }
func (st *Stage) relayHome(id uint64) setup.Layout  { return setup.Layout(st.Layout.Relay(id)) }
func (st *Stage) clientsHome() setup.Layout         { return setup.Layout(st.Folder.Join("clients")) }

// Open returns the stage in a folder that Prepare wrote.
func Open(dir string) (*Stage, error) {
	st := &Stage{Folder: scenario.Folder(dir), Layout: setup.Layout(dir)}
	var err error
	if st.Scenario, err = scenario.Load(st.Folder.Scenario()); err != nil {
		return nil, err
	}
	st.Network, err = client.ReadNetwork(st.Layout.Network())
	return st, err
}

// KeeperArgs returns the arguments that start or restart a keeper. It keeps
// the openings of all the scenario's epochs, so that each can be exported.
func (st *Stage) KeeperArgs(id uint64) []string {
	args := []string{
		"keeper", "--network", st.keeperHome(id).Network(), "--genesis", st.Layout.Genesis(),
		"--keys", string(st.Layout.Keys(id)), "--data", st.Layout.Data(id),
	}
	if epochs := st.Scenario.Epochs; epochs > keeper.DefaultKeepOpenings {
		args = append(args, "--keep-openings", strconv.FormatUint(epochs, 10))
	}
	if command := st.Scenario.KeeperRunner; len(command) > 0 {
		args = append(args, "--runner", config.JoinWords(command))
	}
	return args
}

// RelayArgs returns the arguments that start or restart a relay.
func (st *Stage) RelayArgs(id uint64) []string {
	return []string{"relay", "--network", st.relayHome(id).Network(), "--keys", string(st.Layout.Relay(id))}
}

// SwarmArgs returns the arguments that start or restart a host process.
func (st *Stage) SwarmArgs(process int) []string {
	return append(st.clientArgs("swarm"), "--data", st.Folder.Join("hosts"), "--process", strconv.Itoa(process))
}

// ObserverArgs returns the arguments that start the observer.
func (st *Stage) ObserverArgs() []string { return st.clientArgs("observe") }

func (st *Stage) clientArgs(command string) []string {
	return []string{command, "--scenario", st.Folder.Scenario(), "--network", st.clientsHome().Network(), "--history", st.Folder.History()}
}

// leadIn lets steady hosts connect. They lose pay from the challenge on, and their own start is no fault of the network's.
const leadIn = 8 * time.Second

// Release lets epoch 1 begin, and holds the one after the scenario's last. It is safe to repeat.
func (st *Stage) Release(ctx context.Context, c *client.Client) error {
	return st.release(ctx, c, "release", st.Scenario.Epochs)
}

// ReleaseOne lets an epoch begin, and holds the next.
func (st *Stage) ReleaseOne(ctx context.Context, c *client.Client, epoch uint64) error {
	return st.release(ctx, c, fmt.Sprint("release-", epoch), epoch)
}

// Activate orders this program's rules, in a scenario that starts from an earlier release.
func (st *Stage) Activate(ctx context.Context, c *client.Client) error {
	return st.order(ctx, c, &pb.Order{Id: "activate", Upgrade: &pb.Upgrade{Version: protocol.Version, Epoch: scenario.RolloutEpochs}})
}

func (st *Stage) release(ctx context.Context, c *client.Client, id string, last uint64) error {
	if st.Scenario.SteadyWork && !st.Scenario.ColdStart {
		wake.Sleep(ctx, leadIn, nil)
	}
	if err := st.lease(ctx, c); err != nil {
		return err
	}
	return st.order(ctx, c, &pb.Order{Id: id, Epoch: 1, HoldEpoch: new(last + 1)})
}

// Prolong lets epochs go on after the scenario's last.
func (st *Stage) Prolong(ctx context.Context, c *client.Client) error {
	return st.order(ctx, c, &pb.Order{Id: "prolong", Epoch: st.Scenario.Epochs, HoldEpoch: new(uint64(0))})
}

// OrderChanges orders each change as soon as the epoch before it is open.
func (st *Stage) OrderChanges(ctx context.Context, c *client.Client, status *monitor.Monitor, ordered func(scenario.Change)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return st.orderClasses(ctx, c, status) })
	group.Go(func() error { return st.orderPuzzles(ctx, c, status, ordered) })
	return group.Wait()
}

func awaitEpochBefore(ctx context.Context, status *monitor.Monitor, epoch uint64) error {
	return status.Await(ctx, func(view monitor.View) bool { return view.Open.GetNumber() >= epoch-1 })
}

func (st *Stage) orderPuzzles(ctx context.Context, c *client.Client, status *monitor.Monitor, ordered func(scenario.Change)) error {
	for _, change := range st.Scenario.Changes {
		if err := awaitEpochBefore(ctx, status, change.Epoch); err != nil {
			return err
		}
		if err := st.Change(ctx, c, change.Epoch); err != nil {
			return err
		}
		ordered(change)
	}
	return nil
}

// Change orders the parameters that the scenario gives an epoch. The epoch before it must be open.
func (st *Stage) Change(ctx context.Context, c *client.Client, epoch uint64) error {
	params := st.Scenario.ParamsIn(epoch)
	return st.order(ctx, c, &pb.Order{Id: fmt.Sprint("change-", epoch), Epoch: epoch - 1, Params: params, Module: st.Scenario.ModuleIn(epoch)})
}

// Remover returns a function that orders a keeper's removal.
func (st *Stage) Remover(c *client.Client) func(context.Context, uint64) error {
	return func(ctx context.Context, id uint64) error {
		signer, keyErr := setup.LoadOperator(st.Layout.OperatorKey(), st.Network)
		genesis, err := setup.LoadGenesis(st.Layout.Genesis(), st.Network)
		if err = errors.Join(keyErr, err); err == nil {
			_, _, err = operator.Operator{Client: c, Signer: signer}.ChangeKeepers(ctx, operator.Change{Leave: id, Genesis: genesis})
		}
		return err
	}
}

func (st *Stage) order(ctx context.Context, c *client.Client, order *pb.Order) error {
	signer, err := setup.LoadOperator(st.Layout.OperatorKey(), st.Network)
	if err != nil {
		return err
	}
	now, err := c.GetSettings(ctx, new(pb.GetSettingsRequest))
	if err != nil {
		return err
	}
	order.Epoch, order.SeenIndex = max(order.GetEpoch(), now.GetEpoch().GetNumber()), now.GetIndex()
	if _, err := c.CarryOut(ctx, &pb.PostOrderRequest{Order: signer.Order(order)}); err != nil {
		return fmt.Errorf("post the order %q: %w", order.GetId(), err)
	}
	return nil
}
