package usage_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/message"
)

func TestAPurgeBarsTheDumpsBeforeItAndExcusesNoOther(t *testing.T) {
	for _, test := range []struct {
		put     time.Duration
		loaded  bool
		finding string
		found   bool
	}{
		{2 * hour, false, "started empty", false},
		{5 * hour, false, "started empty", true},
		{2 * hour, true, "had been purged", true},
		{5 * hour, true, "had been purged", false},
	} {
		log := soundLog(true)
		for i, command := range []usage.Command{
			{At: 3 * hour, Verb: usage.Remove, Purge: true},
			{At: 6 * hour, Verb: usage.Deploy, Version: 2, Settings: log.Given[1].Settings},
		} {
			given := give(log, command)
			given.Generation, given.Targets = uint64(3+i), []api.Target{{Name: cluster}}
		}
		showFromHour4(log, message.AppStatus{App: usage.Web, Generation: 3, State: message.Removed})
		next := restart(log, 7*hour)
		next.Generation, next.Data, next.Restores, next.Found = 4, 3, true, test.loaded
		log.Copies = []usage.Copy{{Cluster: cluster, File: "monday", Put: test.put, At: test.put, Order: 1}}
		if test.loaded {
			log.Loads = []*usage.Load{{Cluster: cluster, App: usage.Web, File: "monday", Data: 3, From: 6 * hour, Done: 7 * hour}}
		}
		if found := usage.Check(log); strings.Contains(fmt.Sprint(found), test.finding) != test.found {
			t.Errorf("%+v: the findings are %v", test, found)
		}
	}
}
