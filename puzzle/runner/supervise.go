package runner

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/puzzle/trust"
)

const (
	// A runner that has failed is started again after a pause, which doubles each time.
	firstPause = time.Second

	advice = "This machine does without it meanwhile. Try it with `assay puzzle check --runner`."
)

// Supervise keeps a runner going for one epoch, which ends with ctx. run starts the program, and returns why that is
// of no more use. It is called again whenever the program has crashed, hung or broken the protocol.
func Supervise(ctx context.Context, log *slog.Logger, run func() error) {
	for pause := firstPause; ; pause *= 2 {
		err := run()
		switch {
		case ctx.Err() != nil, errors.Is(err, context.Canceled):
			return
		case errors.Is(err, ErrWrong), errors.Is(err, trust.ErrOutvoted), errors.Is(err, trust.ErrSlower):
			log.Error("the runner is not used in this epoch", "why", err, "advice", advice)
			return
		}
		log.Warn("the runner failed", "why", err, "restart_in", pause, "advice", advice)
		if !wake.Sleep(ctx, pause, nil) {
			return
		}
	}
}
