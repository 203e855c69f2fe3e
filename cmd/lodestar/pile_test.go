package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/release"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// processorTime is what the three ground replicas have used.
func (s *station) processorTime() (used time.Duration) {
	for _, replica := range s.ground {
		_, stat, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", replica.PID)))), ") ")
		for _, ticks := range strings.Fields(stat)[11:13] {
			used += time.Duration(must(strconv.Atoi(ticks))) * 10 * time.Millisecond
		}
	}
	return used
}

// awaitIdle returns once the ground has used next to nothing for two seconds, and the longest that a read took meanwhile.
func (s *station) awaitIdle(client *api.Client) (longest time.Duration) {
	for before := time.Duration(0); s.processorTime()-before > 100*time.Millisecond; {
		before = s.processorTime()
		for range 4 {
			asked := time.Now()
			must(client.Status(s.t.Context(), api.Query{}))
			longest = max(longest, time.Since(asked))
			time.Sleep(500 * time.Millisecond)
		}
	}
	return longest
}

// The clusters' first window is three hours off, so the ground makes each patch.
func TestADeployBehindAPile(t *testing.T) {
	measuring(t)
	for name, kind := range map[string]func(*api.Submission){
		"ordinary": func(*api.Submission) {},
		"required": func(s *api.Submission) { s.Required = true },
		"staged":   func(s *api.Submission) { s.NotBefore = time.Now().Add(1000 * time.Hour) },
		"held":     func(s *api.Submission) { s.Waves = &api.Waves{First: []api.Targets{{Clusters: []string{"moon"}}}} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home, plan := t.TempDir(), ""
			for _, link := range []string{"1 2", "2 1", "1 3", "3 1"} {
				plan += fmt.Sprintf("a contact +10800 +864000 %s 100000\na range +10800 +864000 %s 3\n", link, link)
			}
			write(t, filepath.Join(home, "contacts.ionrc"), plan)
			write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf("ground: {node: 1, addresses: %s}\nclusters:\n"+
				"- {name: moon, node: 2, machines: 1, quota: 1GB, addresses: %s}\n- {name: mars, node: 3, machines: 1, quota: 1GB, addresses: %s}\n",
				addresses(), addresses(), addresses()))
			s := install(t, home, 1)
			client, waiting := s.client(), 0
			deployUpTo := func(count int) {
				for ; waiting < count; waiting++ {
					artifact := must(release.Open(t.Context(), filepath.Dir(write(t, filepath.Join(home, "app", "file"), fmt.Sprint("version ", waiting)))))
					submission := api.Submission{Action: api.Deploy, App: "app", Targets: api.Targets{Clusters: []string{"moon", "mars"}}, Spec: spec.DefaultApp()}
					submission.Release, submission.Spec.Command = artifact.ID(), []string{"cat", "file"}
					if kind(&submission); waiting == count-1 {
						submission.Priority = new(message.Urgent) // so that all that was put off is done, and counted
					}
					must(client.Deploy(t.Context(), submission, artifact, nil))
					artifact.Close()
				}
			}
			measure := func(when string) time.Duration {
				const deploys = 64
				s.awaitIdle(client)
				before := s.processorTime()
				deployUpTo(waiting + deploys)
				s.awaitIdle(client)
				each := (s.processorTime() - before) / deploys
				t.Logf("%s, %s: %v of processor for each deploy and its patch", name, when, each.Round(100*time.Microsecond))
				return each
			}
			deployUpTo(100)
			low := measure("100 waiting")
			deployUpTo(800)
			high := measure("800 waiting")

			file := filepath.Join(home, "backup")
			s.run("backup "+file, 0)
			for index := range s.ground {
				s.killGround(index)
			}
			s.restore(file)
			s.vouchSoon()
			s.run("fleet apply "+s.dir, 0)
			began := time.Now()
			longest := s.awaitIdle(client)
			t.Logf("%s, restored: busy for %v and %v of processor, and status took at most %v", name, time.Since(began).Round(time.Second), s.processorTime(), longest.Round(time.Millisecond))
			if restored := measure("after the restore"); max(high, restored) > low*3/2 || longest > 2*time.Second {
				t.Fail()
			}
		})
	}
}
