package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAURLIsRefusedWhereAPathIsExpected(t *testing.T) {
	const url = "s3://127.0.0.1:1/assay"
	settings := fileHolding(t, `data = "`+url+`"`)
	here := t.TempDir()
	t.Chdir(here)
	for _, line := range []string{
		"keeper backup --data data s3:/bucket",
		"keeper backup --config " + settings + " backup",
		"keeper backup --config URL backup",
		"keeper restore --data data s3:/bucket",
		"keeper restore --data URL backup",
		"keeper --keys keys --data URL",
		"init --from-backup s3:/bucket --deal 127.0.0.1:7410",
		"init --dir URL --hosts hosts.csv --deal 127.0.0.1:7410",
		"host init --dir URL",
		"keys new URL",
		"export --epoch 1 --out URL",
		"earnings --out URL",
		"debit --id a --receipt URL alpha 1",
		"audit URL",
		"audit --receipt a --receipt URL epoch-1",
		"status --network URL",
		"params --puzzle URL.wasm",
	} {
		top := &cobra.Command{Use: "assay", SilenceErrors: true, SilenceUsage: true}
		top.AddCommand(keeperCommand(), initCommand(), hostCommand(), keysCommand(), exportCommand(),
			earningsCommand(), debitCommand(), auditCommand(), statusCommand(), paramsCommand())
		top.SetOut(io.Discard)
		top.SetArgs(strings.Fields(strings.ReplaceAll(line, " URL", " "+url)))
		err := execute(t.Context(), top)
		if err == nil || exitCode(err) != exitBadInput || !strings.Contains(err.Error(), "s3://... is a URL") {
			t.Errorf("%s gives %v", line, err)
		}
	}
	if left, _ := os.ReadDir(here); len(left) > 0 {
		t.Errorf("the commands left %v", left)
	}
}
