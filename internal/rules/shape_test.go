package rules

import (
	"go/ast"
	"go/token"
	"path"
	"slices"
	"testing"
)

// A statement in an if's header reads as part of the question. Only a declaration belongs
// there, or an assignment of the outcome that the condition then tests.
func TestNoIfHidesAStatement(t *testing.T) {
	isOutcome := func(target ast.Expr) bool {
		name, ok := target.(*ast.Ident)
		return ok && slices.Contains([]string{"err", "ok", "refusal"}, name.Name)
	}
	eachFile(t, func(name string, file *ast.File) {
		for _, declaration := range file.Decls {
			for node := range ast.Preorder(declaration) {
				branch, ok := node.(*ast.IfStmt)
				if !ok || branch.Init == nil {
					continue
				}
				assignment, assigns := branch.Init.(*ast.AssignStmt)
				if assigns && (assignment.Tok == token.DEFINE || slices.ContainsFunc(assignment.Lhs, isOutcome)) {
					continue
				}
				t.Errorf("%s hides a statement in an if, in %s; give it a line of its own", name, nameOf(declaration))
			}
		}
	})
}

func nameOf(declaration ast.Decl) string {
	if function, ok := declaration.(*ast.FuncDecl); ok {
		return function.Name.Name
	}
	return "a variable"
}

// manyMethods is the number at which a type must stop growing.
const manyMethods = 60

// largeTypes has the most methods that each may have. Lower a count when methods go, and never raise one.
var largeTypes = map[string]int{
	"cluster.Controller":              229,
	"cluster/agent.slot":              136,
	"cluster/app.Record":              138,
	"cluster/homes.View":              63,
	"cluster/keeper.Keeper":           66,
	"cluster/place.View":              90,
	"cluster/site.Office":             87,
	"content/depot/ondisk.Depot":      72,
	"dtn/custody.Node":                188,
	"dtn/flood.Flood":                 119,
	"dtn/link.peer":                   81,
	"dtn/link.sender":                 61,
	"ground.Ground":                   193,
	"ground/builds.Queue":             62,
	"ground/ledger.Ledger":            333,
	"ground/ledger.Pair":              86,
	"ground/ledger.update":            134,
	"ground/planner.planning":         60,
	"ground/status.View":              246,
	"lab/draw.drawer":                 67,
	"lab/sim.run":                     148,
	"lab/usage.placement":             107,
	"node.process":                    90,
	"platform/replica.Group":          105,
	"runtime/kubernetes/plan.planner": 139,
}

// Rules pile up on a type that can reach everything. A new one goes in a function or a type of its own.
func TestLargeTypesOnlyShrink(t *testing.T) {
	methods := map[string]int{}
	eachFile(t, func(name string, file *ast.File) {
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && function.Recv != nil {
				methods[path.Dir(name)+"."+receiverOf(function)]++
			}
		}
	})
	for name, count := range methods {
		if most := max(largeTypes[name], manyMethods-1); count > most {
			t.Errorf("%s has %d methods, and may have %d", name, count, most)
		}
	}
}

// receiverOf names a method's type, which comes before any of its parameters.
func receiverOf(method *ast.FuncDecl) string {
	for node := range ast.Preorder(method.Recv.List[0].Type) {
		if name, ok := node.(*ast.Ident); ok {
			return name.Name
		}
	}
	return ""
}
