package rules

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

// The fault run checks the names of its own rules. This checks the rest of the list that it reads.
func TestEachPromiseHasARuleOrATestThatExists(t *testing.T) {
	t.Parallel()
	checkout := os.DirFS("../..")
	list, err := fs.ReadFile(checkout, "journal/promises.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := regexp.MustCompile(`(?m)^\| (P\d+) \| .* \| (.*) \|$`).FindAllStringSubmatch(string(list), -1)
	if len(rows) == 0 {
		t.Fatal("no promise is listed")
	}
	tests, numbers, testName := testsIn(t, checkout), map[string]bool{}, regexp.MustCompile(`\bTest[A-Z]\w+`)
	for _, row := range rows {
		number, named := row[1], testName.FindAllString(row[2], -1)
		if numbers[number] {
			t.Errorf("%s is listed twice", number)
		}
		numbers[number] = true
		if len(named) == 0 && !strings.HasPrefix(row[2], "Rule") {
			t.Errorf("%s names neither a rule nor a test", number)
		}
		for _, name := range named {
			if !tests[name] {
				t.Errorf("%s in journal/promises.md names %s, which does not exist", number, name)
			}
		}
	}
}

func testsIn(t *testing.T, checkout fs.FS) map[string]bool {
	t.Helper()
	tests, declaration := map[string]bool{}, regexp.MustCompile(`\nfunc (Test\w+)\(`)
	err := fs.WalkDir(checkout, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && name != "." && strings.HasPrefix(name, ".") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(checkout, name)
		for _, found := range declaration.FindAllSubmatch(source, -1) {
			tests[string(found[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return tests
}
