package main

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// outputOf runs one command by itself and returns its standard output.
func outputOf(cmd *cobra.Command, args ...string) (string, error) {
	var out strings.Builder
	cmd.SetOut(&out)
	cmd.SetErr(io.Discard)
	cmd.SetArgs(append([]string{}, args...))
	err := cmd.Execute()
	return out.String(), err
}

func drawFromCSV(t *testing.T, csv string, args ...string) (string, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "hosts.csv")
	if err := os.WriteFile(path, []byte(csv), 0o600); err != nil {
		t.Fatal(err)
	}
	return outputOf(committeeCommand(), append(args, "--weights", path)...)
}

const threeHosts = "name,weight\nann,10\nbob,30\ncat,60\n"

func TestCommitteeCommandDependsOnAllButRowOrder(t *testing.T) {
	slots := func(csv, seed, participant string) []string {
		out, err := drawFromCSV(t, csv, "--json", "--seed", seed, "--participant", participant)
		var result map[string][]string
		if err != nil || json.Unmarshal([]byte(out), &result) != nil || len(result["slots"]) != 128 {
			t.Fatalf("got %q, %v", out, err)
		}
		return result["slots"]
	}
	base := slots(threeHosts, "5eed", "ann")
	if names := slices.Compact(slices.Sorted(slices.Values(base))); !slices.Equal(names, []string{"ann", "bob", "cat"}) {
		t.Errorf("the slots are held by %q", names)
	}
	if !slices.Equal(base, slots("name,weight\ncat,60\nann,10\nbob,30\n", "0x5EED", "ann")) {
		t.Error("row order or the seed's spelling changed the committee")
	}
	for change, other := range map[string][]string{
		"seed":                slots(threeHosts, "5eee", "ann"),
		"participant":         slots(threeHosts, "5eed", "bob"),
		"split of same total": slots("name,weight\nann,11\nbob,29\ncat,60\n", "5eed", "ann"),
	} {
		if slices.Equal(base, other) {
			t.Errorf("another %s gave the same committee", change)
		}
	}
}

func TestCommitteeCommandListsValidators(t *testing.T) {
	out, err := drawFromCSV(t, "name,weight\nann,7\n", "--seed", "00", "--participant", "ann")
	if err != nil || !strings.Contains(strings.Join(strings.Fields(out), " "), "ann 128 100% 1 of 1 hosts") {
		t.Errorf("got %q, %v", out, err)
	}
}

func TestCommitteeCommandRefusesBadInput(t *testing.T) {
	for _, c := range []struct{ csv, seed, participant, want string }{
		{threeHosts, "xyz", "ann", `--seed "xyz" is not hex`},
		{threeHosts, "", "ann", `--seed "" is not hex`},
		{threeHosts, "00", "dan", `--participant "dan" is not a name in`},
		{"name,weight\nann,9223372036854775807\nbob,1\n", "00", "ann", "hosts.csv: line 3: weight 1 takes the total above"},
	} {
		_, err := drawFromCSV(t, c.csv, "--seed", c.seed, "--participant", c.participant)
		if err == nil || !strings.Contains(err.Error(), c.want) || exitCode(err) != exitBadInput {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}
