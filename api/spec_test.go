package api_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"lodestar/api"
)

func TestEveryPartOfASubmissionHasAPublicName(t *testing.T) {
	app, appErr := os.ReadFile("app.go")
	parts, err := os.ReadFile("spec.go")
	if err := errors.Join(appErr, err); err != nil {
		t.Fatal(err)
	}
	var visit func(reflect.Type)
	visit = func(part reflect.Type) {
		if strings.Contains(part.PkgPath(), "/internal/") && !strings.Contains(string(app)+string(parts), "= "+part.String()+"\n") {
			t.Errorf("%v has no name in this package", part)
		}
		switch part.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Map:
			visit(part.Elem())
		case reflect.Struct:
			for field := range part.Fields() {
				visit(field.Type)
			}
		default:
		}
	}
	visit(reflect.TypeFor[api.Submission]())
}

func TestAnotherModuleBuildsTheExampleByTheManualsSteps(t *testing.T) {
	dir := t.TempDir()
	checkout, absErr := filepath.Abs("..")
	page, err := os.ReadFile("../docs/ci.md")
	if err := errors.Join(absErr, err, os.CopyFS(dir+"/tool", os.DirFS("example")), os.Symlink(checkout, dir+"/lodestar")); err != nil {
		t.Fatal(err)
	}
	steps := exec.Command("sh", "-ec", regexp.MustCompile("go mod init[^`]*").FindString(string(page)))
	steps.Dir, steps.Env = dir+"/tool", append(os.Environ(), "GOPROXY=off")
	printed, err := steps.CombinedOutput()
	if _, absent := os.Stat(dir + "/tool/tool"); err != nil || absent != nil {
		t.Errorf("%v:\n%s", errors.Join(err, absent), printed)
	}
}
