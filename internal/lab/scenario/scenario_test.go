package scenario_test

import (
	"bytes"
	"io/fs"
	"maps"
	"reflect"
	"strings"
	"testing"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/exit"
	"lodestar/scenarios"
)

func smoke(t testing.TB) scenario.Files {
	files := scenario.Files{}
	entries, err := scenarios.Files.ReadDir("smoke")
	for _, entry := range entries {
		if files[entry.Name()], err = fs.ReadFile(scenarios.Files, "smoke/"+entry.Name()); err != nil {
			break
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestBuiltinScenariosLoad(t *testing.T) {
	for name, ops := range map[string]int{"smoke": 21, "day-small": 207, "deep-ops": 2065, "relay-full": 427, "ack-loss": 132, "status-flood": 420, "chaos": 208} {
		s, err := scenario.Load(name)
		if err != nil || len(s.Ops) != ops {
			t.Fatalf("%s: %v, want %d ops", name, err, ops)
		}
	}
	if _, err := scenario.Load("smok"); exit.CodeOf(err) != exit.BadInput || !strings.Contains(err.Error(), "smoke") {
		t.Errorf("an unknown name gave %v", err)
	}
}

func TestFilesSavedOnWindowsReadTheSame(t *testing.T) {
	files, dir := smoke(t), t.TempDir()
	want, err := files.Parse("smoke")
	if err != nil {
		t.Fatal(err)
	}
	for name, data := range files {
		files[name] = append([]byte("\ufeff# a comment\r\n\r\n"), bytes.ReplaceAll(data, []byte("\n"), []byte("\r\n"))...)
	}
	if err := files.Write(dir); err != nil {
		t.Fatal(err)
	}
	if got, err := scenario.Load(dir); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("the scenario differs: %v", err)
	}
}

func TestMistakesNameTheirFileAndLine(t *testing.T) {
	const fault = `{"at":"1m","fault":"kill","target":"ground/0","for":"1s"}` + "\n"
	for _, test := range []struct{ file, old, text, want string }{
		{scenario.OpsFile, `"app":"notes"`, `"app":"nots"`, `ops.jsonl:2: app: scenario.yaml has no app "nots"`},
		{scenario.OpsFile, `"change":0.05`, `"chnage":0.05`, `ops.jsonl:1: `},
		{scenario.OpsFile, `"change":0.05`, `"change":5`, `ops.jsonl:1: change: 5 is not a fraction`},
		{scenario.OpsFile, `"at":"10m0s"`, `"at":"1m0s"`, `ops.jsonl:2: at: `},
		{scenario.OpsFile, `"app":"beacon","version":1`, `"app":"beacon","version":2`, `ops.jsonl:1: version: the next version of beacon is 1`},
		{scenario.OpsFile, `"rollback","app":"beacon"`, `"rollback","app":"notes"`, `ops.jsonl:14: op: on site-01, a rollback`},
		{scenario.HeaderFile, `"kind": "tree"`, `"kind": "shrub"`, `scenario.yaml:11: apps[5].kind`},
		{scenario.FaultsFile, "", fault + strings.Replace(fault, "ground/0", "ground/3", 1), `faults.jsonl:2: target: "ground/3" is not`},
		{scenario.FaultsFile, "", strings.Replace(fault, "ground/0", "cluster/site-01/machine/3", 1), `faults.jsonl:1: target: site-01 has only machines 0 to 2`},
		{scenario.ContactsFile, "+715 3 4 36875", "+715 3 4", `contacts.ionrc:1: `},
	} {
		files := smoke(t)
		files[test.file] = bytes.Replace(files[test.file], []byte(test.old), []byte(test.text), 1)
		if _, err := files.Parse(""); exit.CodeOf(err) != exit.BadInput || !strings.HasPrefix(err.Error(), test.want) {
			t.Errorf("got %v, want %s", err, test.want)
		}
	}
}

func FuzzOpsAndFaults(f *testing.F) {
	base := smoke(f)
	f.Add(base[scenario.OpsFile], []byte(`{"at":"1m","fault":"skew-clock","target":"cluster/site-01/leader","for":"1s","by":"-5m"}`))
	f.Fuzz(func(t *testing.T, ops, faults []byte) {
		files := maps.Clone(base)
		files[scenario.OpsFile], files[scenario.FaultsFile] = ops, faults
		if _, err := files.Parse("fuzz"); err != nil && exit.CodeOf(err) != exit.BadInput {
			t.Fatal(err)
		}
	})
}
