package upgrade

import (
	"errors"
	"io"
	"strings"
	"testing"

	"lodestar/internal/protocol/level"
)

func TestACandidateUnderTheFirstReleasesPackageFailsItsOwnTrial(t *testing.T) {
	for name, c := range map[string]struct {
		site          Site
		program       program
		counts, fails bool
	}{
		"a newer package":       {Site{}, upgraded, true, false},
		"that package":          {Site{}, upgraded, false, true},
		"a relay":               {Site{Relay: true}, upgraded, false, false},
		"the installed program": {Site{}, program{}, false, false},
	} {
		err := reopen(t, stored(t, state{Trial: &trial{Program: c.program}})).checkPackage(c.site, c.counts)
		if (err != nil) != c.fails || c.fails && !strings.Contains(err.Error(), "install that of 4.0") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACandidateFailsItsTrialOnlyIfItCouldMeetAReleaseBeforeThePrevious(t *testing.T) {
	raised, third := Standing{Name: "moon", Level: level.Previous}, Standing{Name: "mars", Level: level.Third}
	wiped := Standing{Name: "mars", Level: level.Second, Upgraded: true}
	for name, c := range map[string]struct {
		current program
		judge   string
		sites   []Standing
		cause   string
	}{
		"all are ready":                 {judge: "4.0.0", sites: []Standing{raised, raised}},
		"its own level":                 {judge: "4.0.0", sites: []Standing{third}, cause: "mars is at level 3"},
		"under 3.1":                     {judge: "3.1.0", sites: []Standing{third}, cause: "mars is at level 3"},
		"another's level":               {judge: "4.0.0+1", sites: []Standing{raised, third}, cause: "mars is at level 3"},
		"wiped, with a package of 2.0":  {judge: "(devel)", sites: []Standing{wiped, third}},
		"wiped, with a package of 3.1":  {judge: "3.1.0", sites: []Standing{wiped}},
		"upgraded, but not raised":      {current: upgraded, judge: "4.0.0", sites: []Standing{wiped}, cause: "mars is at level 2"},
		"raised under this release":     {judge: "3.0.0", sites: []Standing{{Level: level.Top}}},
		"after another of this release": {judge: "4.1.0+1", sites: []Standing{third, third}},
	} {
		u := reopen(t, stored(t, state{Current: c.current, Trial: &trial{Program: upgraded}}))
		if err := errors.Join(u.CheckSites(c.sites[0], c.sites[1:]...), u.Stand(io.Discard)); err != nil {
			t.Errorf("%s, outside a trial: %v", name, err)
		}
		u.judgeVersion = c.judge
		err := u.CheckSites(c.sites[0], c.sites[1:]...)
		if (err == nil) != (c.cause == "") || err != nil && !strings.Contains(err.Error(), c.cause+"; first upgrade to 4.0") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARaiseNeedsTheLevelInEveryComputersPackage(t *testing.T) {
	current, upgraded := Status{Level: level.Top, Installed: level.Top}, Status{Level: level.Top, Installed: level.Previous}
	for want, c := range map[string]struct {
		last    Status
		standby Member
	}{
		"":                                  {current, Member{Status: current}},
		"replica 2 runs an older version w": {upgraded, Member{Status: current}},
		"the standby runs an older version": {current, Member{Name: "the standby", Err: errNoStatus}},
	} {
		group := Group{Noun: "replica", Ask: func(index int) (Status, error) { return []Status{current, current, c.last}[index], nil }}
		if err := group.Check(level.Top, c.standby); (err == nil) != (want == "") || err != nil && !strings.HasPrefix(err.Error(), want) {
			t.Errorf("the check gives %v, and not %q", err, want)
		}
	}
}
