package usage_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/lab/usage"
)

func TestTheRuleOfReservationsFindsWhatIsPlantedForIt(t *testing.T) {
	for _, test := range []struct {
		finding string
		gpus    []string
		memory  int
	}{
		{"", []string{"b"}, 1},
		{"a GPU that web has", []string{"a"}, 1},
		{"where it reserves 1", nil, 1},
		{"where it reserves 1", []string{"c"}, 1},
		{"leaves it no room", []string{"b"}, 2},
	} {
		log := soundLog(false)
		log.Given[1].Settings.GPUs, log.Given[1].Settings.Memory = 1, 3
		log.Processes[2].GPUs, log.Processes[3].GPUs = []string{"a"}, []string{"a"}
		deploy, process := *log.Given[1], *log.Processes[2]
		deploy.App, deploy.Settings.Memory = usage.DB, test.memory
		process.App, process.GPUs, process.From = usage.DB, test.gpus, 3*hour
		log.Given, log.Processes = append(log.Given, &deploy), append(log.Processes, &process)
		if found := usage.Check(log); (len(found) == 0) != (test.finding == "") || !strings.Contains(fmt.Sprint(found), test.finding) {
			t.Errorf("%v gives %v", test, found)
		}
	}
}

func TestARivalThatTakesNoMachineExcusesNoOutage(t *testing.T) {
	log := soundLog(false)
	rival := give(log, usage.Command{Verb: usage.Deploy, Version: 1, Settings: usage.Settings{Memory: 3}})
	rival.App, rival.Generation, rival.Targets = usage.DB, 1, log.Given[0].Targets
	for _, deploy := range log.Given[:2] {
		deploy.Settings.Memory = 3
	}
	log.Processes[1].Stopped = log.Processes[0].Stopped
	if found := fmt.Sprint(usage.Check(log)); !strings.Contains(found, "must serve") {
		t.Errorf("both replicas were stopped at once, and the findings are %s", found)
	}
}
