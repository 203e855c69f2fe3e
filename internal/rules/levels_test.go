package rules

import (
	"go/ast"
	"path"
	"regexp"
	"slices"
	"testing"
)

// What serves the previous release must be easy to find, since the next release deletes it.
func TestEachPackageTestsTheNewestLevelInOneFile(t *testing.T) {
	allowed := []string{"previous.go", "level.go", "format.go"}
	eachFile(t, func(name string, file *ast.File) {
		ast.Inspect(file, func(node ast.Node) bool {
			if n, ok := node.(*ast.SelectorExpr); ok && (n.Sel.Name == "Fourth" || n.Sel.Name == "Fifth") && !slices.Contains(allowed, path.Base(name)) {
				if pkg, ok := n.X.(*ast.Ident); ok && pkg.Name == "level" {
					t.Errorf("%s names level.%s, which only %v may", name, n.Sel.Name, allowed)
				}
			}
			return true
		})
	})
}

// A predicate such as Raised() would carry a level's test out of those files, and back among the rules.
func TestNoRuleAsksWhetherItsSiteIsRaised(t *testing.T) {
	predicate := regexp.MustCompile(`^(?i)(is|was|un|not)?raised$`)
	eachFile(t, func(name string, file *ast.File) {
		for _, declaration := range file.Decls {
			if f, ok := declaration.(*ast.FuncDecl); ok && predicate.MatchString(f.Name.Name) {
				t.Errorf("%s declares %s; write the rule for the newest level, and convert down in previous.go", name, f.Name.Name)
			}
		}
	})
}

// A level says what a site reads. To go by a release's number as well would make two ways to be old.
func TestOnlyWhatServesAnEarlierReleaseGoesByItsNumber(t *testing.T) {
	allowed := []string{"previous.go", "migrate.go", "version.go"}
	number := regexp.MustCompile(`^"[2-9]\.\d+\.(\d+)?"$`)
	eachFile(t, func(name string, file *ast.File) {
		ast.Inspect(file, func(node ast.Node) bool {
			if text, ok := node.(*ast.BasicLit); ok && number.MatchString(text.Value) && !slices.Contains(allowed, path.Base(name)) {
				t.Errorf("%s has the release's number %s, which only %v may", name, text.Value, allowed)
			}
			return true
		})
	})
}
