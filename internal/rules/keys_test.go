package rules

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"reflect"
	"strings"
	"testing"
)

// The CBOR library leaves out both fields that share a key, and says nothing.
func TestNoTwoFieldsOfAStructShareAKey(t *testing.T) {
	check := func(name string, node ast.Node) bool {
		structure, ok := node.(*ast.StructType)
		if !ok {
			return true
		}
		taken := map[string]bool{}
		for _, field := range structure.Fields.List {
			if field.Tag == nil {
				continue
			}
			key, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("cbor"), ",")
			if key != "" && key != "-" && (taken[key] || len(field.Names) > 1) {
				t.Errorf("%s: %v shares the key %s", name, field.Names, key)
			}
			taken[key] = true
		}
		return true
	}
	err := fs.WalkDir(repository, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") {
			return err
		}
		text, err := fs.ReadFile(repository, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
		if err == nil {
			ast.Inspect(file, func(node ast.Node) bool { return check(name, node) })
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
