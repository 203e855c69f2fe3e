package usage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/message"
)

// checkExcuse plants a log that an excuse must cover, and one just beyond it.
func checkExcuse(t *testing.T, finding string, plant func(excused bool) *usage.Log) {
	t.Helper()
	for _, excused := range []bool{true, false} {
		log := plant(excused)
		if found := slices.Concat(usage.Check(log), usage.Unfinished(log)); strings.Contains(fmt.Sprint(found), finding) == excused {
			t.Errorf("with the excuse %v, the findings are %v", excused, found)
		}
	}
}

func TestALateAnswerExcusesAnEarlierRetirementOnlyAfterALoss(t *testing.T) {
	checkExcuse(t, "without its data", func(excused bool) *usage.Log {
		l := soundLog(true)
		give(l, usage.Command{At: hour + hour/2, Verb: usage.Retire, Machine: 1}).Request = 1
		l.Ground.Requests = map[uint64]api.Request{1: {Clusters: []api.Answer{{Name: cluster, Time: new(scenario.Epoch.Add(4 * hour))}}}}
		l.Processes[3].Data, l.Processes[3].Found = 3, false
		for machine := range 3 {
			strike(l, scenario.Wipe, machine, map[bool]time.Duration{true: 3 * hour, false: 5 * hour}[excused])
		}
		return l
	})
}

func TestAHoldLetsOnlyASurgeThatHadBegunEnd(t *testing.T) {
	checkExcuse(t, "restart during the crew's hold", func(excused bool) *usage.Log {
		l := soundLog(false)
		give(l, usage.Command{At: 3 * hour, Verb: usage.Restart})
		give(l, usage.Command{At: 4 * hour, Verb: usage.Hold, Crew: true})
		restart(l, 4*hour+2*time.Minute).From = 4*hour + map[bool]time.Duration{true: -time.Minute, false: time.Minute}[excused]
		return l
	})
}

func TestAReturnResumesOnlyTheRolloutThatItFound(t *testing.T) {
	checkExcuse(t, "neither intended", func(excused bool) *usage.Log {
		l := soundLog(false)
		l.Processes, l.Looks[cluster] = l.Processes[:1], l.Looks[cluster][:map[bool]int{true: 1, false: 2}[excused]]
		l.Looks[cluster][0].Report.Apps[0].State = message.RollingOut
		back := give(l, usage.Command{At: 3 * hour, Verb: usage.Rollback})
		back.Generation, back.Targets = 3, []api.Target{{Name: cluster}}
		returned := message.Report{Machines: 3, Apps: []message.AppStatus{{App: usage.Web, Generation: 3, State: message.RollingOut}}}
		l.Looks[cluster] = append(l.Looks[cluster], usage.Look{From: 3 * hour, To: l.Now, Report: returned})
		first := l.Processes[0]
		first.Generation, first.From, first.Good, first.Stopped, first.To = 3, 4*hour, 4*hour+time.Second, usage.Never, usage.Never
		return l
	})
}

func TestARequiredHookAwaitsADecisionOnlyAfterALaterOverride(t *testing.T) {
	checkExcuse(t, "waits with no cause", func(excused bool) *usage.Log {
		l := soundLog(false)
		deploy := give(l, usage.Command{At: 3 * hour, Verb: usage.Deploy, Version: 3, Required: true, Settings: usage.Settings{Replicas: 1, Job: true}})
		deploy.Generation, deploy.Targets = 3, []api.Target{{Name: cluster}}
		l.Looks[cluster][1].Report.Apps[0].Waiting = []message.Waiting{{Generation: 3, Reason: message.ForDecision}}
		l.Overrides = map[string][]time.Duration{cluster: {map[bool]time.Duration{true: 4 * hour, false: hour}[excused]}}
		return l
	})
}

func TestAGrownSiteIsAloneOnlyWhileItsControllerIsCutOff(t *testing.T) {
	checkExcuse(t, "cannot have forgotten", func(excused bool) *usage.Log {
		l := soundLog(false)
		stickBelowFloor(l, 3*hour)
		controller := scenario.Target{Role: scenario.Controller, Site: cluster}
		l.AloneUntil = map[string]time.Duration{cluster: 2 * hour}
		l.Faults = []scenario.Fault{
			{At: hour, Kind: scenario.Split, Target: controller, For: map[bool]time.Duration{true: 2 * hour, false: hour + hour/2}[excused]},
			{At: 3 * hour, Kind: scenario.Wipe, Target: controller},
		}
		return l
	})
}

func TestRoomIsKeptForARevertOnlyDuringAProbation(t *testing.T) {
	checkExcuse(t, "must serve", func(excused bool) *usage.Log {
		l := soundLog(false)
		for _, deploy := range l.Given {
			deploy.Settings.Memory = 3
		}
		l.Processes[1].Stopped = l.Processes[0].Stopped
		rival := give(l, usage.Command{Verb: usage.Deploy, Version: 1, Settings: usage.Settings{Memory: 3}})
		rival.App, rival.Generation, rival.Targets = usage.DB, 1, l.Given[0].Targets
		l.Processes = append(l.Processes, &usage.Process{Cluster: cluster, App: usage.DB, Machine: 2, Generation: 1, Version: 1, Stopped: hour / 2, To: hour / 2})
		good := message.AppStatus{App: usage.DB, Generation: 1, State: message.Running}
		next := message.AppStatus{App: usage.DB, Generation: 2, State: message.Running}
		if excused {
			next.Probation.Left = 1
		}
		for i := range l.Looks[cluster] {
			l.Looks[cluster][i].Report.Apps = append(l.Looks[cluster][i].Report.Apps, next)
		}
		l.Looks[cluster] = slices.Insert(l.Looks[cluster], 0, usage.Look{To: hour / 2, Report: message.Report{Machines: 3, Apps: []message.AppStatus{good}}})
		return l
	})
}

// awaitEarlierModel has code rolled back past the commit of model 2, and some further models that have run since.
func awaitEarlierModel(further int) *usage.Log {
	l := logWithModels()
	l.Given[3].With = l.Given[1]
	back := give(l, usage.Command{At: 5 * hour, Verb: usage.Rollback})
	back.Generation, back.Targets = 3, []api.Target{{Name: cluster, Restores: 1}}
	status := &l.Looks[cluster][2].Report.Apps[0]
	status.Waiting, status.Note = []message.Waiting{{Generation: 3, Reason: message.ForNeed}}, "roll those back too"
	for i := range further {
		last := &l.Looks[cluster][len(l.Looks[cluster])-1]
		next := *last
		last.To, next.From, next.Report.Apps = last.From+hour, last.From+hour, slices.Clone(last.Report.Apps)
		deploy := give(l, usage.Command{At: next.From, Verb: usage.Deploy, Version: 3 + i})
		deploy.App, deploy.Generation, deploy.Targets = usage.Model, uint64(3+i), []api.Target{{Name: cluster}}
		next.Report.Apps[1].Generation = deploy.Generation
		l.Looks[cluster] = append(l.Looks[cluster], next)
	}
	return l
}

func TestCodeAwaitsAnEarlierModelOnlyIfTheClusterMayLackThat(t *testing.T) {
	checkExcuse(t, "waits with no cause", func(excused bool) *usage.Log {
		l := awaitEarlierModel(0)
		for _, look := range l.Looks[cluster][:2] {
			if excused {
				look.Report.Apps[1] = message.AppStatus{}
			}
		}
		return l
	})
	checkExcuse(t, "waits with no cause", func(excused bool) *usage.Log { return awaitEarlierModel(map[bool]int{true: 2, false: 1}[excused]) })
}
