package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
)

// ledgersAgree waits until the three replicas have come equally far, and compares them.
func (in *installation) ledgersAgree() {
	in.t.Helper()
	var replicas []api.Replica
	eventually(in.t, "three replicas at one entry", func() bool {
		replicas = ask[[]api.Replica](in, "replicas")
		return !slices.ContainsFunc(replicas, func(r api.Replica) bool { return r.Digest == "" || r.Applied != replicas[0].Applied })
	})
	if slices.ContainsFunc(replicas, func(r api.Replica) bool { return r.Digest != replicas[0].Digest }) {
		in.t.Fatalf("the ledgers differ: %+v", replicas)
	}
}

func TestTheReleasedVersionAndThisOneMakeOneLedgerOfAMixedLog(t *testing.T) {
	t.Parallel()
	released, current := releasedProgram(t), must(os.Executable())
	in, fleet, plan := newInstallationOf(t, released)
	fleet += clusterLine("lost", 4)
	in.init(fleet)
	in.install(everyNode()...)
	in.reinstall(current, "ground/0")
	in.reinstall(current, clusterNodes("mars")...)
	addresses := regexp.MustCompile(`https://[^,\s]+`).FindAllString(strings.Join(environment(in.out), " "), -1)
	onNew, onOld := "--addr="+addresses[0], "--addr="+addresses[1]

	in.deploy(1, "mars", 1)
	bad := writeApp(t, 2)
	write(t, filepath.Join(filepath.Dir(bad), "files", "run.sh"), "exit 1\n")
	// On a busy machine it can take longer to exit than an app without a check needs to pass.
	write(t, bad, "metadata: {name: hello}\nspec: {artifact: files, command: [sh, run.sh], replicas: all, health: {exec: ['false']}}\n")
	in.operate("deploy", "-f", bad, "--cluster", "mars", "--at", "2100-01-01T00:00:00Z", onNew)
	in.operate("deploy", "-f", bad, "--cluster", "mars", onOld)
	in.refusal(4, "failed", "wait", "hello")
	in.operate("rollback", "hello", "--cluster", "mars", onOld)
	in.operate("remove", "hello", "--cluster", "mars", "--purge", onNew)
	in.operate("wait", "hello")
	in.operate("deploy", "-f", writeApp(t, 3), "--cluster", "lost,mars", "--wave", "lost", "--required", onNew)
	in.refusal(2, "name", "token", "create", "a/b", onNew)
	in.operate("token", "create", "ann", onOld)
	in.operate("contacts", "apply", write(t, plan, alwaysOn([2]int{1, 2}, [2]int{2, 3}, [2]int{1, 3})), onNew)
	in.apply(fleet[:strings.Index(fleet, "- {name: lost")], "--retire", "lost", onNew)
	in.apply(strings.Replace(fleet[:strings.Index(fleet, "- {name: lost")], "quota: 1GB", "quota: 2GB", 1), onOld)

	in.ledgersAgree()
	in.reinstall(current, "ground/1", "ground/2")
	in.ledgersAgree()
}
