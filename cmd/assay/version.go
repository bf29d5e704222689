package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/protocol"
)

// release is set by the linker in a release build.
var release string

func init() { root.AddCommand(versionCommand()) }

func version() string {
	var module string
	if build, ok := debug.ReadBuildInfo(); ok {
		module = build.Main.Version
	}
	return cmp.Or(release, module)
}

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print this program's version, and that of the formats it reads", Args: cobra.NoArgs}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		v := struct {
			Version  string `json:"version"`
			Format   int    `json:"format"`
			Go       string `json:"go"`
			Platform string `json:"platform"`
		}{version(), protocol.Version, runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
		if *asJSON {
			return printJSON(cmd, v)
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "assay %s (format %d, %s, %s)\n", v.Version, v.Format, v.Go, v.Platform)
		return err
	}
	return cmd
}
