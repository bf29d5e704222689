package config

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	numberType = regexp.MustCompile(`^(u?int|float)\d*$`)
	// decimalNumber's groups hold the sign, and the rest without its leading zeros.
	decimalNumber = regexp.MustCompile(`^([+-]?)[0_]*((?:\d[\d_]*(?:\.\d*)?|\.\d+)(?:[eE][+-]?\d+)?)$`)
)

// Decimal makes every numeric flag of a command and its subcommands read
// decimal only. Left alone, pflag takes 010 for octal.
func Decimal(cmd *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{cmd.Flags(), cmd.PersistentFlags()} {
		flags.VisitAll(func(f *pflag.Flag) {
			if numberType.MatchString(f.Value.Type()) {
				f.Value = decimal{f.Value}
			}
		})
	}
	for _, sub := range cmd.Commands() {
		Decimal(sub)
	}
}

// decimal is a numeric flag's value that takes no other base.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	parts := decimalNumber.FindStringSubmatch(text)
	if parts == nil {
		return errors.New("write it as a plain decimal number")
	}
	return d.Value.Set(parts[1] + parts[2])
}
