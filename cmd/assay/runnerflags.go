package main

import (
	"fmt"

	"github.com/spf13/pflag"

	"kestrelgrid.example/assay/puzzle/runner"
)

// runnerFlags name the runner of a host, a keeper or an audit.
type runnerFlags struct {
	program string
	copies  int
	class   classFlag
}

func (f *runnerFlags) addFlags(flags *pflag.FlagSet, usage string) {
	flags.StringVar(&f.program, "runner", "", usage)
	flags.IntVar(&f.copies, "runner-copies", 0, "run this many copies of it, such as 1 for a GPU (default one a core)")
}

// addClassFlag is for a program that runs the samples of all classes.
func (f *runnerFlags) addClassFlag(flags *pflag.FlagSet) {
	flags.Var(&f.class, "runner-class", "the class whose module the runner is for (default main)")
}

func (f *runnerFlags) config() (runner.Config, error) {
	if f.copies < 0 {
		return runner.Config{}, fmt.Errorf("--runner-copies cannot be %d", f.copies)
	}
	command, err := runnerCommand(f.program)
	return runner.Config{Command: command, Copies: f.copies}, err
}
