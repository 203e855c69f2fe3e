package usage_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/message"
)

const (
	cluster = "moon"
	hour    = time.Hour
)

// soundLog has two replicas of version 1 on machines 0 and 1 from hour 1, and of version 2 from hour 2.
// Given, Looks and the history have an entry for each version, and Processes has two.
func soundLog(stateful bool) *usage.Log {
	log := &usage.Log{Now: 9 * hour, Near: true, Looks: map[string][]usage.Look{}, Ground: usage.Ground{History: map[string][]api.Generation{}}}
	for version := 1; version <= 2; version++ {
		at, generation, release := time.Duration(version)*hour, uint64(version), digest.Short(version)
		deploy := give(log, usage.Command{At: at, Verb: usage.Deploy, Version: version, Settings: usage.Settings{Replicas: 2, Stateful: stateful}})
		deploy.Generation, deploy.Targets = generation, []api.Target{{Name: cluster}}
		for machine := range 2 {
			from := at + time.Duration(1+machine)*20*time.Second
			p := &usage.Process{
				Cluster: cluster, App: usage.Web, Machine: machine, Generation: generation, Version: version, Release: release.String(),
				Data: 1 + machine, Found: version == 2, From: from, Good: from + time.Second, Stopped: usage.Never, To: usage.Never,
			}
			if version == 1 {
				p.Stopped, p.To = from+hour-time.Second, from+hour
			}
			if stateful {
				p.Replica = fmt.Sprint(machine)
			}
			log.Processes = append(log.Processes, p)
		}
		status := message.AppStatus{App: usage.Web, Generation: generation, State: message.Running, Release: release, Healthy: 2, Replicas: 2}
		log.Looks[cluster] = append(log.Looks[cluster], usage.Look{From: at + time.Minute, To: at + hour, Report: message.Report{Machines: 3, Apps: []message.AppStatus{status}}})
		log.Ground.History[usage.Web] = append(log.Ground.History[usage.Web], api.Generation{Generation: generation, Clusters: []api.Outcome{{Name: cluster, State: api.StateRunning}}})
		log.Ground.Rows = []api.Status{{App: usage.Web, Cluster: cluster, Observed: &api.Observed{Generation: generation, State: api.StateRunning, Release: release.String(), Healthy: 2, Serving: 2}}}
	}
	log.Looks[cluster][1].To = log.Now
	return log
}

func give(log *usage.Log, command usage.Command) *usage.Given {
	command.App, command.Clusters = usage.Web, []string{cluster}
	log.Given = append(log.Given, &usage.Given{Command: command, From: command.At, To: command.At})
	return log.Given[len(log.Given)-1]
}

// restart replaces the last process in place.
func restart(log *usage.Log, at time.Duration) *usage.Process {
	old := log.Processes[len(log.Processes)-1]
	next := *old
	old.Stopped, old.To, next.From, next.Good = at, at, at, at+time.Second
	log.Processes = append(log.Processes, &next)
	return &next
}

func addHook(log *usage.Log, generation uint64, at time.Duration) {
	hook := *log.Processes[2*generation-2]
	hook.Once, hook.From, hook.Good, hook.Stopped, hook.To = true, at, at+time.Second, usage.Never, at+time.Second
	log.Processes = append(log.Processes, &hook)
}

// restoreFirst has the first process start on the newer of two copies.
func restoreFirst(log *usage.Log) *usage.Load {
	log.Copies = []usage.Copy{{Cluster: cluster, File: "monday", Order: 1}, {Cluster: cluster, File: "tuesday", Order: 2}}
	log.Loads = []*usage.Load{{Cluster: cluster, App: usage.Web, File: "tuesday", Data: 1, From: hour, Done: hour + time.Second}}
	log.Processes[0].Restores, log.Processes[0].Found = true, true
	return log.Loads[0]
}

func wipeMachine1(log *usage.Log) {
	log.Faults = []scenario.Fault{{At: 3 * hour, Kind: scenario.Wipe, Target: scenario.Target{Role: scenario.Machine, Site: cluster, Index: 1}}}
	empty := restart(log, 3*hour)
	empty.Data, empty.Found = 3, false
}

