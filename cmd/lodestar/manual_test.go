package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lodestar/internal/platform/tooltest"
)

var (
	manualBlock = regexp.MustCompile("(?ms)^```([^\n]*)\n(.*?)^```")
	namedFile   = regexp.MustCompile(`^# ([\w/-]+\.\w+)\n`)
	exitsWith   = regexp.MustCompile(`# exits with (\d)`)
	labCommand  = regexp.MustCompile(`(?m)^lodestar (lab up .*) --dir lab (.*)\n`)
	// varies is what differs from run to run: times, hashes, ages, guessed sizes, the choice of a machine,
	// and how many machines a busy computer has in reach.
	varies = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:]+Z|\b[0-9a-f]{12}\b|\b\d\w* ago|~[\d.]+ k?B|machine \d|\b\d(/| of )\d\b`)
)

// unhurried gives a page's app as long to start as the default deadline would on a true clock.
// The lab's leaves it ten seconds.
func unhurried(file string) string {
	if strings.Contains(file, "rollout:") || strings.Contains(file, "kind: Files") {
		return file
	}
	return strings.Replace(file, "\nspec:\n", "\nspec:\n  rollout: {deadline: 25h}\n", 1)
}

// awaited has what a reader would be too slow to miss, by the line that must not come before it.
var awaited = map[string]string{
	"lodestar explain clock\n": "lodestar explain clock | grep 'Log from'",
}

// step is an sh block of the manual, and the text block that follows it.
type step struct{ commands, shown string }

// TestTheManualsChaptersRun types each page into a shell, beside the lab that the first one starts.
func TestTheManualsChaptersRun(t *testing.T) {
	t.Parallel()
	tooltest.Path(t, "curl")
	dir, bin := t.TempDir(), t.TempDir()
	must(0, os.Symlink(must(os.Executable()), filepath.Join(bin, "lodestar")))
	up := labCommand.FindStringSubmatch(string(must(os.ReadFile("../../docs/first-release.md"))))
	labDir := filepath.Join(dir, "lab")
	lab := start(t, nil, append(strings.Fields(up[1]+" "+up[2]), "--dir", labDir)...)
	eventually(t, "the lab", func() bool { return exists(filepath.Join(labDir, "env")) || lab.Gone() })
	env := append(environment(labDir), "PATH="+bin+":"+os.Getenv("PATH"))

	for _, path := range must(filepath.Glob("../../docs/*.md")) {
		page := labCommand.ReplaceAllString(string(must(os.ReadFile(path))), "")
		// The page's loopback addresses become some that no other test has.
		page = strings.ReplaceAll(page, "127.0.0.", strings.TrimRight(loopback(), "0123456789"))
		if steps := readPage(t, dir, page); len(steps) > 0 {
			t.Run(filepath.Base(path), func(t *testing.T) { follow(t, dir, env, steps) })
		}
	}
	lab.interrupt().exits(0)
}

// readPage saves the page's files in dir, and returns its steps.
func readPage(t *testing.T, dir, page string) (steps []step) {
	t.Helper()
	for _, block := range manualBlock.FindAllStringSubmatch(page, -1) {
		switch kind, text := block[1], block[2]; {
		case kind == "sh":
			steps = append(steps, step{commands: text})
		case kind == "text":
			steps[len(steps)-1].shown = text
		case namedFile.MatchString(text):
			write(t, filepath.Join(dir, namedFile.FindStringSubmatch(text)[1]), unhurried(text))
		}
	}
	return steps
}

// follow runs a page's steps in one shell, which stops at the first wrong exit code.
func follow(t *testing.T, dir string, env []string, steps []step) {
	t.Helper()
	outputs := t.TempDir()
	output := func(i int) string { return filepath.Join(outputs, fmt.Sprint(i)) }
	script := "cd " + dir + "\ntrap 'jobs -pr | xargs -r kill; wait' EXIT\n"
	for i, step := range steps {
		for line := range strings.Lines(step.commands) {
			code := "0"
			if stated := exitsWith.FindStringSubmatch(line); stated != nil {
				code = stated[1]
			}
			if condition := awaited[line]; condition != "" {
				script += "until " + condition + "; do sleep 0.1; done\n"
			}
			script += fmt.Sprintf("{ %s} >>%s 2>&1\ncode=$?; [ $code = %s ] || { cat %[2]s - <<'END'\n%[1]sEND\necho exited with $code; exit 1; }\n", line, output(i), code)
		}
		script += "touch " + output(i) + ".done\n"
	}
	shell := launch(t, []string{"/bin/bash"}, env, write(t, filepath.Join(outputs, "script"), script))
	for i, step := range steps {
		eventually(t, step.commands, func() bool { return exists(output(i)+".done") || shell.Gone() })
		if !exists(output(i) + ".done") {
			t.FailNow()
		}
		printed, _ := os.ReadFile(output(i))
		t.Logf("%s\n%s", step.commands, printed)
		if line := firstMissing(step.shown, string(printed)); line != "" {
			t.Errorf("the page shows a line that was not printed: %s", line)
		}
	}
	shell.exits(0)
}

// firstMissing looks for the shown lines among the printed ones, in order. "..." stands for any text.
func firstMissing(shown, printed string) string {
	plain := func(text string) (lines string) {
		for line := range strings.Lines(varies.ReplaceAllString(text, "X")) {
			lines += strings.Join(strings.Fields(line), " ") + "\n"
		}
		return lines
	}
	printed = plain(printed)
	for line := range strings.Lines(shown) {
		pattern := strings.NewReplacer(` \.\.\.`, `.*`, `\.\.\. `, `.*`).Replace(regexp.QuoteMeta(plain(line)))
		at := regexp.MustCompile("(?m)^" + pattern).FindStringIndex(printed)
		if at == nil {
			return line
		}
		printed = printed[at[1]:]
	}
	return ""
}

func TestOutputThatDiffersFromTheManualWouldBeFound(t *testing.T) {
	const printed = "APP    STATE    AS OF\nclock  running  3m ago\n"
	for shown, same := range map[string]bool{
		"clock running 22m ago\n": true,
		"APP ...\nclock ...\n":    true,
		"clock failed 22m ago\n":  false,
		"clock running\n":         false,
		"clock ...\nAPP ...\n":    false,
	} {
		if got := firstMissing(shown, printed) == ""; got != same {
			t.Errorf("%q matches: %v", shown, got)
		}
	}
}
