// Command bench measures Assay against its peers. The scripts in bench/ build and run it.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/setup/config"
)

func main() {
	root := &cobra.Command{Use: "bench", Short: "Measure Assay against its peers", SilenceUsage: true, SilenceErrors: true}
	root.SetOut(os.Stdout)
	root.AddCommand(compareCommand(), everyoneCommand(), keeperCommand())
	config.Decimal(root)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}
