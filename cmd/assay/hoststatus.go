package main

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// hostStatus is what `assay host status --json` prints. Unless it is connected, only the folder's part and the advice are set.
type hostStatus struct {
	Key     string `json:"key"`
	Network string `json:"network"`
	// Running says that a process holds the folder, and Connected that keepers answered this command.
	Running   bool `json:"running"`
	Connected bool `json:"connected"`
	Leaving   bool `json:"leaving"`

	Epoch   uint64 `json:"epoch"`
	Phase   string `json:"phase"`
	Shadow  bool   `json:"shadow"`
	Name    string `json:"name"`
	Owner   string `json:"owner"`
	Class   string `json:"class"`
	Trial   bool   `json:"trial"`
	Ban     string `json:"ban"`
	Absence string `json:"absence"`
	// Score is its claim in the open epoch.
	Score    uint64 `json:"score"`
	Weight   uint64 `json:"weight"`
	Held     uint64 `json:"held"`
	Earnings uint64 `json:"earnings"`
	Payable  uint64 `json:"payable"`

	Recent explain.Recent `json:"recent"`
	Advice []string       `json:"advice"`
}

func hostStatusCommand(f *hostFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say how this host is doing, what it has lost lately, and what to do",
		Long: fmt.Sprintf(`Say how this host is doing, what it was paid and lost in the last %d epochs, and what to do.
It changes nothing, and needs no flag in the host's folder or beside it. It exits with 3 if the network does not answer.`, explain.RecentEpochs),
		Args: cobra.NoArgs,
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("dir") && !exists(f.keyPath()) && exists(keys.HostFile) {
			f.dir = "."
		}
		m, err := f.open()
		if err != nil {
			return err
		}
		defer m.client.Close()
		s, err := m.folderStatus()
		if err != nil {
			return err
		}
		unread := s.readRecord(cmd.Context(), m)
		if *asJSON {
			return errors.Join(unread, printJSON(cmd, s))
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), s.screen())
		return errors.Join(unread, err)
	}
	return cmd
}

func (m *machine) folderStatus() (s *hostStatus, err error) {
	s = &hostStatus{Key: hex.EncodeToString(m.signer.Public()), Network: m.client.Network().GetName(), Advice: []string{}}
	s.Recent.Losses = []explain.RecentLoss{}
	if s.Running, err = m.isRunning(); err != nil {
		return nil, err
	}
	if s.Leaving, err = host.Leaving(m.dir, m.signer.Network); err != nil {
		return nil, err
	}
	s.adviseIf(s.Leaving, "It has been told to leave, so it makes no claim. `assay host join` brings it back.")
	s.adviseIf(!s.Running && !s.Leaving, "No process runs in this folder. Start it with `assay host`.")
	elsewhere := m.checkRunningNetwork()
	s.adviseIf(elsewhere != nil, "It earns nothing here, as %v.", elsewhere)
	return s, nil
}

func (s *hostStatus) adviseIf(applies bool, format string, args ...any) {
	if applies {
		s.Advice = append(s.Advice, fmt.Sprintf(format, args...))
	}
}

