package stall

import (
	"context"

	"kestrelgrid.example/assay/internal/keeper/checkers"
	"kestrelgrid.example/assay/vote"
)

// What a checker does while its stall folder has the file. Its Loop is its computing, which hangs while its link has a pulse.
const (
	// Wrong makes every output wrong, as a broken machine might.
	Wrong Part = "wrong"
	// Lenient answers with the claimant's own outputs, as an accomplice would.
	Lenient Part = "lenient"
)

// Checker returns how a checker with a stall folder computes. It is nil for no folder.
func Checker(dir string) checkers.Compute {
	if dir == "" {
		return nil
	}
	return func(c *vote.Checker, ctx context.Context, checks []vote.Check) error {
		Waiter(ctx, dir, Loop)()
		err := c.Run(ctx, checks)
		wrong, lenient := Stalled(dir, Wrong), Stalled(dir, Lenient)
		for _, check := range checks {
			if lenient && check.Opened != nil {
				*check.Into = *check.Opened
			}
			for sample := range check.Samples.Each() {
				if wrong {
					check.Into.At(sample)[0]++
				}
			}
		}
		return err
	}
}
