package cli_test

import (
	"encoding/json"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lodestar/internal/operator/cli"
	"lodestar/internal/platform/exit"
)

func runLab(t *testing.T, want exit.Code, args ...string) (stdout, stderr string) {
	t.Helper()
	var out, problems strings.Builder
	if code := cli.Run(t.Context(), append([]string{"lab"}, args...), strings.NewReader(""), &out, &problems); code != want {
		t.Fatalf("lab %v exited with %d, want %d: %s", args, code, want, &problems)
	}
	return out.String(), problems.String()
}

func TestADrawnRunsFilesScoreAsTheRunDid(t *testing.T) {
	dir := t.TempDir()
	played, log := runLab(t, exit.Done, "sim", "--draw", "1", "--seed", "5", "--out", dir, "--log", "lab", "-o", "json")
	if !strings.Contains(log, "msg=fault") || strings.Contains(log, "host=ground") {
		t.Errorf("the log is not the lab's alone: %s", log)
	}
	record := filepath.Join(dir, "record.jsonl")
	scored, _ := runLab(t, exit.Done, "score", dir, record, "-o", "json")
	var figures [2]struct{ Lateness json.RawMessage }
	for i, text := range []string{played, scored} {
		if err := json.Unmarshal([]byte(text), &figures[i]); err != nil {
			t.Fatal(err)
		}
	}
	if len(figures[0].Lateness) == 0 || string(figures[0].Lateness) != string(figures[1].Lateness) {
		t.Errorf("played %s, but scored %s", figures[0].Lateness, figures[1].Lateness)
	}
	runLab(t, exit.Error, "score", "smoke", record)
}

func TestASweepCountsItsSeedsAndTheirFaults(t *testing.T) {
	t.Parallel()
	printed, _ := runLab(t, exit.Done, "sim", "--draw", "2", "--seed", "18")
	if !regexp.MustCompile(`^2 seeds with [1-9]\d* faults and [1-9]\d* pairs: 0 failed\n$`).MatchString(printed) {
		t.Errorf("it printed %q", printed)
	}
}

func TestLabSimRefusesBadUsage(t *testing.T) {
	for _, args := range [][]string{{}, {"nope"}, {"smoke", "--draw", "2"}, {"--draw", "2", "--log", "all"}, {"smoke", "--tile", "0"}} {
		runLab(t, exit.BadInput, append([]string{"sim"}, args...)...)
	}
}