func (s *hostStatus) readRecord(ctx context.Context, m *machine) error {
	now, err := m.hasty.Watch(ctx, &pb.WatchRequest{Host: m.signer.Public(), Rules: protocol.Version})
	if err == nil {
		s.Recent, err = explain.ReadRecent(ctx, m.hasty, m.signer.Public(), now.GetEpoch().GetNumber())
	}
	var settings *pb.GetSettingsResponse
	if err == nil {
		settings, err = m.hasty.GetSettings(ctx, new(pb.GetSettingsRequest))
	}
	if err != nil {
		s.adviseIf(client.Retryable(err), "The network does not answer. Check this machine's link, and then ask the market's operator.")
		s.adviseIf(!client.Retryable(err), "The keepers say: %v.", err)
		return err
	}
	e, standing, a := now.GetEpoch(), now.GetStanding(), now.GetStanding().GetAccount()
	params := cmp.Or(protocol.ClassParams(e, a.GetClass()), e.GetParams())
	s.Connected, s.Epoch, s.Phase, s.Shadow = true, e.GetNumber(), pb.Word(e.GetPhase()), params.GetShadow()
	s.Name, s.Owner, s.Class, s.Trial = a.GetName(), hex.EncodeToString(a.GetOwner()), protocol.ClassName(a.GetClass()), params.GetTrial()
	s.Score, s.Weight, s.Absence = standing.GetScore(), a.GetWeight(), explain.Absence(a.GetAbsence())
	s.Held, s.Earnings, s.Payable = protocol.Total(a), a.GetEarnings(), protocol.Payable(a)
	if settings.GetPayoutDelayMs() > 0 && s.Owner == "" {
		s.Payable = min(s.Payable, protocol.Due(a))
		s.adviseIf(a != nil && a.GetPayee().GetAddress()+a.GetPayee().GetNextAddress() == "", "It has no payout address, so no payout reaches it. Give one with `assay host address`.")
	}
	if standing.GetBan() != nil {
		s.Ban = protocol.DescribeBan(m.signer.Public(), standing.GetBan())
	}
	outdated, replaced := host.CheckRules(e), host.CheckSigner(m.signer, a)
	s.adviseIf(outdated != nil, "It cannot work, as %v. Install the release that the market names.", outdated)
	s.adviseIf(replaced != nil, "It cannot work, as %v. Ask its owner.", replaced)
	s.adviseIf(s.Ban != "", "Only the market's operator can lift the ban. The funds stay the host's.")
	s.adviseOnFunds(params, a, m.flags.limits.Restake)
	s.Advice = append(s.Advice, s.Recent.Advice()...)
	return nil
}

func (s *hostStatus) adviseOnFunds(params *pb.Params, a *pb.Account, restakes bool) {
	s.adviseIf(a == nil && !s.Leaving, "The key has no account. Give it to the market's operator, who admits it with a deposit.")
	if a == nil {
		return
	}
	capital, wanted := protocol.Capital(params, a), max(params.GetMinScore(), s.Recent.Score)
	if restakes {
		capital = protocol.Stakeable(a)
	}
	needed := protocol.Stake(params, wanted)
	s.adviseIf(capital < needed && !s.Leaving, "A score of %d needs a stake of %d, and it has %d for that. Add to its deposit.", wanted, needed, capital)
	s.adviseIf(a.GetPayee().GetFrozen(), "Its payouts are frozen. Ask the market's operator.")
	s.adviseIf(a.GetPayee().GetNextAddress() != "", "Its payout address is about to change. If you did not ask for that, run `assay host close`.")
}

func (s *hostStatus) screen() string {
	var text strings.Builder
	row := func(label string, lines ...string) {
		for _, line := range lines {
			if line != "" {
				fmt.Fprintf(&text, "%-9s%s\n", label, line)
				label = ""
			}
		}
	}
	either := func(first bool, a, b string) string {
		if first {
			return a
		}
		return b
	}
	row("host", s.Name, s.Key)
	row("process", either(s.Running, "running", "NOT running"))
	row("network", fmt.Sprintf("%q %s", s.Network, either(s.Connected, fmt.Sprintf("is connected; epoch %d, phase %s", s.Epoch, s.Phase), "is NOT connected")))
	if r := s.Recent; s.Connected {
		row("shadow", either(s.Shadow, explain.Shadow, ""))
		row("BANNED", s.Ban)
		row("owner", s.Owner)
		row("class", s.Class+either(s.Trial, ", a trial, which pays nothing", ""))
		row("absence", s.Absence)
		row("score", either(s.Score > 0, fmt.Sprintf("%d in this epoch", s.Score), "no claim in this epoch so far")+
			either(r.Score > 0, fmt.Sprintf("; %d accepted in epoch %d", r.Score, r.ScoreEpoch), ""))
		row("weight", fmt.Sprint(s.Weight))
		row("funds", fmt.Sprintf("%d held", s.Held)+
			either(s.Owner == "", fmt.Sprintf("; %d of earnings, of which %d can be paid now", s.Earnings, s.Payable), "; its earnings go to its owner"))
		row("pay", either(r.Last == 0, "no epoch has settled yet", fmt.Sprintf("%d of rewards, %d of fees and %d burnt in epochs %d to %d, of which %d accepted its claim",
			r.Rewards, r.Fees, r.Burnt, r.First, r.Last, r.Accepted)))
		lost := []string{either(len(r.Losses) == 0, "nothing", "")}
		for _, l := range r.Losses {
			lost = append(lost, l.Describe())
		}
		row("lost", lost...)
	}
	row("to do", append([]string{either(len(s.Advice) == 0, "nothing", "")}, s.Advice...)...)
	return text.String()
}
