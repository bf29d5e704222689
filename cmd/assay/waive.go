package main

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/internal/operator"
)

// waiver names the safeguards that the operator does without.
type waiver []string

// addFlag gives a command --waive. The environment can hold a standing one.
func (w *waiver) addFlag(cmd *cobra.Command) {
	standing := strings.FieldsFunc(os.Getenv("ASSAY_WAIVE"), func(r rune) bool { return r == ',' })
	cmd.Flags().StringSliceVar((*[]string)(w), "waive", standing, "risk losing money without these `safeguards`: backup, delay or evidence (environment: ASSAY_WAIVE)")
}

// leaves returns the safeguards that are not waived.
func (w waiver) leaves() ([]operator.Safeguard, error) {
	for _, name := range w {
		if !slices.Contains(operator.Safeguards, operator.Safeguard(name)) {
			return nil, fmt.Errorf("--waive and ASSAY_WAIVE take any of %v, not %q", operator.Safeguards, name)
		}
	}
	isWaived := func(s operator.Safeguard) bool { return slices.Contains(w, string(s)) }
	return slices.DeleteFunc(slices.Clone(operator.Safeguards), isWaived), nil
}
