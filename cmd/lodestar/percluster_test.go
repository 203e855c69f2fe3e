package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestOneSignedFileGivesEachClusterItsOwnValues(t *testing.T) {
	t.Parallel()
	in, fleet, plan := newInstallation(t)
	labelled := func(port string) string {
		return strings.Replace(fleet, "name: mars,", "name: mars, labels: {port: "+port+"},", 1)
	}
	fleet += strings.Replace(clusterLine("moon", 4), "node:", "labels: {port: Tycho, ring: canary}, node:", 1) + "signed: [lodestar, privileged]\n"
	write(t, plan, alwaysOn([2]int{1, 2}, [2]int{2, 3}, [2]int{2, 4}))
	in.init(fleet)
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"), clusterNodes("moon"))...)
	dir, root := t.TempDir(), filepath.Join(in.out, "authority.key")
	says := func(status int, words string, args ...string) {
		t.Helper()
		if said := start(t, append(environment(in.out), "LODESTAR_SIGNING_KEY="), args...).exits(status); !strings.Contains(said, words) {
			t.Fatalf("%v said %q, without %q", args, said, words)
		}
	}
	runs := func(cluster, want string) {
		t.Helper()
		eventually(t, cluster+" to run with "+want, func() bool {
			seen, _ := os.ReadFile(filepath.Join(in.node("cluster/"+cluster+"/machine/0").Data, "apps/data/uplink/seen"))
			return string(seen) == want+"\n"
		})
		in.operate("wait", "uplink", "--cluster", cluster)
	}
	file := write(t, filepath.Join(dir, "uplink.yaml"), `metadata: {name: uplink}
spec:
  targets: {clusters: [moon, mars], waves: [{ring: canary}]}
  artifact: built/$(LODESTAR_CLUSTER)
  command: [sh, run.sh]
  rollout: {minHealthy: 200ms, deadline: 100h}
  env: {HOME_PORT: $(LODESTAR_LABEL_PORT)}
  secrets: {KEY: {file: keys/$(LODESTAR_CLUSTER)}}
  files: {radio: {text: vhf}}
  overrides: [{clusters: [mars], files: {radio: {text: uhf}}, devices: [/dev/null], secrets: {MORE: {file: keys/more}}}]
`)
	apply := []string{"apply", "-f", dir, "--set", "ships", "--key", root}
	script := func(cluster string) {
		write(t, filepath.Join(dir, "built", cluster, "run.sh"), "echo for-"+cluster+` $HOME_PORT $(cat $LODESTAR_FILES/radio) $KEY $MORE >$LODESTAR_DATA/seen; exec sleep 600`)
	}
	script("moon")
	write(t, filepath.Join(dir, "keys/moon"), "key-of-moon")
	write(t, filepath.Join(dir, "keys/more"), "and-more")

	t.Log("A missing value refuses all of it, and names its cluster.")
	says(2, "mars has no value for spec.secrets.KEY", apply...)
	write(t, filepath.Join(dir, "keys/mars"), "key-of-mars")
	says(2, "mars has no artifact", apply...)
	script("mars")
	says(2, "on mars: spec.env.HOME_PORT: it has no label", apply...)
	in.apply(labelled("Gale"))
	says(3, "must be signed", apply[:5]...)
	says(2, "signed as filled", "sign", file, "--key", root)
	says(0, "1 saved", apply...)
	runs("moon", "for-moon Tycho vhf key-of-moon")
	runs("mars", "for-mars Gale uhf key-of-mars and-more")
	says(0, "1 unchanged", apply...)
	says(0, "secrets/$(LODESTAR_CLUSTER)/KEY", "get", "uplink")

	t.Log("A new label or secret changes only its own cluster, at the next apply, and is rolled back with the rest.")
	in.apply(labelled("Jezero"))
	write(t, filepath.Join(dir, "keys/mars"), "new-key-of-mars")
	says(0, "env.HOME_PORT, secrets.KEY", append(apply, "--dry-run")...)
	says(0, "1 saved", apply...)
	runs("mars", "for-mars Jezero uhf new-key-of-mars and-more")
	says(0, `"generation": 1`, "status", "uplink", "--cluster", "moon", "-o", "json")
	says(0, "", "rollback", "uplink", "--cluster", "mars")
	runs("mars", "for-mars Gale uhf key-of-mars and-more")
	says(0, "", "send-ahead", "-f", file, "--key", root)
	says(0, "", "deploy", "-f", file, "--cluster", "mars", "--key", root)
	runs("mars", "for-mars Jezero uhf new-key-of-mars and-more")

	t.Log("A retry goes on without a target whose secret is missing, and a new deploy does not.")
	keyed := write(t, filepath.Join(t.TempDir(), "keyed.yaml"), "metadata: {name: keyed}\nspec: {artifact: "+filepath.Join(dir, "built/moon")+", command: [sleep, '600'], secrets: {KEY: {file: keys/$(LODESTAR_CLUSTER)}}}")
	key := write(t, filepath.Join(filepath.Dir(keyed), "keys/moon"), "another-key-of-moon")
	says(0, "generation 1", "deploy", "-f", keyed, "--cluster", "moon", "--request-id", "first")
	must(0, os.Remove(key))
	says(0, "generation 1", "deploy", "-f", keyed, "--cluster", "moon", "--request-id", "first")
	says(2, "moon has no value", "deploy", "-f", keyed, "--cluster", "moon", "--request-id", "second")

	must(0, filepath.WalkDir(in.computers, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !strings.Contains(path, "cluster/mars") {
			if text, _ := os.ReadFile(path); strings.Contains(string(text), "key-of-mars") {
				t.Errorf("%s has the secret of mars", path)
			}
		}
		return nil // a running node's files come and go
	}))
}
