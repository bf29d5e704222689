package scenario

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

// locateRunners makes each runner name its program by a path that holds in any folder.
func (s *Scenario) locateRunners(dir string) error {
	return cmp.Or(locateProgram(dir, "hosts.runner", s.Hosts.Runner), locateProgram(dir, "keeper_runner", s.KeeperRunner))
}

func locateProgram(dir, key string, command []string) error {
	if len(command) == 0 {
		return nil
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	program := command[0]
	if strings.ContainsRune(program, filepath.Separator) {
		program = locateFile(dir, program)
	}
	command[0], err = exec.LookPath(program)
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

// RunnerCommand returns the program and arguments of a host's runner, or nil if it has none.
// In a runner group that is the given assay program, which serves the group's module.
func (h Host) RunnerCommand(assay string) []string {
	if h.Group == nil || h.Group.Behaviour != Runner {
		return h.scenario.Hosts.Runner
	}
	return []string{assay, "puzzle", "serve", h.scenario.modules[h.Group.Serves].path}
}
