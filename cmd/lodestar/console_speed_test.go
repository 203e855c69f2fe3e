package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"lodestar/api"
	"lodestar/internal/platform/tooltest"
)

// timePage gives the medians of five visits, in milliseconds: from following a
// link until the whole page is painted, and for drawing it again a minute later.
const timePage = `(async page => {
	const {draw} = await import('/web/dom.js'), {live} = await import('/web/live.js');
	const painted = () => new Promise(resolve => requestAnimationFrame(() => setTimeout(resolve)));
	const visit = async address => {
		await new Promise(resolve => { addEventListener('hashchange', resolve, {once: true}); location.hash = address; });
		do await painted(); while (document.querySelector('main').ariaBusy === 'true');
	};
	const opening = [], updating = [];
	for (let i = 0; i < 5; i++) {
		await visit('#/nowhere');
		let began = performance.now();
		await visit('#/' + page);
		opening.push(performance.now() - began);
		began = performance.now();
		live.groundTime += 60000;
		draw();
		document.body.offsetHeight;
		updating.push(performance.now() - began);
	}
	return [opening, updating].map(times => times.sort((a, b) => a - b)[2]);
})(%q)`

func timePages(s *station, chromium, fleet, app, cluster string) {
	b := s.browse(chromium)
	b.signIn(s.variable("LODESTAR_TOKEN"))
	began := time.Now()
	b.do(chromedp.Reload())
	b.until(`document.querySelector('main[aria-busy=false]')`)
	s.t.Logf("%s: a reload takes %v", fleet, time.Since(began).Round(time.Millisecond))
	for _, page := range []string{"", "apps", "app?name=" + app, "contacts", "contacts?hours=72", "queue", "fleet", "cluster?name=" + cluster, "audit", "deploy"} {
		times := evaluate[[2]float64](b, fmt.Sprintf(timePage, page))
		s.t.Logf("%-24s opens in %4.0f ms, updates in %4.0f ms", "/"+page, times[0], times[1])
	}
	_ = chromedp.Cancel(b.ctx)
}

func TestConsoleSpeed(t *testing.T) {
	measuring(t)
	chromium, small := tooltest.Path(t, "chromium"), newStation(t)
	tinyDeploy(t, small.client(), "hello", "one", "moon", "mars")
	timePages(small, chromium, "2 clusters, 1 app", "hello", "moon")

	const waiting = 400
	m := newMonth(t)
	m.day(m.scenario.Ops, false)
	m.settle()
	m.day(m.scenario.Ops[:waiting], true)
	timePages(m.station, chromium, "deep-ops", "platform-0", "moon-10")

	var everywhere []string
	for _, cluster := range m.scenario.Fleet.Clusters {
		everywhere = append(everywhere, cluster.Name)
	}
	for _, app := range m.scenario.Apps {
		m.deploys[app.Name] = tinyDeploy(t, m.client, app.Name, app.Name, everywhere...)
	}
	m.settle()
	m.day(m.scenario.Ops[:waiting], true)
	timePages(m.station, chromium, fmt.Sprint(len(m.deploys), " apps, each on every cluster"), "platform-0", "moon-10")
}

// Each of 300 operators keeps Today open, and a deploy is saved every 4 s: ten
// times a day's rate. The requests are those that the page makes.
func TestReadsWithEveryConsoleOpen(t *testing.T) {
	measuring(t)
	const operators, waiting, refresh, deployEvery = 300, 400, 10 * time.Second, 4 * time.Second
	m := newMonth(t)
	m.day(m.scenario.Ops, false)
	m.settle()
	m.day(m.scenario.Ops[:waiting], true)

	before := m.processorTime()
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	waits := make([][]time.Duration, 2*operators)
	var working sync.WaitGroup
	for i := range operators {
		client := m.dial(true)
		working.Go(func() { _ = client.Watch(ctx, api.Query{}, func(api.Update) error { return nil }) })
		working.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(refresh) {
				asked := time.Now()
				must(client.Clusters(t.Context(), api.Targets{}))
				between := time.Now()
				must(client.Contacts(t.Context(), "", 12*time.Hour))
				waits[i] = append(waits[i], between.Sub(asked), time.Since(between))
			}
		})
		// The page asks for its alerts again after each deploy.
		working.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(deployEvery) {
				asked := time.Now()
				must(client.Alerts(t.Context()))
				waits[operators+i] = append(waits[operators+i], time.Since(asked))
			}
		})
		time.Sleep(30 * time.Second / operators)
	}
	for i := waiting; ctx.Err() == nil; i++ {
		m.day(m.scenario.Ops[i:i+1], true)
		time.Sleep(deployEvery)
	}
	working.Wait()
	all := slices.Sorted(slices.Values(slices.Concat(waits...)))
	p99 := all[len(all)*99/100]
	if t.Logf("%d reads, p50 %v, p99 %v; the ground used %v of processor", len(all), all[len(all)/2], p99, m.processorTime()-before); p99 > 100*time.Millisecond {
		t.Fail()
	}
}
