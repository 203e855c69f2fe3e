package usage_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/message"
)

// logWithModels is soundLog with model 1 throughout, and model 2 from hour 4. Its last two processes have that.
func logWithModels() *usage.Log {
	log := soundLog(false)
	log.Given[0].Settings.Uses, log.Given[1].Settings.Uses = true, true
	looks := log.Looks[cluster]
	looks = append(looks, looks[1])
	looks[1].To, looks[2].From, log.Looks[cluster] = 4*hour, 4*hour+2*time.Minute, looks
	for i, version := range []int{1, 1, 2} {
		status := message.AppStatus{App: usage.Model, Generation: uint64(version), State: message.Running, Release: digest.Short(version)}
		looks[i].Report.Apps = []message.AppStatus{looks[i].Report.Apps[0], status}
	}
	for i, at := range []time.Duration{0, 4 * hour} {
		deploy := give(log, usage.Command{At: at, Verb: usage.Deploy, Version: 1 + i})
		deploy.App, deploy.Generation, deploy.Targets = usage.Model, uint64(1+i), []api.Target{{Name: cluster}}
	}
	for _, process := range log.Processes {
		process.Model = 1
	}
	for machine, old := range log.Processes[2:] {
		giveModel(log, old, 2, 4*hour+time.Duration(1+machine)*20*time.Second)
	}
	return log
}

func giveModel(log *usage.Log, old *usage.Process, model int, at time.Duration) *usage.Process {
	next := *old
	old.Stopped, old.To, next.From, next.Good = at, at, at, at+time.Second
	next.Model, next.ModelRelease, log.Processes = model, digest.Short(model).String(), append(log.Processes, &next)
	return &next
}

func TestEachRuleOnFilesFindsWhatIsPlantedForIt(t *testing.T) {
	t.Parallel()
	if findings := usage.Check(logWithModels()); len(findings) > 0 {
		t.Errorf("the sound log has %v", findings)
	}
	for finding, plant := range map[string]func(*usage.Log){
		"never given":                   func(l *usage.Log) { l.Processes[5].Model = 7 },
		"after a newer one had settled": func(l *usage.Log) { giveModel(l, l.Processes[5], 1, 6*hour) },
		"before its user had proven it": func(l *usage.Log) { l.Processes[4].Good, l.Processes[5].Good = usage.Never, usage.Never },
		"model: generation 2 failed":    func(l *usage.Log) { l.Looks[cluster][2].Report.Apps[1].State = message.Failed },
		"another model than status":     func(l *usage.Log) { l.Processes[5].ModelRelease = digest.Short(1).String() },
		"together with newer code":      func(l *usage.Log) { l.Given[3].With = &usage.Given{Generation: 3} },
		"from before the one that":      func(l *usage.Log) { l.Given[1].With = l.Given[3] },
		"model changed 3 times":         func(l *usage.Log) { giveModel(l, giveModel(l, l.Processes[5], 1, 6*hour), 2, 7*hour) },
	} {
		log := logWithModels()
		plant(log)
		if findings := fmt.Sprint(usage.Check(log), usage.Unfinished(log)); !strings.Contains(findings, finding) {
			t.Errorf("%q is not among %s", finding, findings)
		}
	}
}

func TestAStagedRollbackExcusesNoOldModelForTheCodeThatRunsMeanwhile(t *testing.T) {
	t.Parallel()
	log := logWithModels()
	log.Given[2].With = log.Given[0]
	back := give(log, usage.Command{At: 3 * hour, Verb: usage.Rollback, Staged: 1000 * hour})
	back.Generation, back.Targets = 3, []api.Target{{Name: cluster, Restores: 1}}
	giveModel(log, log.Processes[5], 1, 6*hour)
	if findings := fmt.Sprint(usage.Check(log)); !strings.Contains(findings, "after a newer one had settled") {
		t.Errorf("the old model is not among %s", findings)
	}
}
