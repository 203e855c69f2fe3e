package main

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"lodestar/api"
	"lodestar/internal/platform/tooltest"
)

// tried lists an operator's entries in the audit log, oldest first.
func (s *station) tried(by string) (lines []string) {
	for _, entry := range slices.Backward(must(s.client().Audit(s.t.Context(), "", by, api.Page{})).Entries) {
		lines = append(lines, fmt.Sprint(entry.Action, " ", entry.App, entry.Clusters))
	}
	return lines
}

func TestEachRefusedActionHasOneAuditEntryThatSaysWhatWasTried(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	deploy := "deploy --cluster mars -f " + writeApp(t, 1)
	s.run(deploy, 0)
	want := []string{"deploy hello[mars]", "remove hello[mars]", "remove hello[mars]", "pause hello[mars]", "restart hello[mars]"}
	for name, role := range map[string]string{"viewer": "viewer", "stranger": "deployer --app other", "expired": "deployer --expires 1s", "revoked": "deployer"} {
		refused := s.with("LODESTAR_TOKEN=" + s.run("token create "+name+" --role "+role, 0))
		if name == "revoked" {
			s.run("token revoke revoked", 0)
		}
		eventually(t, "the token's end", func() bool {
			var now api.Update
			_ = s.client().Watch(t.Context(), api.Query{}, func(update api.Update) error { now = update; return api.ErrStop })
			return !slices.ContainsFunc(must(s.client().Tokens(t.Context())), func(token api.Token) bool { return token.Expires != nil && !token.Expires.Before(now.Now) })
		})
		for _, line := range []string{deploy, "remove hello -l ring=main", "remove hello --cluster mars --purge", "rollout pause hello --cluster mars", "restart hello --cluster mars"} {
			refused.run(line, 3)
		}
		if got := s.tried(name); !slices.Equal(got, want) {
			t.Errorf("%s: the log has %q", name, got)
		}
	}
}

func TestEachOfTheCrewsCommandsIsAuditedOnce(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	for _, text := range []string{"exec sleep 600", "exec sleep 601"} {
		s.run("deploy --cluster moon -f "+script(t, text, ""), 0)
		s.run("wait hello", 0)
	}
	for _, line := range []string{"hold hello -m docking", "release hello", "revert hello -m slow", "drain 0", "enlist 0"} {
		s.run("site "+line+" --config "+s.config("cluster/moon/controller/0"), 0)
	}
	s.shows("audit --by moon", "docking", "slow", "enlist")
	if got, want := s.tried("moon"), []string{"hold hello[moon]", "release hello[moon]", "revert hello[moon]", "drain [moon]", "enlist [moon]"}; !slices.Equal(got, want) {
		t.Errorf("the log has %q", got)
	}
}

func TestAnApplyThatIsRefusedForWantOfRightsIsAudited(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.as("nav", "deployer --app nav-*").run("apply --set nav -f "+scriptWith(t, "true", "  targets: {clusters: [moon]}"), 3)
	if got := s.tried("nav"); !slices.Equal(got, []string{"deploy hello[moon]"}) {
		t.Error(got)
	}
}

func TestARefusalNamesTheTokenMachineOrPurgeThatWasTried(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.run("deploy --cluster moon,mars --wave ring=canary -f "+writeApp(t, 1), 0)
	for _, name := range []string{"viewer", "revoked"} {
		refused := s.with("LODESTAR_TOKEN=" + s.run("token create "+name+" --role viewer", 0))
		if name == "revoked" {
			s.run("token revoke revoked", 0)
		}
		for line, want := range map[string]string{
			"token create intruder --role admin": "intruder", "token revoke victim": "victim", "machines retire mars 0": "machine 0",
			"remove hello --cluster mars --purge": "its data", "rollout promote hello": "mars",
		} {
			refused.run(line, 3)
			if entry := must(s.client().Audit(t.Context(), "", name, api.Page{})).Entries[0]; !strings.Contains(fmt.Sprint(entry), want) {
				t.Errorf("%s, by %s: the log has %v", line, name, entry)
			}
		}
	}
}

func TestTheLogbookHasADrainOrARetirementFromTheGround(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.startMoon()
	for _, verb := range []string{"drain", "retire", "enlist"} {
		s.run("machines "+verb+" moon 0", 0)
		s.shows("events --cluster moon --since 30d", "machine/0: by an operator, "+verb)
	}
}

func TestTheAuditLogTellsAForecastFromADeploy(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	app := writeApp(t, 1)
	large := make([]byte, 2<<20)
	must(rand.Read(large))
	write(t, filepath.Join(filepath.Dir(app), "files", "large"), string(large))
	b := s.browse(tooltest.Path(t, "chromium"))
	b.signIn(s.run("token create team --role deployer", 0))
	expect := func(want ...string) {
		t.Helper()
		// A forecast that stays on the page is asked for again.
		got := slices.Compact(s.tried("team"))
		if !slices.Equal(got, want) {
			t.Errorf("the log has %q, not %q", got, want)
		}
	}
	b.goTo("d", "Deploy")
	b.chooseApp(app)
	b.fill("mars", " ")
	b.sees("over the quota")
	expect()
	b.until(`!document.querySelector('button.primary').disabled`)
	evaluate[bool](b, `document.querySelector('button.primary').click() ?? true`)
	b.sees("Nothing was saved")
	expect("deploy hello[mars]")
	b.fill("Priority", kb.Home)
	b.sees("may not")
	expect("deploy hello[mars]", "dry-run hello[mars]")
}

func TestAPromotionIsAuditedWithItsWaveAndFoundByItsCommandsName(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	s.run("deploy --cluster mars,moon --wave mars -f "+writeApp(t, 1), 0)
	s.run("rollout promote hello", 0)
	s.run("remove hello --cluster mars --purge", 0)
	for word, want := range map[string]string{"promote": "next-wave[moon]", "purge": "remove[mars]"} {
		var found []api.AuditEntry
		must(0, json.Unmarshal([]byte(s.run("audit -o json --match "+word, 0)), &found))
		if len(found) != 1 || fmt.Sprint(found[0].Action, found[0].Clusters) != want {
			t.Errorf("%q finds %+v", word, found)
		}
	}
}
