package kube

import (
	"fmt"
	"strings"
	"testing"
)

// updateOf makes a set of three that wants the revision "new", unless more of its spec says otherwise.
// Each pod is "-" if it is absent, and otherwise its revision and how it is.
func updateOf(t *testing.T, spec, pods string) Update {
	decode := func(format string, args ...any) (object Object) {
		if err := Decode(fmt.Appendf(nil, format, args...), &object); err != nil {
			t.Fatal(err)
		}
		return object
	}
	set := decode(`{"metadata": {"name": "db", "uid": "a"}, "spec": {"replicas": 3 %s}, "status": {"currentRevision": "old", "updateRevision": "new"}}`, spec)
	all := []Object{decode(`{"metadata": {"name": "db-0", "ownerReferences": [{"uid": "another"}]}}`)}
	for i, text := range strings.Fields(pods) {
		revision, how, exists := strings.Cut(text, ":")
		if !exists {
			continue
		}
		status := map[string]string{
			"ready":    `"conditions": [{"type": "Ready", "status": "True"}]`,
			"unready":  `"containerStatuses": [{"state": {"running": {}}, "lastState": {"terminated": {"exitCode": 2}}}]`,
			"crashed":  `"containerStatuses": [{"state": {"terminated": {"exitCode": 2}}}]`,
			"unpulled": `"initContainerStatuses": [{"state": {"waiting": {"message": "no such image"}}}]`,
			"homeless": `"conditions": [{"type": "PodScheduled", "status": "False"}]`,
		}[how]
		pod := decode(`{"metadata": {"name": "db-%d", "ownerReferences": [{"uid": "a"}], "labels": {"controller-revision-hash": %q}}, "status": {%s}}`, i, revision, status)
		if how == "ending" {
			pod.Set("now", "metadata", "deletionTimestamp")
		}
		all = append([]Object{pod}, all...)
	}
	return UpdateOf(set, all, func(pod Object) bool { return pod.Text("metadata", "labels", "controller-revision-hash") != "theirs" })
}

func TestWhichPodIsDeletedForAStatefulSet(t *testing.T) {
	const parallel, partition = `, "podManagementPolicy": "Parallel"`, `, "updateStrategy": {"rollingUpdate": {"partition": 1}}`
	for _, c := range []struct{ what, spec, pods, deploy, revert string }{
		{"an election while one shuts down", "", "failed:unready failed:unready failed:ending", "none", "none"},
		{"crashes while one shuts down", "", "failed:crashed failed:crashed failed:ending", "none", "none"},
		{"an election while one is away", "", "failed:unready failed:unready -", "db-0 later", "db-0 later"},
		{"crashes while one is away", "", "failed:crashed failed:crashed -", "db-0 later", "db-0 later"},
		{"an election while one starts", "", "failed:unready failed:unready new:starting", "none", "db-0 later"},
		{"an election after it has", "", "failed:unready failed:unready new:ready", "db-0 later", "db-0 later"},
		{"the last of an election", "", "old:unready old:ready new:ready", "db-0 later", "db-0 now"},
		{"the only one", `, "replicas": 1`, "old:unready", "db-0 now", "db-0 now"},
		{"one that crashes", "", "old:ready old:crashed old:ready", "db-1 now", "db-1 now"},
		{"one with no image", "", "new:ready new:ready failed:unpulled", "db-2 now", "db-2 now"},
		{"one with no node", "", "new:ready new:ready failed:homeless", "db-2 now", "db-2 now"},
		{"one that never starts", "", "new:ready new:ready failed:starting", "db-2 later", "db-2 now"},
		{"the first of an install", "", "old:crashed - -", "db-0 later", "db-0 later"},
		{"several that crash", "", "new:ready old:crashed old:crashed", "db-1 now", "db-1 now"},
		{"one that crashes, and one that it ails", "", "old:unready old:ready failed:crashed", "db-2 now", "db-2 now"},
		{"a new one that ails the rest", "", "old:crashed old:unready new:crashed", "none", "db-0 later"},
		{"a new one that is refused", "", "- old:crashed old:crashed", "none", "db-1 later"},
		{"a new one that is refused in parallel", parallel, "old:crashed old:crashed -", "none", "db-0 later"},
		{"a new one that is not yet available", `, "minReadySeconds": 60`, "new:ready old:crashed old:ready", "none", "db-1 later"},
		{"one too many", `, "replicas": 1`, "new:ready failed:crashed failed:crashed", "db-1 now", "db-1 now"},
		{"one below a partition", partition, "old:crashed new:ready new:ready", "none", "none"},
		{"one above it", partition, "old:ready new:ready failed:crashed", "db-2 now", "db-2 now"},
		{"one below it from a later start", partition + `, "ordinals": {"start": 1}`, "- old:crashed new:ready new:ready", "none", "none"},
		{"one that is the crew's to delete", `, "updateStrategy": {"type": "OnDelete"}`, "old:crashed old:ready old:ready", "none", "none"},
		{"one that is not the app's", "", "theirs:crashed theirs:ready theirs:ready", "none", "none"},
		{"only new ones", "", "old:ready old:ready new:crashed", "none", "none"},
	} {
		for reverts, want := range map[bool]string{false: c.deploy, true: c.revert} {
			got := "none"
			if pod, plain := updateOf(t, c.spec, c.pods).Next(reverts); pod != nil {
				got = pod.Ref().Name + map[bool]string{false: " later", true: " now"}[plain]
			}
			if got != want {
				t.Errorf("%s, where it reverts is %v: got %s, want %s", c.what, reverts, got, want)
			}
		}
	}
}

func TestASetDoesNotStandStillWhileAPodComesOrBecomesReady(t *testing.T) {
	seen := map[string]string{}
	for _, pods := range []string{"old:unready old:unready -", "old:unready old:unready new:starting", "old:unready old:unready new:ready"} {
		state := updateOf(t, "", pods).State()
		if seen[state] != "" {
			t.Errorf("%s is taken for %s", pods, seen[state])
		}
		seen[state] = pods
	}
	if seen[updateOf(t, "", "old:crashed old:unready -").State()] == "" {
		t.Error("a crash of an unready pod counts as progress")
	}
}
