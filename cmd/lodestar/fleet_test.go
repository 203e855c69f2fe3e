package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
)

func (in *installation) apply(fleet string, flags ...string) {
	in.t.Helper()
	in.init(fleet)
	in.operate(append([]string{"fleet", "apply", in.out}, flags...)...)
}

// refusal runs a command that must exit with a status, and say why.
func (in *installation) refusal(status int, why string, args ...string) {
	in.t.Helper()
	if said := start(in.t, environment(in.out), args...).exits(status); !strings.Contains(said, why) {
		in.t.Errorf("%v said %q, without %q", args, said, why)
	}
}

func TestMachinesAreAddedRetiredAndEnlistedWithNoRestart(t *testing.T) {
	t.Parallel()
	in, fleet, _ := newInstallation(t)
	in.clock.Speed = 100 // news of machines waits up to ten minutes
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	in.deploy(1, "mars", 1)
	shows := func(want string) {
		t.Helper()
		eventually(t, "the ground to show "+want, func() bool {
			var workers []string
			for _, machine := range ask[[]api.Machine](in, "machines", "mars")[3:] {
				workers = append(workers, machine.State+machine.Duty)
			}
			return fmt.Sprint(workers, ask[[]api.Status](in, "status", "hello")[0].Observed.Healthy) == want
		})
	}

	t.Log("One agent starts before the cluster has heard of it, and one after.")
	fleet = regexp.MustCompile(`machines: 1(.*)\]\}`).ReplaceAllString(fleet, "machines: 3$1, "+loopback()+", "+loopback()+"]}")
	in.init(fleet)
	in.place("cluster/mars/machine/1")
	in.operate("fleet", "apply", in.out)
	shows("[up up down] 2")
	in.install("cluster/mars/machine/2")
	shows("[up up up] 3")
	in.awaitInstances(1, 3)

	in.operate("machines", "retire", "mars", "2")
	shows("[up up upretired] 2")
	if printed := in.operate("clusters"); !strings.Contains(printed, " 2/3 ") {
		t.Errorf("a retired machine counts as up:\n%s", printed)
	}
	in.operate("machines", "enlist", "mars", "2")
	shows("[up up up] 3")

	t.Log("The controllers restart with the node.yaml that they had.")
	for _, controller := range three("cluster/mars/controller") {
		in.running[controller].interrupt().exits(0)
	}
	for _, controller := range three("cluster/mars/controller") {
		in.start(controller)
	}
	in.deploy(2, "mars", 3)
}

func TestRelaysClustersAndQuotasChangeWhileTheFleetRuns(t *testing.T) {
	t.Parallel()
	in, fleet, plan := newInstallation(t)
	in.clock.Speed = 100 // emptied controllers wait before they request an epoch
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	in.deploy(1, "mars", 1)

	in.apply(strings.Replace(fleet, "quota: 1GB", "quota: 10", 1))
	in.refusal(3, "over the quota", "deploy", "-f", writeApp(t, 2), "--cluster", "mars")

	t.Log("The quota is raised again, and a new relay takes over from the old.")
	fleet = strings.Replace(fleet, "clusters:", relayLine("lander", 4)+"clusters:", 1)
	in.apply(fleet)
	in.operate("contacts", "apply", write(t, plan, alwaysOn([2]int{1, 2}, [2]int{2, 3}, [2]int{1, 4}, [2]int{3, 4})))
	in.install("relay/lander")
	in.deploy(2, "mars", 1)
	in.running["relay/orbiter"].interrupt().exits(0)
	write(t, plan, alwaysOn([2]int{1, 4}, [2]int{3, 4}))
	fleet = regexp.MustCompile(`- \{name: orbiter.*\n`).ReplaceAllString(fleet, "")
	in.apply(fleet, "--retire", "orbiter")
	in.deploy(3, "mars", 1)
	if relays := ask[[]api.Relay](in, "relays"); len(relays) != 1 || relays[0].Name != "lander" || relays[0].AsOf == nil {
		t.Errorf("the relays are %+v", relays)
	}

	t.Log("The new relay is all that the cluster has now, and was not in its installed charter.")
	in.operate("contacts", "apply", plan)
	controllers := three("cluster/mars/controller")
	for _, controller := range controllers {
		in.running[controller].interrupt().exits(0)
		must(0, os.RemoveAll(in.node(controller).Data))
	}
	for _, controller := range controllers {
		in.start(controller)
	}
	in.deploy(4, "mars", 1)

	write(t, plan, alwaysOn([2]int{1, 4}))
	in.apply(fleet[:strings.Index(fleet, "clusters:")], "--retire", "mars")
	in.refusal(2, "no cluster named", "deploy", "-f", writeApp(t, 5), "--cluster", "mars")
	if !alive(instancesOf(in.computers, 4)[0]) {
		t.Error("the retired cluster stopped its app")
	}
}
