package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/lab/stage"
	"lodestar/internal/node/config"
)

// regions is an installation whose ground's computers change.
type regions struct {
	*installation
	hosts, zones []string
	// sites is the rest of the fleet file.
	sites string
}

// newRegions has installed nothing yet.
func newRegions(t *testing.T) *regions {
	in, fleet, _ := newInstallation(t)
	r := &regions{installation: in}
	_, r.sites, _ = strings.Cut(fleet, "\n")
	for _, address := range must(config.Read(filepath.Join(in.out, "ground/0", config.FileName))).Replicas {
		r.hosts = append(r.hosts, address.String())
	}
	return r
}

func (r *regions) file() string {
	return fmt.Sprintf("ground: {node: 1, addresses: [%s], zones: [%s]}\n%s", strings.Join(r.hosts, ", "), strings.Join(r.zones, ", "), r.sites)
}

// phases lists the ground's healthy computers, as "0 running".
func (r *regions) phases() string {
	var rows []string
	for _, replica := range ask[[]api.Replica](r.installation, "replicas") {
		if replica.Healthy {
			rows = append(rows, fmt.Sprint(replica.Index, " ", replica.Phase))
		}
	}
	return strings.Join(slices.Sorted(slices.Values(rows)), ", ")
}

func (r *regions) becomes(phases string) {
	r.t.Helper()
	eventually(r.t, phases, func() bool { return r.phases() == phases })
}

func (r *regions) awaitGroundAlerts(want ...string) {
	r.t.Helper()
	eventually(r.t, fmt.Sprint("the alerts ", want), func() bool {
		var got []string
		for _, alert := range ask[[]api.Alert](r.installation, "alerts") {
			if strings.HasPrefix(alert.Subject, "ground") && alert.Kind != api.ReplicaCopied && alert.Kind != api.PlanEnding {
				got = append(got, fmt.Sprint(alert.Kind, " ", alert.Subject))
			}
		}
		return slices.Equal(got, want)
	})
}

func TestTheGroundHealsAfterARegionIsDestroyed(t *testing.T) {
	t.Parallel()
	r := newRegions(t)
	r.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	r.deploy(1, "mars", 1)

	r.hosts, r.zones = append(r.hosts, loopback()), []string{"oslo", "perth", "lima", "lima"}
	r.apply(r.file())
	r.awaitGroundAlerts("standby-down ground/3")
	r.refusal(3, "no computer of this ground answers", "replicas", "standby", r.hosts[3])
	r.place("ground/3")
	r.running["ground/3"].awaitListening(r.node("ground/3"))
	r.operate("replicas", "standby", r.hosts[3])
	r.becomes("0 running, 1 running, 2 running, 3 standby")
	r.awaitGroundAlerts()

	r.running["ground/0"].kill()
	r.becomes("1 running, 2 running, 3 running")
	r.awaitGroundAlerts("standby-down ground/0", "zone-shared ground")
	r.refusal(3, "does not reach the standby", "replicas", "replace", "1", r.hosts[0])
	r.running["ground/1"].kill() // it takes both the others to start again
	r.start("ground/1")
	r.becomes("1 running, 2 running, 3 running")
	r.deploy(2, "mars", 1)

	r.start("ground/0")
	r.becomes("0 standby, 1 running, 2 running, 3 running")
	standby := "https://" + r.node("ground/0").Listen.Plus(config.APIPort).String()
	r.operate("deploy", "-f", writeApp(t, 3), "--cluster", "mars", "--addr", standby)
	r.operate("replicas", "replace", "3", r.hosts[0])
	r.becomes("0 running, 1 running, 2 running, 3 standby")
	r.operate("replicas", "standby", "none")
	r.becomes("0 running, 1 running, 2 running")
	r.awaitGroundAlerts()
	eventually(t, "the standby to know", func() bool { return strings.Contains(stage.Health(r.node("ground/3")).Problem, "has been replaced") })
	r.operate("replicas", "standby", r.hosts[3])
	r.becomes("0 running, 1 running, 2 running, 3 standby")
	r.awaitGroundAlerts()
	r.awaitInstances(3, 1)
	if audit := r.operate("audit"); !strings.Contains(audit, "replace ground/3 by") || !strings.Contains(audit, "the ground is at") {
		t.Errorf("the audit log has\n%s", audit)
	}
}

