// Package boundaries tests the rules on which package may depend on which.
package boundaries

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

// eachFile visits the Go files under internal that are not tests.
func eachFile(t *testing.T, visit func(name string, file *ast.File)) {
	t.Helper()
	internal, count := os.DirFS(".."), 0
	err := fs.WalkDir(internal, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") || strings.Contains(name, "testdata/") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join("..", name), nil, parser.SkipObjectResolution)
		if count++; err == nil {
			visit(name, file)
		}
		return err
	})
	if err != nil || count == 0 {
		t.Fatalf("read %d files: %v", count, err)
	}
}

func under(name string, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

func TestOnlyTheseMayImport(t *testing.T) {
	importers := map[string][]string{
		// The system cannot see the lab's weather, faults or future ops.
		"lodestar/internal/lab/":  {"lab/", "cli/lab"},
		"lodestar/scenarios/":     {"lab/"},
		"lodestar/internal/cli/":  {},
		"lodestar/internal/node/": {"cli/", "lab/"},
		// Roles reach the real world only through their seams.
		"lodestar/internal/loop/realloop/": {"loop/", "node/", "cli/", "lab/"},
		"lodestar/internal/lan/tlsnet/":    {"node/"},
		"lodestar/internal/disk/pebblekv/": {"node/", "cli/", "lab/"},
		"github.com/cockroachdb/pebble/":   {"disk/"},
		"go.etcd.io/raft/":                 {"replica/"},
		"github.com/spf13/cobra/":          {"cli/"},
		// The ground and a cluster share only messages.
		"lodestar/internal/ground/":  {"ground/", "console/", "node/", "cli/", "lab/"},
		"lodestar/internal/cluster/": {"cluster/", "agent/", "node/", "cli/", "lab/"},
	}
	eachFile(t, func(name string, file *ast.File) {
		for _, spec := range file.Imports {
			imported := strings.Trim(spec.Path.Value, `"`) + "/"
			for prefix, allowed := range importers {
				if under(imported, prefix) && !under(name, allowed...) {
					t.Errorf("%s imports %s, which only %v may", name, imported, allowed)
				}
			}
		}
	})
}

func TestProtocolLogicRunsOnlyOnItsLoop(t *testing.T) {
	protocols := []string{
		"agent", "cluster", "cluster/intake", "dtn/custody", "dtn/link", "ground", "ground/ledger", "ground/planner", "replica",
	}
	systemClock := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "NewTimer", "NewTicker", "Tick"}
	eachFile(t, func(name string, file *ast.File) {
		if !slices.Contains(protocols, path.Dir(name)) {
			return
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch n := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", name)
			case *ast.SelectorExpr:
				if pkg, ok := n.X.(*ast.Ident); ok && pkg.Name == "time" && slices.Contains(systemClock, n.Sel.Name) {
					t.Errorf("%s calls time.%s", name, n.Sel.Name)
				}
			}
			return true
		})
	})
}
