package buildtest

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

var guardComment = regexp.MustCompile(`(?m)//.* guard: ([a-z-]+)$`)

// source is a parsed Go file.
type source struct {
	path, text string
	tree       *ast.File
	lines      *token.File
}

// guard is a marked line.
type guard struct {
	*source
	line int
}

// findGuards returns the marked lines under root by their names, leaving out tests.
func findGuards(root string) (map[string]guard, error) {
	guards := map[string]guard{}
	return guards, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if path == filepath.Join(root, "verifier") {
			return fs.SkipDir // its build makes and removes many files
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := os.ReadFile(path)
		if err != nil || !strings.Contains(string(text), " guard: ") {
			return err
		}
		return addGuards(guards, &source{path: path, text: string(text)})
	})
}

func addGuards(guards map[string]guard, s *source) (err error) {
	files := token.NewFileSet()
	if s.tree, err = parser.ParseFile(files, s.path, s.text, parser.SkipObjectResolution); err != nil {
		return err
	}
	s.lines = files.File(s.tree.Pos())
	for _, at := range guardComment.FindAllStringSubmatchIndex(s.text, -1) {
		name := s.text[at[2]:at[3]]
		if other, taken := guards[name]; taken {
			return fmt.Errorf("the guard %s is in %s and in %s", name, other.path, s.path)
		}
		guards[name] = guard{s, s.lines.Line(s.lines.Pos(at[0]))}
	}
	return nil
}
