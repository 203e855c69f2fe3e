package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/api"
)

func TestAFreezeHoldsAndIsBrokenAndLiftedByEveryWayIn(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	s.startMoon()
	s.run("deploy -f "+hotfixApp(t, dir, "old", "open"), 0)
	s.run("wait hello", 0)
	var rows []api.Status
	must(0, json.Unmarshal([]byte(s.run("status hello -o json", 0)), &rows))
	in := func(days int) string { return rows[0].Observed.Time.AddDate(0, 0, days).Format(time.RFC3339) }

	s.run("freeze --cluster moon --until "+in(-1), 2, "ended already")
	s.run("freeze --until "+in(1), 2)
	s.run("freeze --cluster moon -m docking --until "+in(300), 0, "Saved freeze 1", "moon: ")
	s.run("deploy -f "+hotfixApp(t, dir, "new", "open"), 0, "freeze 1 keeps it until "+in(300)[:4])
	s.run(fmt.Sprint("rollback hello --cluster moon --at ", in(200)), 3, "--break-freeze")
	s.shows("freeze list", "confirmed")
	s.shows("status hello -o json", "the cluster is frozen")
	s.run("explain hello", 0, "freeze 1 keeps it until")
	s.shows("logs hello --cluster moon --wait", "running old open")
	s.run("restart hello --cluster moon", 0, "freeze 1 keeps it until", "no contact is planned") // the plan ends before the freeze does
	s.run("apply --break-freeze -f "+hotfixApp(t, dir, "new", "open"), 0, "rollout break-freeze hello")
	s.run("restart hello --cluster moon --break-freeze --wait", 0)
	s.run("apply --break-freeze --hotfix running -f "+hotfixApp(t, dir, "new", "shut"), 0, "freeze 1 keeps it until")
	s.shows("logs hello --cluster moon --wait", "running old shut")
	s.run("status hello -o json", 0, `"frozen": true`)
	s.run("rollout break-freeze hello", 0)
	s.run("wait hello", 0)
	if audit := s.run("audit", 0, "docking"); strings.Count(audit, "breaking any freeze") != 2 {
		t.Errorf("the audit log has:\n%s", audit)
	}

	s.run("deploy -f "+hotfixApp(t, dir, "new", "ajar"), 0)
	b := s.console()
	b.visit("cluster?name=moon")
	b.sees("docking", "Confirmed", "freeze 1 keeps it until")
	b.press("Lift…")
	b.confirm("Lift")
	s.run("wait hello", 0)
	b.sees("None is ahead.")
	s.run("freeze lift 1", 2, "has freeze 1")
	b.press("Freeze…")
	b.tabTo("Until (UTC)")
	evaluate[bool](b, fmt.Sprintf(`(document.activeElement.value = %q, document.activeElement.dispatchEvent(new Event('input', {bubbles: true})))`, in(300)[:16]))
	b.confirm("Freeze")
	b.sees("Confirmed")
	b.visit("app?name=hello")
	b.press("Roll back")
	b.sees("unless you tick")
	b.fill("Break any freeze", " ")
	b.confirm("Roll back")
	s.shows("logs hello --cluster moon --wait", "running new shut")
	s.run("deploy -f "+hotfixApp(t, dir, "new", "wide"), 0)
	b.press("Break the freeze")
	b.confirm("Break the freeze")
	s.run("wait hello", 0)
	s.run("remove hello --cluster moon --purge", 0)
	s.run("deploy --dry-run --break-freeze -f "+hotfixApp(t, dir, "new", "wide"), 0, "still deletes the data")
	s.run("freeze lift 3", 0, "Lifted freeze 3")
}
