package rules

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../..")

	fencedBlock = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	localLink   = regexp.MustCompile(`\]\(([^):]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuation = regexp.MustCompile(`[^\w -]`)
)

// prose reads a page without its blocks of code.
func prose(t *testing.T, page string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, page)
	if err != nil {
		t.Fatal(err)
	}
	return fencedBlock.ReplaceAllString(string(text), "")
}

func matching(t *testing.T, patterns ...string) (names []string) {
	t.Helper()
	for _, pattern := range patterns {
		found, err := fs.Glob(repository, pattern)
		if len(found) == 0 {
			t.Fatalf("nothing matches %s: %v", pattern, err)
		}
		names = append(names, found...)
	}
	return names
}

// anchors names a page's headings as GitHub does.
func anchors(text string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return names
}

func TestEveryLinkOfTheManualLeadsSomewhere(t *testing.T) {
	for _, page := range matching(t, "*.md", "docs/*.md", "journal/README.md", "journal/bugs/README.md") {
		for _, link := range localLink.FindAllStringSubmatch(prose(t, page), -1) {
			file, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s links to %s: %v", page, link[1], err)
			} else if anchor != "" && !slices.Contains(anchors(prose(t, target)), anchor) {
				t.Errorf("%s links to %s, which is no heading", page, link[1])
			}
		}
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	for index, pattern := range map[string]string{
		"README.md":              "docs/*.md",
		"journal/README.md":      "journal/*.md",
		"journal/bugs/README.md": "journal/bugs/*.md",
	} {
		text := prose(t, index)
		for _, page := range matching(t, pattern) {
			if link := "](" + strings.TrimPrefix(page, path.Dir(index)+"/") + ")"; page != index && !strings.Contains(text, link) {
				t.Errorf("%s needs a link to %s", index, page)
			}
		}
	}
}

func TestEveryPackageIsOnTheMap(t *testing.T) {
	text := prose(t, "docs/code.md")
	var packages []string
	for _, file := range matching(t, "internal/*/*/*.go") {
		packages = append(packages, path.Dir(file))
	}
	for _, dir := range slices.Compact(packages) {
		folder, name := path.Base(path.Dir(dir)), path.Base(dir)
		_, section, _ := strings.Cut(text, "\n### "+folder+"\n")
		if section, _, _ = strings.Cut(section, "\n#"); !strings.Contains(section, "`"+name+"`") {
			t.Errorf("docs/code.md does not name `%s` under %s", name, folder)
		}
	}
}

// scriptsOfBugs names the scripts of test/known, but for those that its README lists as showing a limit.
func scriptsOfBugs(t *testing.T) (names []string) {
	t.Helper()
	for _, file := range matching(t, "test/known/*/*.py") {
		names = append(names, strings.TrimSuffix(strings.TrimPrefix(file, "test/known/"), ".py"))
	}
	_, limits, _ := strings.Cut(prose(t, "test/known/README.md"), "\n## Limits\n")
	for _, item := range regexp.MustCompile("(?m)^- `(.+)`$").FindAllStringSubmatch(limits, -1) {
		at := slices.Index(names, item[1])
		if at < 0 {
			t.Fatalf("test/known/README.md lists %s, which is no script", item[1])
		}
		names = slices.Delete(names, at, at+1)
	}
	return names
}

func TestTheKnownIssuesNameEachTestThatIsExpectedToFail(t *testing.T) {
	_, issues, _ := strings.Cut(prose(t, "README.md"), "\n## Known issues\n")
	var listed []string
	for _, cell := range regexp.MustCompile("(?m)\\| `([^|]+)` \\|$").FindAllStringSubmatch(issues, -1) {
		listed = append(listed, strings.Split(cell[1], "`, `")...)
	}
	kept := scriptsOfBugs(t)
	declared := regexp.MustCompile(`\nfunc (TestKnownBug\w+)`)
	for _, file := range matching(t, "*/*_test.go", "*/*/*_test.go", "*/*/*/*_test.go", "*/*/*/*/*_test.go") {
		for _, match := range declared.FindAllStringSubmatch(prose(t, file), -1) {
			kept = append(kept, match[1])
		}
	}
	for _, name := range slices.Concat(listed, kept) {
		if slices.Contains(listed, name) != slices.Contains(kept, name) {
			t.Errorf("%s needs both its test and its entry in the README's known issues", name)
		}
	}
}

func TestTheKnownIssuesAreCountedByKind(t *testing.T) {
	_, issues, _ := strings.Cut(prose(t, "README.md"), "\n## Known issues\n")
	table := regexp.MustCompile(`\| (.+) \|\n\|[-:|]+\n\| ([\d |]+) \|\n`).FindStringSubmatch(issues)
	if table == nil {
		t.Fatal("the known issues have no table of counts")
	}
	rows, counts := strings.Replace(issues, table[0], "", 1), strings.Split(table[2], " | ")
	for i, kind := range strings.Split(table[1], " | ") {
		if listed := strconv.Itoa(strings.Count(rows, "\n| "+kind+" |")); listed != counts[i] {
			t.Errorf("%s: %s are listed, and %s counted", kind, listed, counts[i])
		}
	}
}
