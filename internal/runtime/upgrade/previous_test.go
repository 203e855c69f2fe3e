package upgrade

import (
	"io"
	"strings"
	"testing"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func TestACandidateThatCouldMeetTheFirstReleaseFailsItsOwnTrial(t *testing.T) {
	for name, c := range map[string]struct {
		site   Site
		trial  trial
		counts bool
		cause  string
	}{
		"a cluster that is ready":      {OnCluster, trial{Program: upgraded, Level: level.Previous}, true, ""},
		"a cluster at the first level": {OnCluster, trial{Program: upgraded}, true, "level 1"},
		"a cluster's old package":      {OnCluster, trial{Program: upgraded, Level: level.Previous}, false, "package is 7496711"},
		"the ground's old package":     {OnGround, trial{Program: upgraded, Level: level.Previous}, false, "package is 7496711"},
		"a relay's old package":        {OnRelay, trial{Program: upgraded}, false, ""},
		"the installed program":        {OnCluster, trial{}, false, ""},
	} {
		err := reopen(t, stored(t, state{Trial: &c.trial})).checkAdjacent(c.site, level.First, c.counts)
		if (err != nil) != (c.cause != "") || err != nil && (!strings.Contains(err.Error(), c.cause) || !strings.Contains(err.Error(), "levels raise --all")) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := reopen(t, stored(t, state{Trial: &trial{Program: upgraded}})).checkAdjacent(OnCluster, level.Top, true); err != nil {
		t.Errorf("a wiped agent whose level is above its judge's: %v", err)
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