func TestEveryReplicaMovesWhileNothingElseRestarts(t *testing.T) {
	t.Parallel()
	r := newRegions(t)
	r.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	r.deploy(1, "mars", 1)
	r.deploy(2, "mars", 1)
	r.operate("replicas", "replace", "0", r.hosts[0])
	r.refusal(3, "is a replica already", "replicas", "replace", "0", r.hosts[1])
	r.refusal(3, "no computer of this ground answers", "replicas", "replace", "0", loopback())
	r.refusal(2, "is not an index", "replicas", "replace", "4", loopback())

	first, sites := environment(r.out), r.computers
	for index, target := range three("ground") {
		old, was := r.running[target], r.node(target)
		delete(r.running, target)
		r.hosts[index], r.computers = loopback(), t.TempDir()
		r.init(r.file())
		r.place(target)
		r.running[target].awaitListening(r.node(target))
		r.computers = sites
		if said := start(t, first, "replicas", "replace", fmt.Sprint(index), r.hosts[index]).exits(0); !strings.Contains(said, "export LODESTAR_ADDR=") {
			t.Errorf("it said %q", said)
		}
		eventually(t, "the old computer to know", func() bool { return strings.Contains(stage.Health(was).Problem, "has been replaced") })
		if index == len(r.hosts)-1 {
			shows(t, first, []string{"history", "hello"}, "deploy")
		}
		old.kill()
	}
	eventually(t, "the relay to have the addresses", func() bool {
		charter := must(config.ReadCharter(r.node("relay/orbiter").Dir)).Charter
		return slices.Equal(charter.Ground().Addresses, must(config.ReadCharter(r.out)).Charter.Ground().Addresses)
	})
	r.becomes("0 running, 1 running, 2 running")
	r.operate("backup", filepath.Join(t.TempDir(), "all-releases"))
	r.deploy(3, "mars", 1)
	r.sites = strings.Replace(r.sites, "quota: 1GB", "quota: 2GB", 1)
	r.apply(r.file())
}

func TestAComputerThatWasReplacedWhileDeadLearnsOfIt(t *testing.T) {
	t.Parallel()
	r := newRegions(t)
	r.install(three("ground")...)
	was, first := r.node("ground/2"), r.computers
	r.running["ground/2"].kill()
	r.hosts[2], r.computers = loopback(), t.TempDir()
	r.init(r.file())
	r.place("ground/2")
	r.running["ground/2"].awaitListening(r.node("ground/2"))
	r.operate("replicas", "replace", "2", r.hosts[2])
	r.computers = first
	r.start("ground/2")
	eventually(t, "the old computer to know", func() bool { return strings.Contains(stage.Health(was).Problem, "has been replaced") })
	r.operate("clusters", "--addr", "https://"+was.Listen.Plus(config.APIPort).String())
}

func TestConsoleGivesAPlaceToTheStandby(t *testing.T) {
	t.Parallel()
	r := newRegions(t)
	r.hosts, r.zones = append(r.hosts, loopback()), []string{"oslo", "perth", "lima", "quito"}
	r.init(r.file())
	r.install(append(three("ground"), "ground/3")...)
	b := (&station{t: t, env: environment(r.out)}).console()
	b.goTo("f", "Fleet")
	b.sees("ground/0 ✓ Healthy", "ground/3 ✓ Standing by", "quito")
	b.press("Replace a replica")
	b.confirm("Replace")
	b.sees("ground/3 ✓ Healthy", "ground/0 ✓ Standing by")
}
