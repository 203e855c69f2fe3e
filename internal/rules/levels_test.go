package rules

import (
	"go/ast"
	"path"
	"slices"
	"testing"
)

// What serves the previous release must be easy to find, since the next release deletes it.
func TestEachPackageTestsTheNewestLevelInOneFile(t *testing.T) {
	allowed := []string{"previous.go", "level.go", "format.go"}
	eachFile(t, func(name string, file *ast.File) {
		ast.Inspect(file, func(node ast.Node) bool {
			if n, ok := node.(*ast.SelectorExpr); ok && n.Sel.Name == "Third" && !slices.Contains(allowed, path.Base(name)) {
				if pkg, ok := n.X.(*ast.Ident); ok && pkg.Name == "level" {
					t.Errorf("%s names level.Third, which only %v may", name, allowed)
				}
			}
			return true
		})
	})
}