func strike(log *usage.Log, kind scenario.FaultKind, machine int, at time.Duration) {
	target := scenario.Target{Role: scenario.Machine, Site: cluster, Index: machine}
	log.Faults = append(log.Faults, scenario.Fault{At: at, Kind: kind, Target: target, For: time.Second})
}

// loseEveryDisk has replica 1 start again on other data.
func loseEveryDisk(log *usage.Log, found bool) {
	for machine := range 3 {
		strike(log, scenario.Wipe, machine, 3*hour)
	}
	next := restart(log, 3*hour+time.Minute)
	next.Data, next.Found = 3, found
}

// loseAtBothEnds has a restore and a loss of disks take generation 2, and generation 1 start again.
func loseAtBothEnds(log *usage.Log) {
	loseEveryDisk(log, false)
	log.Processes[4].Generation, log.Processes[4].Version = 1, 1
	log.Backup, log.Restored = hour+hour/2, 2*hour+hour/2
}

// forgetAtBothEnds is the same loss, but nothing starts, and the ground asks for a deploy.
func forgetAtBothEnds(log *usage.Log) {
	loseAtBothEnds(log)
	log.Processes = log.Processes[:4]
	showFromHour4(log, message.AppStatus{App: usage.Web})
	log.Ground.Rows[0].Observed.Reason = "deploy again"
}

// stickBelowFloor has the rollout of generation 2 stuck in a new epoch, for generation 3, which never began.
func stickBelowFloor(log *usage.Log, loss time.Duration) *message.AppStatus {
	for machine := range 3 {
		strike(log, scenario.Wipe, machine, loss)
	}
	staged := give(log, usage.Command{At: 2 * hour, Verb: usage.Deploy, Version: 3, Staged: 1000 * hour})
	staged.Generation, staged.Targets = 3, []api.Target{{Name: cluster}}
	status := showFromHour4(log, message.AppStatus{
		App: usage.Web, Generation: 2, State: message.RollingOut, Waiting: []message.Waiting{{Generation: 3, Reason: message.ForNeed}},
		Floor: 3, Stuck: true, Note: "nothing starts until generation 3 or a newer one begins",
	})
	log.Looks[cluster][2].Report.Epoch, log.Ground.Alerts = 2, []api.Alert{{Kind: api.AppDegraded, Cluster: cluster, App: usage.Web}}
	return status
}

// failBelowFloor has nothing run there, after generation 2 has failed.
func failBelowFloor(log *usage.Log) *message.AppStatus {
	status := stickBelowFloor(log, 3*hour)
	status.State, status.Release = message.Failed, digest.Short(1)
	log.Processes[2].To, log.Processes[3].To = 3*hour, 3*hour
	return status
}

func TestOnlyAFloorThatIsRightAndToldKeepsTheGoodReleaseDown(t *testing.T) {
	silence := func(l *usage.Log, machines int) {
		l.Faults = l.Faults[:machines]
		for i := range l.Faults {
			l.Faults[i].Kind, l.Faults[i].For = scenario.PowerOff, hour
		}
	}
	for name, c := range map[string]struct {
		change      func(*usage.Log, *message.AppStatus)
		down, wrong bool
	}{
		"lost disks":           {func(*usage.Log, *message.AppStatus) {}, false, false},
		"silent keepers":       {func(l *usage.Log, _ *message.AppStatus) { silence(l, 2) }, false, false},
		"one silent keeper":    {func(l *usage.Log, _ *message.AppStatus) { silence(l, 1) }, true, true},
		"a slow disk":          {func(l *usage.Log, _ *message.AppStatus) { silence(l, 2); l.Faults[0].Kind = scenario.SlowDisk }, true, true},
		"no fault":             {func(l *usage.Log, _ *message.AppStatus) { l.Faults = nil }, true, true},
		"no new epoch":         {func(l *usage.Log, _ *message.AppStatus) { l.Looks[cluster][2].Report.Epoch = 0 }, true, true},
		"a floor never saved":  {func(_ *usage.Log, s *message.AppStatus) { s.Floor = 4 }, true, true},
		"no floor":             {func(_ *usage.Log, s *message.AppStatus) { s.Floor = 0 }, true, false},
		"nothing that waits":   {func(_ *usage.Log, s *message.AppStatus) { s.Waiting = nil }, true, false},
		"no note":              {func(_ *usage.Log, s *message.AppStatus) { s.Note = "" }, true, false},
		"no alert":             {func(l *usage.Log, _ *message.AppStatus) { l.Ground.Alerts = nil }, true, false},
		"only an older alert":  {func(l *usage.Log, _ *message.AppStatus) { l.Ground.Alerts[0].Kind = api.RolloutFailed }, true, false},
		"only a staged reason": {func(_ *usage.Log, s *message.AppStatus) { s.Floor, s.Waiting[0].Reason = 0, message.ForTimeAfterLoss }, true, false},
	} {
		log := soundLog(false)
		c.change(log, failBelowFloor(log))
		log.Ground.Rows[0].Observed.State, log.Ground.Rows[0].Observed.Serving = api.StateFailed, 0
		unfinished, found := usage.Unfinished(log), fmt.Sprint(usage.Check(log))
		if len(unfinished) > 0 != c.down || strings.Contains(found, "cannot have forgotten") != c.wrong {
			t.Errorf("with %s, the findings are %v and %s", name, unfinished, found)
		}
	}
}

