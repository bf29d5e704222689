package scenario

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

// moduleFile is a module that the scenario names.
type moduleFile struct {
	path, kind string
	content    []byte
}

// puzzleNames returns all the keys that may name a module's file.
func (s *Scenario) puzzleNames() []*string {
	names := []*string{&s.Puzzle.Kind}
	for i := range s.Changes {
		names = append(names, &s.Changes[i].Kind)
	}
	for i := range s.Classes {
		names = append(names, &s.Classes[i].Kind)
	}
	for i := range s.Groups {
		names = append(names, &s.Groups[i].Serves)
	}
	return names
}

// readModules reads the modules that the scenario names. It refuses one that no keeper
// would take. One that fails on its units is allowed, since that is a fault worth playing.
func (s *Scenario) readModules(dir string) error {
	for _, name := range s.puzzleNames() {
		if puzzle.IsModule(*name) {
			return fmt.Errorf("name a module by its file, not as %q", *name)
		}
		if !load.IsFile(*name) {
			continue
		}
		path := locateFile(dir, *name)
		content, err := load.ReadFile(path)
		if err != nil {
			return err
		}
		kind := puzzle.ModuleKind(content)
		if _, err := load.Module(context.Background(), kind, load.From(content)); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if s.modules == nil {
			s.modules = map[string]moduleFile{}
		}
		s.modules[*name] = moduleFile{path, kind, content}
	}
	return nil
}

// locateFile returns the path of a file that a scenario in dir names.
func locateFile(dir, name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(dir, name)
}

// kindOf returns what the network's settings call a puzzle that the scenario names.
func (s *Scenario) kindOf(name string) string {
	if file, isModule := s.modules[name]; isModule {
		return file.kind
	}
	return name
}

// ModuleIn returns the module of an epoch's puzzle, or nil if that is built in.
func (s *Scenario) ModuleIn(epoch uint64) []byte {
	now, _ := s.puzzleIn(epoch)
	return s.modules[now.Kind].content
}

// saveModules copies a scenario's modules into the folder, and makes it name the copies.
func (f Folder) saveModules(s *Scenario) error {
	s.Changes, s.Groups, s.Classes = slices.Clone(s.Changes), slices.Clone(s.Groups), slices.Clone(s.Classes)
	for _, name := range s.puzzleNames() {
		file, isModule := s.modules[*name]
		if !isModule {
			continue
		}
		_, hash, _ := strings.Cut(file.kind, ":")
		*name = hash + ".wasm"
		if err := os.WriteFile(f.Join(*name), file.content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
