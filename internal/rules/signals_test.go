package rules

import (
	"go/ast"
	"go/types"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestOnlyProcsSignalsAProcessByItsNumber(t *testing.T) {
	eachFile(t, func(name string, file *ast.File) {
		for node := range ast.Preorder(file) {
			call, ok := node.(*ast.SelectorExpr)
			if ok && name != "platform/procs/signal.go" && slices.Contains([]string{"unix.Kill", "syscall.Kill", "os.FindProcess"}, types.ExprString(call)) {
				t.Errorf("%s calls %s; use procs.Process.Signal, since the number may be another's by then", name, types.ExprString(call))
			}
		}
	})
}

func TestNoTestSkipsInCIForWantOfRootOrAMount(t *testing.T) {
	skip, project := regexp.MustCompile(`\.Skipf?\("[^"]*(\broot\b|cannot mount)`), os.DirFS("../..")
	err := fs.WalkDir(project, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(project, name)
		if found := skip.Find(text); found != nil {
			t.Errorf("%s has %s; use tooltest.Lacks", name, found)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
