package spec

import (
	"strings"
	"testing"

	"lodestar/internal/protocol/level"
)

func TestAContainersOwnKeysAreCheckedAndAreNoPrivilege(t *testing.T) {
	for keys, want := range map[string]string{
		"stateful: true, volumes: [{path: /data}]": "",
		"args: [-v]":       "",
		"workingDir: /srv": "",
		"needs: [db], hosts: {old_db: db, plc: 10.0.0.7}":     "",
		"port: 80, publish: [{port: 8080, to: 80}]":           "",
		"volumes: [{path: /data}]":                            "only with stateful",
		"stateful: true, volumes: [{path: data}]":             "an absolute path",
		"stateful: true, volumes: [{}]":                       "an absolute path",
		"stateful: true, volumes: [{host: /a}, {path: /a/b}]": "lies in a volume",
		"args: [-v], command: [sh]":                           "put them in command",
		"hosts: {old_db: db}":                                 "under needs or discover",
		`hosts: {"a\n10.0.0.1 b": 10.0.0.7}`:                  "a name has",
		"publish: [{port: 8080}]":                             "two ports",
		"publish: [{port: 1, to: 2}, {port: 2, to: 1}]":       "listens on 1 itself",
		"publish: [{port: 1, to: 2}, {port: 1, to: 3}]":       "twice",
		"publish: [{port: 1, to: 2}], rollout: {maxSurge: 1}": "maxSurge",
		"publish: [{port: 1, to: 2, address: localhost}]":     "IPv4",
	} {
		file, err := ParseApp("a.yaml", []byte("metadata: {name: a}\nspec: {runtime: container, "+keys+"}"))
		if err == nil {
			err = file.Validate()
		}
		needed, _ := file.Spec.Level()
		if want == "" && (err != nil || needed != level.Previous || file.Spec.Privilege() != "") || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%s: level %v, %v", keys, needed, err)
		}
	}
}