func showFromHour4(log *usage.Log, status message.AppStatus) *message.AppStatus {
	look := usage.Look{From: 4 * hour, To: log.Now, Report: message.Report{Machines: 3, Apps: []message.AppStatus{status}}}
	log.Looks[cluster][1].To = 3 * hour
	log.Looks[cluster] = append(log.Looks[cluster], look)
	return &look.Report.Apps[0]
}

// retireAndReturn moves replica 1 to machine 2, and back to its old data after a loss of disks.
func retireAndReturn(log *usage.Log, away time.Duration) *usage.Given {
	strike(log, scenario.PowerOff, 1, 2*hour)
	log.Faults[0].For = away
	log.Processes[3].Machine, log.Processes[3].Data, log.Processes[3].Found = 2, 4, false
	loseEveryDisk(log, true)
	log.Faults[3].Kind = scenario.StaleDisk // the new home, which so shows no loss
	log.Processes[4].Machine, log.Processes[4].Data = 1, 2
	groundHears(log, 2)
	return give(log, usage.Command{At: 2 * hour, Verb: usage.Retire, Machine: 1})
}

func groundHears(log *usage.Log, generation uint64) {
	log.Successes = []usage.Success{{At: time.Duration(generation)*hour + 10*time.Minute, Cluster: cluster, App: usage.Web, Generation: generation}}
}

// askAndAnswer is the ground's request about machine 1, which the cluster carries out at once.
func askAndAnswer(log *usage.Log, verb usage.Verb, at time.Duration) {
	give(log, usage.Command{At: at, Verb: verb, Machine: 1}).Request = 1
	log.Ground.Requests = map[uint64]api.Request{1: {Clusters: []api.Answer{{Name: cluster, Time: new(scenario.Epoch.Add(at))}}}}
}

// saveDB saves the other app's next generation, in the first minutes.
func saveDB(log *usage.Log, verb usage.Verb, settings usage.Settings) {
	generation := uint64(len(log.Given) - 1)
	given := give(log, usage.Command{At: time.Duration(generation) * time.Minute, Verb: verb, Version: int(generation), Settings: settings})
	given.App, given.Generation, given.Targets = usage.DB, generation, []api.Target{{Name: cluster}}
}

// dbRan has its generation 1 on machine 2 until some time.
func dbRan(log *usage.Log, until time.Duration) {
	log.Processes = append(log.Processes, &usage.Process{
		Cluster: cluster, App: usage.DB, Machine: 2, Generation: 1, Version: 1, Data: 9, From: time.Minute, Good: time.Minute, Stopped: until, To: until,
	})
}

