package host

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var logsWarning = regexp.MustCompile(`(?i)log(ger)?\.(Warn|Error|Log)(Context)?$`)

func TestEveryWarningHasAdvice(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"*.go", "*/*.go", "../../puzzle/runner/*.go", "../../cmd/assay/host*.go", "../../cmd/assay/output.go"} {
		paths, err := filepath.Glob(pattern)
		if len(paths) == 0 {
			t.Fatalf("no file matches %s: %v", pattern, err)
		}
		for _, path := range paths {
			if !strings.HasSuffix(path, "_test.go") {
				wantAdviceIn(t, path)
			}
		}
	}
}

func wantAdviceIn(t *testing.T, path string) {
	t.Helper()
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	isAdvice := func(e ast.Expr) bool { return types.ExprString(e) == `"advice"` }
	for node := range ast.Preorder(file) {
		call, ok := node.(*ast.CallExpr)
		if ok && logsWarning.MatchString(types.ExprString(call.Fun)) && !slices.ContainsFunc(call.Args, isAdvice) {
			t.Errorf("%s: this warning has no advice", files.Position(call.Pos()))
		}
	}
}
