package buildtest

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/format"
	"go/parser"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Mutation is one change to the line that a guard marks, or a new file.
type Mutation struct{ guard, pattern, code, newFile string }

// Add lays a file over the package that has a guard, for code that is too long for a Rewrite.
func Add(guard, name, code string) Mutation { return Mutation{guard: guard, code: code, newFile: name} }

// Rewrite replaces the first, and so the largest, expression or statement on the line that has
// the pattern's shape. In a pattern, $name stands for any expression. The new code may use:
//
//	$name     what that part of the pattern matched
//	$0        all that the pattern matched
//	$1, $2    the parameters of the function around the line, and $recv its receiver
//	${guard}  the first expression on another guard's line, such as the name that it declares
//	inject.X  anything from the package inject
func Rewrite(guard, pattern, code string) Mutation {
	return Mutation{guard: guard, pattern: pattern, code: code}
}

// Drop skips the statement that starts on the line.
func Drop(guard string) Mutation { return Rewrite(guard, "", "if false { $0 }") }

// Never makes the line's condition false.
func Never(guard string) Mutation { return Rewrite(guard, "$a", "false && ($a)") }

// Always makes the line's condition true.
func Always(guard string) Mutation { return Rewrite(guard, "$a", "true || ($a)") }

// Before runs statements before the line's own. If the line declares a function, they start its body.
func Before(guard, code string) Mutation { return Rewrite(guard, "", code+"\n$0") }

const (
	injectImport = `; import "kestrelgrid.example/assay/internal/lab/buildtest/inject"`
	// wildcard takes the place of $ in a pattern, so that it parses as Go.
	wildcard = "_wild_"
)

// edit replaces a range of a file's bytes.
type edit struct {
	from, to int
	code     string
}

// mutate returns the new text of each file under root that the mutations change.
func mutate(root string, mutations []Mutation) (map[string][]byte, error) {
	if len(mutations) == 0 {
		return nil, nil
	}
	guards, err := findGuards(root)
	if err != nil {
		return nil, err
	}
	edits, files := map[*source][]edit{}, map[string][]byte{}
	for _, m := range mutations {
		at, found := guards[m.guard]
		if !found {
			return nil, fmt.Errorf(`no line ends in "guard: %s"; put that comment back on the code that does its job`, m.guard)
		}
		if m.newFile != "" {
			files[filepath.Join(filepath.Dir(at.path), m.newFile)] = []byte(m.code)
			continue
		}
		e, err := m.edit(at, guards)
		if err != nil {
			return nil, fmt.Errorf("%s, guard %s: %w", at.path, m.guard, err)
		}
		edits[at.source] = append(edits[at.source], e)
	}
	for s, list := range edits {
		if files[s.path], err = s.apply(list); err != nil {
			return nil, fmt.Errorf("%s, once mutated: %w", s.path, err)
		}
	}
	return files, nil
}

func (s *source) apply(edits []edit) ([]byte, error) {
	if slices.ContainsFunc(edits, func(e edit) bool { return strings.Contains(e.code, "inject.") }) {
		end := s.lines.Offset(s.tree.Name.End())
		edits = append(edits, edit{end, end, injectImport})
	}
	slices.SortStableFunc(edits, func(a, b edit) int { return cmp.Compare(a.from, b.from) })
	var text string
	done := 0
	for _, e := range edits {
		if e.from < done {
			return nil, fmt.Errorf("two mutations change the code at byte %d", e.from)
		}
		text, done = text+s.text[done:e.from]+e.code, e.to
	}
	return format.Source([]byte(text + s.text[done:]))
}

func (m Mutation) edit(at guard, guards map[string]guard) (e edit, err error) {
	node, names, err := at.find(m.pattern)
	if err != nil {
		return e, err
	}
	e.from, e.to = at.lines.Offset(node.Pos()), at.lines.Offset(node.End())
	if function, ok := node.(*ast.FuncDecl); ok {
		e.from = at.lines.Offset(function.Body.Lbrace) + 1
		e.to = e.from
	}
	names["0"] = at.text[e.from:e.to]
	at.addParameters(names)
	e.code = os.Expand(m.code, func(name string) string {
		if text, found := names[name]; found {
			return text
		}
		if other, found := guards[name]; found {
			_, parts, _ := other.find("$first")
			return parts["first"]
		}
		err = fmt.Errorf("$%s is no part of the pattern, no parameter and no guard", name)
		return ""
	})
	return e, err
}

// find returns the first node on the line that a pattern matches, and the text of each of
// the pattern's wildcards. An empty pattern matches any node.
func (g guard) find(pattern string) (ast.Node, map[string]string, error) {
	body := strings.ReplaceAll(pattern, "$", wildcard)
	parsed, err := parser.ParseExpr("func() {" + body + "}")
	if err != nil {
		return nil, nil, fmt.Errorf("the pattern %q: %w", pattern, err)
	}
	var shape ast.Node
	for _, statement := range parsed.(*ast.FuncLit).Body.List {
		shape = statement
		if expression, ok := statement.(*ast.ExprStmt); ok {
			shape = expression.X
		}
	}
	for node := range ast.Preorder(g.tree) {
		names := map[string]string{}
		if g.lines.Line(node.Pos()) == g.line && (shape == nil || g.matches(shape, node, names)) {
			return node, names, nil
		}
	}
	return nil, nil, fmt.Errorf("nothing on line %d has the shape %q; fit the mutation to the new code", g.line, pattern)
}

func (s *source) matches(shape, node ast.Node, names map[string]string) bool {
	if name, wild := strings.CutPrefix(spelling(shape), wildcard); wild {
		names[name] = s.text[s.lines.Offset(node.Pos()):s.lines.Offset(node.End())]
		_, isExpression := node.(ast.Expr)
		return isExpression
	}
	return fmt.Sprintf("%T", shape) == fmt.Sprintf("%T", node) && spelling(shape) == spelling(node) &&
		slices.EqualFunc(children(shape), children(node), func(a, b ast.Node) bool { return s.matches(a, b, names) })
}

// spelling returns what tells two nodes of one type apart, leaving their children aside.
func spelling(node ast.Node) string {
	switch n := node.(type) {
	case *ast.Ident:
		return n.Name
	case *ast.BasicLit:
		return n.Value
	case *ast.BinaryExpr:
		return n.Op.String()
	case *ast.UnaryExpr:
		return n.Op.String()
	case *ast.AssignStmt:
		return n.Tok.String()
	}
	return ""
}

func children(parent ast.Node) (all []ast.Node) {
	ast.Inspect(parent, func(node ast.Node) bool {
		if node != nil && node != parent {
			all = append(all, node)
		}
		return node == parent
	})
	return all
}

func (g guard) addParameters(names map[string]string) {
	for _, declaration := range g.tree.Decls {
		function, ok := declaration.(*ast.FuncDecl)
		if !ok || g.line < g.lines.Line(function.Pos()) || g.line > g.lines.Line(function.End()) {
			continue
		}
		if function.Recv != nil && len(function.Recv.List[0].Names) > 0 {
			names["recv"] = function.Recv.List[0].Names[0].Name
		}
		count := 0
		for _, field := range function.Type.Params.List {
			for _, name := range field.Names {
				count++
				names[strconv.Itoa(count)] = name.Name
			}
		}
	}
}
