package upgrade

import (
	"io"
	"strings"
	"testing"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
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
		if (err != nil) != c.fails || c.fails && !strings.Contains(err.Error(), "install release 2.0") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyACandidateIsFailedForASitesLevel(t *testing.T) {
	u := reopen(t, stored(t, state{Trial: &trial{Program: upgraded}}))
	raised, behind := message.Member{Name: "moon", Level: level.Previous}, message.Member{Name: "mars"}
	if err := u.CheckLevels(raised, behind); err != nil {
		t.Errorf("outside a trial: %v", err)
	}
	if err := u.Stand(io.Discard); err != nil || u.CheckLevels(raised) != nil {
		t.Errorf("with every site raised: %v, %v", err, u.CheckLevels(raised))
	}
	if err := u.CheckLevels(raised, behind); err == nil || !strings.Contains(err.Error(), "mars is at level 1") {
		t.Errorf("got %v", err)
	}
}
