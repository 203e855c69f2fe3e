package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
)

// newWideStation is a ground with more clusters than a page lists. None of them runs, and the later ones are reached later.
func newWideStation(t *testing.T) (*station, []string) {
	t.Helper()
	home, fleet, plan := t.TempDir(), fmt.Sprintf("ground: {node: 1, addresses: %s}\nclusters:\n", addresses()), ""
	var clusters []string
	for i := range 120 {
		clusters = append(clusters, fmt.Sprintf("s%03d", i))
		fleet += fmt.Sprintf("- {name: %s, node: %d, machines: 1, quota: 1MB, labels: {ring: r%d}, addresses: %s}\n", clusters[i], 2+i, i/10, addresses())
		for _, link := range []string{fmt.Sprint("1 ", 2+i), fmt.Sprint(2+i, " 1")} {
			plan += fmt.Sprintf("a contact +%d +8640000 %s 100000\na range +0 +8640000 %[2]s 0\n", 36000+60*i, link)
		}
	}
	write(t, filepath.Join(home, "contacts.ionrc"), plan)
	write(t, filepath.Join(home, "fleet.yaml"), fleet)
	return install(t, home, 1), clusters
}

func TestConsoleAndCommandsSumUpAWideFleet(t *testing.T) {
	t.Parallel()
	s, clusters := newWideStation(t)
	tinyDeploy(t, s.client(), "till", "one", clusters...)
	tinyDeploy(t, s.client(), "scale", "two", clusters[:15]...)
	s.run("rollout pause till --cluster s050", 0)
	s.run("status", 0, "2 apps on 120 clusters, in 135 rows: 1 halted, 134 pending", "0 of 120", "s050")
	s.run("contacts", 0, "240 contacts on 240 links")
	viewer := strings.TrimSpace(s.run("token create few --role viewer --app till --cluster s00*", 0))
	s.run("apps --token "+viewer, 0, "10 pending")
	s.run("apps nosuch", 0, "Nothing that matches")
	s.run("status --cluster s117x", 2, `did you mean "s117"`)
	if said := s.run("status --cluster s117x --token "+viewer, 2); strings.Contains(said, `"s117"`) {
		t.Errorf("a viewer of ten clusters is told of another: %s", said)
	}

	b := s.console()
	b.sees("Under way 134", "Clusters reporting on time 0 of 120", "till 1 0 of 120", "1 halted")
	b.goTo("a", "Apps")
	b.sees("2 apps", "119 pending")
	b.fill("Clusters or labels", "ring=r0")
	b.sees("2 apps on 10 clusters")
	b.visit("app?name=till")
	b.sees("On 120 clusters", "Journey to s050", "Show all 120")
	b.until(`[...document.querySelectorAll('.tall tbody a')].slice(0, 3).map(a => a.innerText).join() === 's050,s119,s118'`)
	b.press("Resume")
	b.confirm("Resume")
	b.sees("120 pending")
	b.press("Pause")
	b.press("all")
	b.fill("Find clusters", "s11")
	b.press("all 10 found")
	b.sees("10 of 120 chosen")
	b.confirm("Pause")
	b.sees("10 halted")
	b.goTo("f", "Fleet")
	b.until(`document.querySelector('a[href*="cluster?"]').innerText === 's110'`)
	b.press("Next")
	b.until(`document.querySelector('a[href*="cluster?"]').innerText === 's040'`)
	b.visit("queue?find=s007")
	b.sees("ground → s007")
	b.lacks("s008")
	b.visit("contacts?sites=s117")
	b.sees("ground → s117")
}

func TestConsoleDownloadsThePlanAndMergesAnEditOfIt(t *testing.T) {
	t.Parallel()
	s, downloads := newStation(t), t.TempDir()
	b, file := s.console(), filepath.Join(downloads, "contacts.csv")
	must(chromedp.Call(b.ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: downloads}))
	b.goTo("c", "Contacts")
	b.press("Download the plan")
	b.fill("Only to and from", "mars")
	b.confirm("Download")
	eventually(t, "the download", func() bool { return exists(file) })
	write(t, file, strings.ReplaceAll(string(must(os.ReadFile(file))), ",100000,", ",7000,"))

	b.press("Change the plan")
	b.choose("plan", file)
	b.sees("This would change", "moon")
	b.tabTo("Merge")
	b.keys(" ")
	b.until(`!/moon|Checking/.test(document.querySelector('dialog').innerText)`)
	b.confirm("Save the plan")
	rates := map[string]int64{}
	for _, contact := range must(s.client().Contacts(t.Context(), "", time.Hour)) {
		rates[contact.To] = contact.Rate
	}
	if rates["mars"] != 7000 || rates["moon"] != 100000 {
		t.Errorf("the rates are %v", rates)
	}
	b.visit("audit")
	b.visit("contacts")
	b.sees("yet to confirm the last change")
}
