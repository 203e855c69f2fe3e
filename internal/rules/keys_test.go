package rules

import (
	"go/ast"
	"regexp"
	"testing"
)

// The encoder leaves out both of two fields with one key, and says nothing.
func TestNoTwoFieldsShareAKey(t *testing.T) {
	key := regexp.MustCompile(`cbor:"(\d+),`)
	eachFile(t, func(name string, file *ast.File) {
		for node := range ast.Preorder(file) {
			fields, isStruct := node.(*ast.StructType)
			if !isStruct {
				continue
			}
			taken := map[string]bool{}
			for _, field := range fields.Fields.List {
				if field.Tag == nil {
					continue
				}
				for _, found := range key.FindAllStringSubmatch(field.Tag.Value, 1) {
					if taken[found[1]] {
						t.Errorf("%s gives %v the key %s, which another field has", name, field.Names, found[1])
					}
					taken[found[1]] = true
				}
			}
		}
	})
}