// Each excuse gets a log that it must cover, and one just beyond it.
func TestAnExcuseCoversOnlyWhatThePromisesAllow(t *testing.T) {
	type plant = func(l *usage.Log, excused bool)
	either := func(excused bool, within, beyond time.Duration) time.Duration {
		return map[bool]time.Duration{true: within, false: beyond}[excused]
	}
	for _, test := range []struct {
		name, finding string
		stateful      bool
		plant         plant
	}{
		{"a crash takes only a directory that was not synced", "without its data", true, func(l *usage.Log, excused bool) {
			l.Unsynced = map[int]bool{2: excused}
			strike(l, scenario.PowerOff, 1, l.Processes[1].From)
			l.Processes[3].Data, l.Processes[3].Found = 3, false
		}},
		{"an image excuses nothing from before it is put back", "without its data", true, func(l *usage.Log, excused bool) {
			l.AloneUntil = map[string]time.Duration{cluster: usage.Never}
			controller := scenario.Target{Role: scenario.Controller, Site: cluster}
			l.Faults = []scenario.Fault{{At: either(excused, 2*hour, 5*hour), Kind: scenario.StaleDisk, Target: controller}}
			l.Processes[3].Data, l.Processes[3].Found = 3, false
		}},
		{"an old record's rollout stays only below a floor", "has not ended", false, func(l *usage.Log, excused bool) {
			status := stickBelowFloor(l, 3*hour)
			if status.Generation = 1; !excused {
				status.Floor = 0
			}
		}},
		{"a floor is a generation from before the loss", "has not ended", false, func(l *usage.Log, excused bool) {
			stickBelowFloor(l, either(excused, 3*hour, hour))
		}},
		{"a floor comes only after the loss", "has not ended", false, func(l *usage.Log, excused bool) {
			stickBelowFloor(l, either(excused, 3*hour, 5*hour))
		}},
		{"a floor needs more lost disks than are borne", "has not ended", false, func(l *usage.Log, excused bool) {
			if stickBelowFloor(l, 3*hour); !excused {
				l.Faults = l.Faults[1:]
			}
		}},
		{"a floor needs a new epoch", "has not ended", false, func(l *usage.Log, excused bool) {
			if stickBelowFloor(l, 3*hour); !excused {
				l.Looks[cluster][2].Report.Epoch = 0
			}
		}},
		{"status names the floor, which waits", "has not ended", false, func(l *usage.Log, excused bool) {
			if status := stickBelowFloor(l, 3*hour); !excused {
				status.Note = strings.Replace(status.Note, "3", "30", 1)
			}
		}},
		{"a wave that has not opened is no floor", "has not ended", false, func(l *usage.Log, excused bool) {
			stickBelowFloor(l, 3*hour).Waiting[0].Reason = message.ForResume
			if !excused {
				l.Given[2].Targets[0].Wave, l.Given[2].Canaries = 2, []string{"mars"}
			}
		}},
		{"the ground asks for a deploy of what both ends have lost", "asks for nothing", false, func(l *usage.Log, excused bool) {
			if forgetAtBothEnds(l); !excused {
				l.Ground.Rows[0].Observed.Reason = ""
			}
		}},
		{"the ground's request for a deploy needs a restore", "never dropped", false, func(l *usage.Log, excused bool) {
			forgetAtBothEnds(l)
			l.Backup = either(excused, l.Backup, l.Restored)
			give(l, usage.Command{At: l.Restored, Verb: usage.Restart}) // something is lost either way
		}},
		{"the ground's request for a deploy needs lost disks", "asks for nothing", false, func(l *usage.Log, excused bool) {
			if forgetAtBothEnds(l); !excused {
				l.Faults = l.Faults[1:]
			}
		}},
		{"a directory is synced within a minute", "without its data", true, func(l *usage.Log, excused bool) {
			l.Unsynced = map[int]bool{2: true}
			strike(l, scenario.PowerOff, 1, l.Processes[1].From+either(excused, time.Second, 2*time.Minute))
			l.Processes[3].Data, l.Processes[3].Found = 3, false
		}},
		{"an unanswered retirement gives up only the data of its time", "without its data", true, func(l *usage.Log, excused bool) {
			give(l, usage.Command{At: either(excused, l.Processes[1].From, time.Minute), Verb: usage.Retire, Machine: 1, Crew: true}).To = usage.Never
			l.Processes[3].Data, l.Processes[3].Found = 3, false
		}},
		{"a pause takes no directory", "without its data", true, func(l *usage.Log, excused bool) {
			l.Unsynced = map[int]bool{2: true}
			strike(l, map[bool]scenario.FaultKind{true: scenario.Kill, false: scenario.Pause}[excused], 1, l.Processes[1].From)
			l.Processes[3].Data, l.Processes[3].Found = 3, false
		}},
		{"only an old disk hides a loss", "without its data", true, func(l *usage.Log, excused bool) {
			if loseEveryDisk(l, true); excused {
				strike(l, scenario.StaleDisk, 1, 3*hour)
			}
		}},
		{"a retired machine's data needs a ground that never heard of that", "started without its data", true, func(l *usage.Log, excused bool) {
			retireAndReturn(l, hour).Crew = true
			l.Reports = []usage.Report{{At: 2*hour + 10*time.Minute, AsOf: 2*hour + either(excused, -time.Minute, time.Minute), Cluster: cluster}}
		}},
		{"the ground knows of its own retirements", "started without its data", true, func(l *usage.Log, excused bool) { retireAndReturn(l, hour).Crew = excused }},
		{"a machine that was in reach knows that its data is stale", "without its data", true, func(l *usage.Log, excused bool) {
			retireAndReturn(l, either(excused, hour, hour/2)).Crew = true
		}},
		{"a restore forgets only what came after its backup", "without its data", true, func(l *usage.Log, excused bool) {
			retireAndReturn(l, hour).Crew = true
			l.Reports = []usage.Report{{At: 2*hour + 10*time.Minute, AsOf: 2*hour + time.Minute, Cluster: cluster}}
			l.Backup, l.Restored = 2*hour+either(excused, 5*time.Minute, 20*time.Minute), 2*hour+30*time.Minute
		}},
		{"another's drain brings back only an instance that was spare", "restart number 1", false, func(l *usage.Log, excused bool) {
			if excused {
				l.Given[1].Settings.Replicas = 1
			}
			give(l, usage.Command{At: 3 * hour, Verb: usage.Drain, Crew: true})
			restart(l, 3*hour)
		}},
		{"a spare instance returns only for a drain that came after its stop", "restart number 1", false, func(l *usage.Log, excused bool) {
			l.Given[1].Settings.Replicas = 1
			give(l, usage.Command{At: either(excused, 3*hour, 3*hour-time.Second), Verb: usage.Drain, Crew: true})
			restart(l, 3*hour)
		}},
		{"one app of a change seems early only if a controller may just have lost the other", "had arrived", false, func(l *usage.Log, excused bool) {
			for machine := range 3 {
				strike(l, scenario.Wipe, machine, 2*hour)
			}
			db := give(l, usage.Command{At: 2 * hour, Verb: usage.Deploy, Version: 1})
			db.App, l.Given[1].With, l.Processes[2].Early = usage.DB, db, true
			if l.Looks[cluster][1].Report.Epoch = 2; excused {
				l.Faults[0].Target.Role = scenario.Controller
			}
		}},
		{"a displaced version starts only as the next generation begins", "neither intended nor was ever good", false, func(l *usage.Log, excused bool) {
			l.Processes[0].Good, l.Processes[1].Good = usage.Never, usage.Never
			l.Looks[cluster][1].Report.Apps[0].State = message.RollingOut
			late := restart(l, 2*hour+either(excused, time.Minute, 10*time.Minute))
			late.Version, late.Machine, late.Good = 1, 2, usage.Never
		}},
		{"the ground's enlist ends with its answer", "restart number 1", false, func(l *usage.Log, excused bool) {
			askAndAnswer(l, usage.Enlist, 3*hour)
			restart(l, 3*hour+either(excused, time.Minute, hour))
		}},
		{"an adoption passes a hold only as it is carried out", "restart during the crew's hold", true, func(l *usage.Log, excused bool) {
			give(l, usage.Command{At: 3 * hour, Verb: usage.Hold, Crew: true})
			askAndAnswer(l, usage.Adopt, 4*hour)
			restart(l, 4*hour+either(excused, time.Second, hour))
		}},
		{"the ground's discard gives up no later data", "without its data", true, func(l *usage.Log, excused bool) {
			askAndAnswer(l, usage.Discard, either(excused, 3*hour, hour))
			wipeMachine1(l)
		}},
		{"the ground's retirement gives up no later data", "without its data", true, func(l *usage.Log, excused bool) {
			askAndAnswer(l, usage.Retire, either(excused, 3*hour, time.Minute))
			wipeMachine1(l)
		}},
		{"an adoption gives up no other replica's data", "without its data", true, func(l *usage.Log, excused bool) {
			give(l, usage.Command{At: 3 * hour, Verb: usage.Adopt, Machine: map[bool]int{true: 1, false: 0}[excused], Crew: true})
			wipeMachine1(l)
		}},
		{"an adoption skips only the next restore", "started empty, although", true, func(l *usage.Log, excused bool) {
			restoreFirst(l)
			give(l, usage.Command{At: 3 * hour, Verb: usage.Discard, Machine: 1, Crew: true})
			askAndAnswer(l, usage.Adopt, either(excused, 3*hour, time.Minute))
			wipeMachine1(l)
			l.Processes[len(l.Processes)-1].Restores = true
		}},
		{"a fault restarts only its own machine's instance", "restart number 1", false, func(l *usage.Log, excused bool) {
			strike(l, scenario.KillAgent, map[bool]int{true: 1, false: 0}[excused], 3*hour)
			restart(l, 3*hour+time.Minute)
		}},
		{"another's death brings back only an instance that was spare", "restart number 1", false, func(l *usage.Log, excused bool) {
			if l.Processes[2].To = 3 * hour; excused {
				l.Given[1].Settings.Replicas = 1
			}
			strike(l, scenario.Pause, 0, 3*hour)
			restart(l, 3*hour)
		}},
		{"a spare instance returns only after a fault", "restart number 1", false, func(l *usage.Log, excused bool) {
			if l.Processes[2].To, l.Given[1].Settings.Replicas = 3*hour, 1; excused {
				strike(l, scenario.Pause, 0, 3*hour)
			}
			restart(l, 3*hour)
		}},
		{"a displaced version starts only before the next generation settles", "neither intended nor was ever good", false, func(l *usage.Log, excused bool) {
			l.Processes[0].Good, l.Processes[1].Good = usage.Never, usage.Never
			if excused {
				l.Looks[cluster][1].Report.Apps[0].State = message.RollingOut
			}
			strike(l, scenario.Pause, 2, 3*hour)
			late := restart(l, 3*hour+time.Second)
			late.Version, late.Machine, late.Good = 1, 2, usage.Never
		}},
		{"a return to old data follows a lost disk, and not a damaged one", "without its data", true, func(l *usage.Log, excused bool) {
			if retireAndReturn(l, hour).Crew = true; !excused {
				l.Faults[3].Kind = scenario.CorruptDisk
			}
		}},
		{"a removed app has an address again once it runs", "without the address of db", false, func(l *usage.Log, excused bool) {
			saveDB(l, usage.Remove, usage.Settings{})
			saveDB(l, usage.Deploy, usage.Settings{})
			if l.Given[1].Needed = 2; !excused {
				report := &l.Looks[cluster][0].Report
				report.Apps = append(report.Apps, message.AppStatus{App: usage.DB, Generation: 2, State: message.Running})
			}
		}},
		{"a port is taken only while the other app has it", "lacks replicas", false, func(l *usage.Log, excused bool) {
			l.Given[1].Settings.Replicas, l.Given[1].Settings.Port = usage.All, 80
			saveDB(l, usage.Deploy, usage.Settings{Port: 80})
			dbRan(l, either(excused, usage.Never, hour))
		}},
		{"an override undoes only the crew's earlier word", "no longer stands", false, func(l *usage.Log, excused bool) {
			give(l, usage.Command{At: 3 * hour, Verb: usage.Drain, Crew: true})
			l.Overrides = map[string][]time.Duration{cluster: {either(excused, 3*hour+time.Second, hour)}}
		}},
	} {
		for _, excused := range []bool{true, false} {
			log := soundLog(test.stateful)
			test.plant(log, excused)
			if found := slices.Concat(usage.Check(log), usage.Unfinished(log)); strings.Contains(fmt.Sprint(found), test.finding) == excused {
				t.Errorf("%s: with the excuse %v, the findings are %v", test.name, excused, found)
			}
		}
	}
}

