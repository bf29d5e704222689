package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/support/version"
	"kestrelgrid.example/assay/protocol"
)

func init() { root.AddCommand(versionCommand()) }

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print this program's version, and that of the formats it reads", Args: cobra.NoArgs}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		v := struct {
			Version  string `json:"version"`
			Format   int    `json:"format"`
			Go       string `json:"go"`
			Platform string `json:"platform"`
		}{version.String(), protocol.Version, runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
		if *asJSON {
			return printJSON(cmd, v)
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "assay %s (format %d, %s, %s)\n", v.Version, v.Format, v.Go, v.Platform)
		return err
	}
	return cmd
}
