package rules

import (
	"go/ast"
	"path"
	"slices"
	"strings"
	"testing"
)

func TestTheControllersValuesReachNoLoopDiskOrNetwork(t *testing.T) {
	values := []string{"cluster/app", "cluster/homes", "cluster/place", "cluster/probation"}
	const internal = "lodestar/internal/"
	allowed := append([]string{"cluster/known", "cluster/order", "content/digest", "dtn/contact"}, values...)
	eachFile(t, func(name string, file *ast.File) {
		if !slices.Contains(values, path.Dir(name)) {
			return
		}
		for _, spec := range file.Imports {
			imported, own := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), internal)
			computes := slices.Contains(allowed, imported) || under(imported, "protocol/")
			if own && !computes || under(imported+"/", "os/", "sync/", "math/rand/", "net/http/") {
				t.Errorf("%s imports %s, but may only compute", name, imported)
			}
		}
	})
}