func TestEachRuleFindsWhatIsPlantedForIt(t *testing.T) {
	type plant = func(l *usage.Log)
	newest := func(l *usage.Log) *message.AppStatus { return &l.Looks[cluster][1].Report.Apps[0] }
	saveThird := func(l *usage.Log, command usage.Command) {
		third := give(l, command)
		third.Generation, third.Targets = 3, []api.Target{{Name: cluster}}
	}
	for _, test := range []struct {
		finding  string // empty if the log is sound
		stateful bool
		plant    plant
	}{
		{"", false, func(*usage.Log) {}},
		{"", true, func(*usage.Log) {}},
		{"started with the wrong secret", false, func(l *usage.Log) { l.Processes[2].Flaw = "the wrong secret" }},
		{"never saved", false, func(l *usage.Log) { l.Processes[3].Generation = 7 }},
		{"neither intended nor was ever good", false, func(l *usage.Log) { l.Processes[0].Version = 2 }},
		{"ran twice", false, func(l *usage.Log) { addHook(l, 2, 3*hour); addHook(l, 2, 4*hour) }},
		{"ran after generation 2 had acted", false, func(l *usage.Log) { addHook(l, 1, 3*hour) }},
		{"required generation 1 was skipped", false, func(l *usage.Log) {
			l.Given[0].Required, l.Ground.History[usage.Web][0].Clusters[0].State = true, api.StateSuperseded
		}},
		{"failed with no cause", false, func(l *usage.Log) { l.Ground.History[usage.Web][0].Clusters[0].State = api.StateFailed }},
		{"failed with no cause", false, func(l *usage.Log) { // its leak had yet to show
			l.Given[1].Settings.Program, newest(l).State = usage.Leaks, message.Failed
			l.Ground.History[usage.Web][1].Clusters[0].State = api.StateFailed
		}},
		{"no instance has had its release", false, func(l *usage.Log) {
			l.Given[1].Hotfix, l.Given[1].Targets[0].Release = true, digest.Short(3).String()
		}},
		{"before its time", false, func(l *usage.Log) { l.Given[1].Staged = hour }},
		{"before db had run", false, func(l *usage.Log) { l.Given[1].Needed = 1 }},
		{"without the address of db", false, func(l *usage.Log) { l.Given[1].Needed = 1 }},
		{"before it had succeeded on [mars]", false, func(l *usage.Log) { l.Given[1].Canaries, l.Given[1].Targets[0].Wave = []string{"mars"}, 2 }},
		{"began while it was paused", false, func(l *usage.Log) {
			l.Looks[cluster][0].Report.Apps[0].Waiting = []message.Waiting{{Generation: 2, Reason: message.ForResume}}
		}},
		{"for its release, over open links", false, func(l *usage.Log) {
			saveThird(l, usage.Command{At: 3 * hour, Verb: usage.Deploy, Version: 3})
			newest(l).Waiting = []message.Waiting{{Generation: 3, Reason: message.ForRelease}}
		}},
		{"started during the crew's hold", false, func(l *usage.Log) { give(l, usage.Command{At: hour + hour/2, Verb: usage.Hold, Crew: true}) }},
		{"drain at 10800 s no longer stands", false, func(l *usage.Log) { give(l, usage.Command{At: 3 * hour, Verb: usage.Drain, Crew: true}) }},
		{"after newer code had run", false, func(l *usage.Log) {
			l.Given[1].Settings.HoldsOnFailure, restart(l, 3*hour).Version = true, 1
		}},
		{"without its labels", false, func(l *usage.Log) { l.Given[1].Settings.Zone = "odd" }},
		{"leaves 0 where 1 must serve", false, func(l *usage.Log) { l.Processes[1].Stopped = l.Processes[0].Stopped }},
		{"", false, func(l *usage.Log) { give(l, usage.Command{At: 3 * hour, Verb: usage.Restart}); restart(l, 3*hour) }},
		{"restart number 2", false, func(l *usage.Log) {
			give(l, usage.Command{At: 3 * hour, Verb: usage.Restart})
			restart(l, 3*hour)
			restart(l, 4*hour)
		}},
		{"on the data of replica 0", true, func(l *usage.Log) { l.Processes[3].Data = 1 }},
		{"while it ran on machine 1", true, func(l *usage.Log) { l.Processes[1].To = 3 * hour }},
		{"without its data", true, wipeMachine1},
		{"", true, func(l *usage.Log) { restoreFirst(l) }},
		{"ran on data that was there", true, func(l *usage.Log) { restoreFirst(l).Found = true }},
		{"had left unfinished", true, func(l *usage.Log) { restoreFirst(l).Done = usage.Never }},
		{"had left unfinished", true, func(l *usage.Log) {
			give(l, usage.Command{At: hour, Verb: usage.Adopt, Crew: true})
			restoreFirst(l).Done = usage.Never
		}},
		{"passed over tuesday", true, func(l *usage.Log) { restoreFirst(l).File = "monday" }},
		{"started empty, although", true, func(l *usage.Log) { restoreFirst(l); l.Processes[1].Restores = true }},
		{"on a copy of its data", true, func(l *usage.Log) {
			machine := restart(l, 3*hour).Machine
			strike(l, scenario.StaleDisk, machine, 3*hour-time.Second)
			l.Faults[0].By = hour + hour/2
		}},
		{"", true, func(l *usage.Log) {
			wipeMachine1(l)
			give(l, usage.Command{At: 3 * hour, Verb: usage.Discard, Machine: 1, Crew: true})
		}},
		{"which nobody had purged", false, func(l *usage.Log) {
			l.Deletions = []usage.Deletion{{At: 3 * hour, Cluster: cluster, App: usage.Web, Data: 1}}
		}},
		{"has not arrived", false, func(l *usage.Log) { saveThird(l, usage.Command{At: 3 * hour, Verb: usage.Remove}) }},
		{"has been down since", false, func(l *usage.Log) {
			saveThird(l, usage.Command{At: 3 * hour, Verb: usage.Remove, Staged: 1000 * hour})
			*newest(l) = message.AppStatus{App: usage.Web, Waiting: []message.Waiting{{Generation: 3, Reason: message.ForTime}}}
		}},
		{"has not ended", false, func(l *usage.Log) { newest(l).State, newest(l).Stuck = message.RollingOut, true }},
		{"lacks replicas", false, func(l *usage.Log) { l.Given[1].Settings.Replicas = usage.All }},
		{"too many instances", false, func(l *usage.Log) { l.Given[1].Settings.Override = usage.Override{Cluster: cluster, Replicas: 1} }},
		{"does not count what serves", false, func(l *usage.Log) { l.Processes[3].To = 3 * hour }},
		{"the ground shows another", false, func(l *usage.Log) { l.Ground.Rows[0].Observed.Generation = 1 }},
	} {
		log := soundLog(test.stateful)
		test.plant(log)
		found := append(usage.Check(log), usage.Unfinished(log)...)
		if (len(found) == 0) != (test.finding == "") || !strings.Contains(fmt.Sprint(found), test.finding) {
			t.Errorf("%q was planted, and the findings are %v", test.finding, found)
		}
	}
}

