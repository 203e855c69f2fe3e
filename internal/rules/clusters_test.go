package rules

import (
	"go/ast"
	"go/types"
	"path"
	"regexp"
	"slices"
	"testing"
)

// Each cluster of a generation may have its own release, and after a hotfix its own needs and Files.
func TestNoClusterSpeaksForAnotherInTheLedger(t *testing.T) {
	common := regexp.MustCompile(`(\.Clusters\[0\]|(^(origin|generation)|\))\.Spec\.(AllNeeds|Needs|Uses))$`)
	// These functions may, and the list only shrinks. keepCommands gives each cluster its own spec wherever they differ.
	// contentOf asks only about secrets from before there were fingerprints, which every cluster had or none.
	allowed := []string{"keepCommands", "contentOf"}
	eachFile(t, func(name string, file *ast.File) {
		for _, declaration := range file.Decls {
			if path.Dir(name) != "ground/ledger" || slices.Contains(allowed, nameOf(declaration)) {
				continue
			}
			for node := range ast.Preorder(declaration) {
				if expression, ok := node.(ast.Expr); ok && common.MatchString(types.ExprString(expression)) {
					t.Errorf("%s reads %s, in %s; ask the cluster's own step, or SpecOn", name, types.ExprString(expression), nameOf(declaration))
				}
			}
		}
	})
}
