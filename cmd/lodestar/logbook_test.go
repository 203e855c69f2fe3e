package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/tooltest"
)

func TestExitsComeUnaskedWithTheirLastLinesAndOutliveTheGroundsLeader(t *testing.T) {
	t.Parallel()
	s := newStation(t).with("PASSWORD=open-sesame-42")
	s.startMoon()
	const crashes = `cd "$LODESTAR_DATA"; echo >>starts; [ $(wc -l <starts) -gt 3 ] && exec sleep 600; until [ -e go ]; do sleep 0.1; done; ` +
		`rm go; echo "<b>no login</b> with $PASSWORD"; exit 7`
	s.run("deploy --cluster moon -f "+script(t, crashes, "  secrets: {PASSWORD: {env: PASSWORD}}\n"), 0)
	s.run("wait hello", 0)
	data := filepath.Join(filepath.Dir(s.config("cluster/moon/machine/0")), "data/apps/data/hello")
	for range 3 {
		signal := write(t, filepath.Join(data, "go"), "")
		eventually(t, "the exit", func() bool { return !exists(signal) })
	}
	s.shows("status", "restarted 3 times", "exit status 7")
	s.shows("events hello --since 30d", "hello on machine/0: exited: exit status 7", "| <b>no login</b> with ***", "no healthy instance", "generation 1 running", "Complete to")
	s.run("events absent", 2, "no such cluster has an app")
	s.run("events --since 1h --until 2h", 2, "must begin")
	s.run("events hello --since 1h --detail", 0, "samples are asked for")
	s.run("events --cluster mars", 0, "No logbook has come")

	leader := s.leader()
	s.killGround(leader)
	s.shows("events --cluster moon --source machine/0 --since 30d --each", "exited: exit status 7")
	s.startGround(leader)

	b := s.console()
	b.visit("logbook?name=moon&hours=720")
	b.sees("Logbook of moon", "Exited: exit status 7", "Its last lines", "Apps’ memory", "Disk free", "Complete to")
	b.until(`document.querySelector('.plot > svg path.line').getBBox !== undefined && document.querySelector('details pre').textContent.includes('<b>no login</b>')`)
	b.press("Ask for detail…")
	b.sees("Ask moon for each minute’s samples")
}

func TestPrometheusIsGivenSamplesWithTheirOwnTimes(t *testing.T) {
	t.Parallel()
	dir, address := t.TempDir(), net.JoinHostPort(loopback(), "9090")
	settings := write(t, filepath.Join(dir, "prometheus.yml"), "storage:\n  tsdb:\n    out_of_order_time_window: 15d\n")
	prometheus := exec.CommandContext(t.Context(), tooltest.Path(t, "prometheus"),
		"--config.file", settings, "--storage.tsdb.path", dir, "--web.listen-address", address, "--web.enable-remote-write-receiver")
	must(0, prometheus.Start())
	t.Cleanup(func() { _ = prometheus.Wait() })
	s := newStation(t)
	s.startMoon()
	var first api.Series
	client := s.client()
	eventually(t, "samples", func() bool {
		for _, plot := range must(client.Samples(t.Context(), api.LogbookQuery{Targets: api.Targets{Clusters: []string{"moon"}}, Source: "machine/0"})) {
			if plot.Name == "lodestar_machine_memory_available_bytes" {
				first = plot.Series[0]
			}
		}
		return first.Times != nil
	})
	for index, target := range three("ground") {
		s.ground[index].interrupt().exits(0)
		write(t, s.config(target), string(must(os.ReadFile(s.config(target))))+"logbook: {remoteWrite: 'http://"+address+"/api/v1/write'}\n")
		s.startGround(index)
	}
	const series = `lodestar_machine_memory_available_bytes{site="moon",instance="machine/0"}`
	query := url.Values{
		"query": {fmt.Sprintf("%s == %v and timestamp(%[1]s) == %[3]d", series, first.Values[0], first.Times[0])},
		"time":  {time.Unix(first.Times[0], 0).Format(time.RFC3339)},
	}
	eventually(t, "the sample in Prometheus", func() bool {
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/api/v1/query?"+query.Encode(), nil)))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return strings.Contains(string(must(io.ReadAll(response.Body))), `"site":"moon"`)
	})
}
