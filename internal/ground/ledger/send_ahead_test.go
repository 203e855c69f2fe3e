package ledger_test

import (
	"fmt"
	"testing"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/ledger/ahead"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

func sendingOf(f *lt.Fixture, version int, withdraw bool, clusters ...string) ledger.Command {
	var nodes []contact.Node
	for _, name := range clusters {
		nodes = append(nodes, f.Fleet().Node(name))
	}
	build := ahead.Build{Release: lt.Release(version), Clusters: nodes}
	return ledger.Command{Caller: &lt.Admin, SendingAhead: &ledger.SendingAhead{App: lt.App, Builds: []ahead.Build{build}, Withdraw: withdraw}}
}

// versionsAhead lists a cluster's builds.
func versionsAhead(f *lt.Fixture, cluster string) string {
	versions := []int{}
	for _, build := range ledger.BuildsAhead(f.Ledger, lt.App) {
		for version := range 20 {
			if build.Release == lt.Release(version) && build.IsFor(f.Fleet().Node(cluster)) {
				versions = append(versions, version)
			}
		}
	}
	return fmt.Sprint(versions)
}

func TestWhatEndsABuildThatIsSentAhead(t *testing.T) {
	t.Parallel()
	never := lt.Deploy(9, "a")
	never.Spec.Rollout.SendAhead = spec.Never
	for name, c := range map[string]struct {
		event    func(f *lt.Fixture)
		onA, onB string
	}{
		"a later one's deploy there": {func(f *lt.Fixture) { f.Submit(lt.Deploy(3, "a")) }, "[4]", "[2 3 4]"},
		"not a fix's deploy":         {func(f *lt.Fixture) { f.Submit(lt.Deploy(9, "a")) }, "[2 3 4]", "[2 3 4]"},
		"a removal":                  {func(f *lt.Fixture) { f.Submit(lt.Act(api.Remove, "b")) }, "[2 3 4]", "[]"},
		"sendAhead: never":           {func(f *lt.Fixture) { f.Submit(never) }, "[]", "[]"},
		"a withdrawal":               {func(f *lt.Fixture) { f.Do(sendingOf(f, 3, true, "a")) }, "[2 4]", "[2 3 4]"},
		"not being sent again":       {func(f *lt.Fixture) { f.Do(sendingOf(f, 2, false, "a")) }, "[3 4 2]", "[2 3 4]"},
		"a deploy that came first":   {func(f *lt.Fixture) { f.Do(sendingOf(f, 1, false, "a")) }, "[2 3 4]", "[2 3 4]"},
		"twelve newer ones": {func(f *lt.Fixture) {
			for version := 5; version <= 15; version++ {
				f.Do(sendingOf(f, version, false, "a"))
			}
		}, "[4 5 6 7 8 9 10 11 12 13 14 15]", "[2 3 4]"},
	} {
		f := lt.NewAt(level.Top)
		f.Submit(lt.Deploy(1, "a", "b"))
		used := f.Site("a").Used()
		for version := 2; version <= 4; version++ {
			f.Do(sendingOf(f, version, false, "b", "a"))
		}
		if f.App(lt.App).Newest != 1 || f.Site("a").Used() != used {
			t.Fatal("a build took a generation, or quota")
		}
		c.event(f)
		if a, b := versionsAhead(f, "a"), versionsAhead(f, "b"); a != c.onA || b != c.onB {
			t.Errorf("%s: a is sent %s, and b %s", name, a, b)
		}
	}
}

func TestSendingABuildAheadNeedsTheFourthLevel(t *testing.T) {
	t.Parallel()
	f := lt.NewAt(level.Third)
	if refusal := f.Allows(sendingOf(f, 2, false, "a")); refusal == nil {
		t.Error("a replica of 3.1 would be given the command")
	}
}