// loseEveryDiskUnnoticed is loseEveryDisk, with machine 1 put back from an image of before its replica ran.
func loseEveryDiskUnnoticed(log *usage.Log) {
	loseEveryDisk(log, false)
	strike(log, scenario.StaleDisk, 1, 3*hour)
}

func TestAnUntoldLossIsFoundThoughTheGroundNeverHeardOfTheData(t *testing.T) {
	log := soundLog(true)
	if loseEveryDiskUnnoticed(log); !strings.Contains(fmt.Sprint(usage.Check(log)), "without its data") {
		t.Errorf("the findings are %v", usage.Check(log))
	}
}

func TestNoLossAtBothEndsExcusesAnOlderGeneration(t *testing.T) {
	log := soundLog(false)
	if loseAtBothEnds(log); !strings.Contains(fmt.Sprint(usage.Check(log)), "after a newer generation") {
		t.Errorf("the findings are %v", usage.Check(log))
	}
}

func TestALostCommandExcusesNoLaterDeploy(t *testing.T) {
	log := soundLog(false)
	log.Backup, log.Restored = hour+hour/2, 2*hour+hour/2
	later := give(log, usage.Command{At: 3 * hour, Verb: usage.Deploy, Version: 3})
	later.Generation, later.Targets = 1_000_001, []api.Target{{Name: cluster}}
	if found := usage.Unfinished(log); !strings.Contains(fmt.Sprint(found), "has not arrived") {
		t.Errorf("the findings are %v", found)
	}
}
