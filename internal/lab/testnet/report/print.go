package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// notableShare is the accepted hosts' share of the weight below which it is printed.
const notableShare = 0.9

// Print writes a report for people to read.
func Print(w io.Writer, r *Report) {
	for _, e := range r.Epochs {
		fmt.Fprintf(w, "Epoch %d, settled %.1f s after its seal\n", e.Epoch, e.SettledS)
		fmt.Fprintf(w, "  honest claims  %s\n", e.Honest.describe())
		fmt.Fprintf(w, "  fake claims    %s\n", e.Fake.describe())
		fmt.Fprintf(w, "  bonds lost     %d by cheats, %d by honest hosts\n", e.CheatsPunished, e.HonestHostsPunished)
		if e.HonestHostsWithoutClaim > 0 {
			fmt.Fprintf(w, "  missed out     %d honest hosts have no claim in the seal\n", e.HonestHostsWithoutClaim)
		}
		if share := e.AttackerWeightShare; share.Before > 0 {
			fmt.Fprintf(w, "  colluders      %.1f%% of the weight before, %.1f%% after\n", 100*share.Before, 100*share.After)
		}
		if share := e.AcceptedWeightShare; share.Before < notableShare {
			fmt.Fprintf(w, "  next table     accepted hosts hold %.1f%% of the weight before, %.1f%% after\n", 100*share.Before, 100*share.After)
		}
		fmt.Fprintf(w, "  honest pay     %.3f%% lost, and %.3f%% by the host that lost most\n", 100*e.HonestPayLost, 100*e.HonestPayLostWorst)
		if e.HonestPayLostWorst > 0 {
			fmt.Fprintf(w, "  by cause       %s\n", e.HonestPayLostBy.Describe(e.HonestCalmPay))
		}
		fmt.Fprintf(w, "  seal to final  %s\n", e.HonestFinalS.seconds())
		fmt.Fprintf(w, "  to the verdict %s\n", e.HonestVerdictS.seconds())
		fmt.Fprintf(w, "  keepers        ran %.1f%% of the samples, and used %.2f ms of CPU a host\n", 100*e.KeeperSampleShare, e.KeeperCPUMSPerHost)
		fmt.Fprintf(w, "  ballots        %d, acknowledged in p50 %.0f ms, p99 %.0f ms\n", e.Ballots, e.AckMS.P50, e.AckMS.P99)
		fmt.Fprintf(w, "  longest wait   %.0f ms for the answer to a post\n", e.WorstAckMS)
		fmt.Fprintf(w, "  votes          %s\n", listCounts(e.Fates))
	}
	if r.ConnectionsPerHost >= 1 {
		fmt.Fprintf(w, "Connections accepted: %d, or %.2f for each host\n", r.HostConnections, r.ConnectionsPerHost)
	}
	fmt.Fprintln(w, "Promises")
	width := 0
	for _, p := range r.Promises {
		width = max(width, len(p.Promise))
	}
	for _, p := range r.Promises {
		state := "kept"
		if p.Violations > p.Unproven {
			state = "BROKEN"
		} else if p.Unproven > 0 {
			state = "NOT SHOWN"
		}
		fmt.Fprintf(w, "  %-*s %-29s %-9s %9d observations\n", width, p.Promise, p.Name, state, p.Checked)
		for _, v := range r.Violations {
			if v.Promise == p.Promise {
				fmt.Fprintf(w, "      %s\n", v.Detail)
			}
		}
	}
}

func (s Spread) seconds() string {
	return fmt.Sprintf("p50 %.2f s, p99 %.2f s, max %.2f s", s.P50, s.P99, s.Max)
}

func (c Claims) describe() string {
	text := fmt.Sprintf("%d: %s", c.Claims,
		listCounts(map[string]int{"refused": c.Refused, "passed": c.Passed, "failed": c.Failed, "undecided": c.Undecided}))
	switch {
	case c.Claims == 0:
		return "none"
	case c.Undecided > 0:
		return fmt.Sprintf("%s, then %s", text, listCounts(map[string]int{"upheld": c.Upheld, "rejected": c.Rejected, "abandoned": c.Abandoned}))
	}
	return text
}

// listCounts lists the counts that are not zero, in order of name.
func listCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] > 0 {
			parts = append(parts, fmt.Sprint(counts[name], " ", strings.ReplaceAll(name, "_", " ")))
		}
	}
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}
