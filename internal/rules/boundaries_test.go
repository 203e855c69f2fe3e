// Package rules tests what holds across packages: which may import which, and
// that every reader names the version of what is too new for it.
package rules

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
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
		file, err := parser.ParseFile(token.NewFileSet(), path.Join("..", name), nil, parser.SkipObjectResolution|parser.ParseComments)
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
		"lodestar/internal/lab/":          {"lab/", "operator/cli/lab"},
		"lodestar/scenarios/":             {"lab/"},
		"lodestar/internal/operator/cli/": {},
		"lodestar/internal/node/":         {"node/", "operator/cli/", "operator/schema/", "lab/"},
		// Roles reach the real world only through their seams.
		"lodestar/internal/platform/loop/realloop/": {"platform/loop/", "node/", "operator/cli/", "lab/"},
		"lodestar/internal/platform/lan/tlsnet/":    {"node/"},
		"lodestar/internal/platform/disk/pebblekv/": {"node/", "operator/cli/", "lab/"},
		"github.com/cockroachdb/pebble/":            {"platform/disk/"},
		"go.etcd.io/raft/":                          {"platform/replica/"},
		// One YAML library, behind one package, so that a file means the same to every reader.
		"go.yaml.in/":             {"platform/yamlfile/"},
		"github.com/spf13/cobra/": {"operator/cli/"},
		// The ground and a cluster share only messages.
		"lodestar/internal/ground/":  {"ground/", "operator/", "node/", "lab/"},
		"lodestar/internal/cluster/": {"cluster/", "runtime/", "node/", "operator/cli/", "lab/"},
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

func TestThereIsOneYAMLLibrary(t *testing.T) {
	modules, err := os.ReadFile("../../go.mod")
	if found := regexp.MustCompile(`\S*yaml\S*`).FindAllString(string(modules), -1); err != nil || len(found) != 1 {
		t.Errorf("go.mod requires %v: %v", found, err)
	}
}

func TestEveryPackageSaysWhatItIsFor(t *testing.T) {
	comments := map[string]int{}
	eachFile(t, func(name string, file *ast.File) {
		comments[path.Dir(name)] += 0
		if file.Doc != nil {
			comments[path.Dir(name)]++
		}
	})
	for dir, count := range comments {
		if count != 1 {
			t.Errorf("%s has %d package comments", dir, count)
		}
	}
}

func TestProtocolLogicRunsOnlyOnItsLoop(t *testing.T) {
	protocols := []string{
		"cluster", "cluster/agent", "cluster/app", "cluster/intake", "cluster/keeper", "cluster/site", "cluster/place", "cluster/probation", "cluster/turn",
		"dtn/custody", "dtn/fleet", "dtn/flood", "dtn/link", "dtn/pieces", "dtn/schedule", "dtn/transfer",
		"ground", "ground/builds", "ground/fetched", "ground/ledger", "ground/planner", "platform/replica",
		"cluster/outbox", "ground/landing", "ground/archive", "logbook", "logbook/binder", "logbook/recorder", "logbook/shelf",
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
