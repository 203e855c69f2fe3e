package usage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/message"
)

// shutWave has generation 2 wait on mars, behind the sound cluster.
func shutWave() *usage.Log {
	log := soundLog(false)
	log.Given[1].Canaries, log.Given[1].Targets = []string{cluster}, []api.Target{{Name: cluster, Wave: 1}, {Name: "mars", Wave: 2}}
	waits := message.AppStatus{App: usage.Web, Waiting: []message.Waiting{{Generation: 2, Reason: message.ForResume}}}
	log.Looks["mars"] = []usage.Look{{From: 2 * hour, To: log.Now, Report: message.Report{Machines: 3, Apps: []message.AppStatus{waits}}}}
	return log
}

func TestAWaveMayStayShutOnlyAsTheManualSays(t *testing.T) {
	t.Parallel()
	canary := func(l *usage.Log) *message.AppStatus { return &l.Looks[cluster][1].Report.Apps[0] }
	third := func(l *usage.Log, command usage.Command, target string) {
		saved := give(l, command)
		saved.Generation, saved.Targets = 3, []api.Target{{Name: target}}
	}
	replace := func(l *usage.Log) {
		third(l, usage.Command{Verb: usage.Deploy, Version: 2}, cluster)
		next := l.Looks[cluster][1]
		next.From, next.Report.Apps, l.Looks[cluster][1].To = 4*hour, slices.Clone(next.Report.Apps), 4*hour
		next.Report.Apps[0].Generation, l.Looks[cluster] = 3, append(l.Looks[cluster], next)
	}
	for _, c := range []struct {
		name  string
		shut  bool
		plant func(*usage.Log)
	}{
		{"the canary is well", false, func(*usage.Log) {}},
		{"another cluster has a newer generation", false, func(l *usage.Log) { third(l, usage.Command{Verb: usage.Deploy}, "venus") }},
		{"a newer one is staged", false, func(l *usage.Log) {
			third(l, usage.Command{Verb: usage.Deploy, Staged: 1000 * hour}, "mars")
			status := &l.Looks["mars"][0].Report.Apps[0]
			status.Waiting = append(status.Waiting, message.Waiting{Generation: 3, Reason: message.ForTime})
		}},
		{"it passed, and was replaced", false, replace},
		{"a replica lacks a machine", false, func(l *usage.Log) { canary(l).Replicas = 4 }},
		{"an earlier version leaked", false, func(l *usage.Log) { l.Given[0].Settings.Program = usage.Leaks }},
		{"it is on probation", true, func(l *usage.Log) { canary(l).Probation.Left = 1 }},
		{"it was replaced on probation", true, func(l *usage.Log) { replace(l); canary(l).Probation.Left = 1 }},
		{"it is down", true, func(l *usage.Log) { canary(l).Healthy = 0 }},
		{"it leaks", true, func(l *usage.Log) { l.Given[1].Settings.Program = usage.Leaks }},
		{"it was rolled back", true, func(l *usage.Log) { third(l, usage.Command{Verb: usage.Rollback}, cluster) }},
	} {
		log := shutWave()
		c.plant(log)
		if findings := fmt.Sprint(usage.Unfinished(log)); strings.Contains(findings, "waits with no cause") == c.shut {
			t.Errorf("%s: %s", c.name, findings)
		}
	}
}

func TestHistoryMustTellWhetherAProbationWasPassed(t *testing.T) {
	t.Parallel()
	for state, finding := range map[string]string{api.StateRunning: "which was replaced on probation", api.StateReplaced: "which it had passed"} {
		log := soundLog(false)
		log.Given[0].Settings.Probation, log.Ground.History[usage.Web][0].Clusters[0].State = 2*hour, state
		if findings := fmt.Sprint(usage.Check(log)); !strings.Contains(findings, finding) {
			t.Errorf("%s: %s", state, findings)
		}
	}
}
