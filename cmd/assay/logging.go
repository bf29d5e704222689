package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
)

// logging is the value of a node's --log-level and --log-format flags.
type logging struct{ level, format string }

// logFlags gives a command that runs a node the flags for its log.
func logFlags(cmd *cobra.Command) *logging {
	l := new(logging)
	cmd.Flags().StringVar(&l.level, "log-level", "info", "debug, info, warn or error")
	cmd.Flags().StringVar(&l.format, "log-format", "text", "text or json")
	return l
}

// logger returns a logger that writes to standard error. It also becomes the
// process's default, so that every line of the log has one format.
func (l *logging) logger(cmd *cobra.Command) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(l.level)); err != nil {
		return nil, fmt.Errorf("--log-level is debug, info, warn or error, not %q", l.level)
	}
	var logger *slog.Logger
	switch options := (&slog.HandlerOptions{Level: level}); l.format {
	case "text":
		logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options))
	case "json":
		logger = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options))
	default:
		return nil, fmt.Errorf("--log-format is text or json, not %q", l.format)
	}
	slog.SetDefault(logger)
	return logger, nil
}
