package ledger_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// whileRetired retires a cluster so that it can return, and adds it again.
func whileRetired(d *lt.Fixture, name string, meanwhile func()) {
	fleet, node := lt.Fleet(), d.Fleet().Node(name)
	fleet.Clusters = slices.DeleteFunc(fleet.Clusters, func(c spec.Cluster) bool { return c.Name == name })
	former := ledger.Remarks{Former: []message.Member{{Node: node, Name: name}}}
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: fleet, Remarks: former}})
	meanwhile()
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: lt.Fleet()}})
	d.Load(d.State)
}

func TestWhatWaitedForARetiredSiteIsSentOnceItIsAddedAgain(t *testing.T) {
	t.Parallel()
	for _, days := range []int{29, 31} {
		d := lt.New()
		runVersions(d, "a", 1)
		d.Submit(lt.Deploy(2, "a"))
		whileRetired(d, "a", func() { keptAfter(d, days) })
		pair := d.Pair("a", lt.App)
		equal(t, "it is sent while its release is kept", pair != nil && len(pair.Unsent()) == 1 && pair.Newest().Release == lt.Release(2), days < 30)
	}
}

func TestADeployWithdrawsAPurgeThatWasStagedBeforeARetirement(t *testing.T) {
	t.Parallel()
	d := lt.New()
	runVersions(d, "a", 1)
	purge := lt.Act(api.Remove, "a")
	purge.Purge, purge.NotBefore = true, d.Now.Add(90*24*time.Hour)
	d.Submit(purge)
	whileRetired(d, "a", func() { keptAfter(d, 31) })
	d.Submit(lt.Deploy(2, "a"))
	if step, _ := d.Step("a", lt.App, 2); !step.Purge || !step.Paused {
		t.Errorf("the purge is %+v", step)
	}
}

func TestAWaveThatOpenedDuringARetirementIsOpenForTheSite(t *testing.T) {
	t.Parallel()
	d, submission := lt.New(), lt.Deploy(1, "a", "b")
	submission.Waves = &api.Waves{First: []api.Targets{lt.On("a")}}
	d.Submit(submission)
	whileRetired(d, "b", func() { d.Report("a", 1, message.Running, 1) })
	equal(t, "it is queued", d.Pair("b", lt.App).Newest().Queued, false)
}

func TestWhatWasCalledOffDuringARetirementComesBackPaused(t *testing.T) {
	t.Parallel()
	purge := lt.Act(api.Remove, "a", "b")
	purge.Purge = true
	for name, c := range map[string]struct {
		saved     api.Submission
		meanwhile func(*lt.Fixture)
		paused    bool
	}{
		"a deploy":           {lt.Deploy(2, "a", "b"), func(*lt.Fixture) {}, false},
		"a paused deploy":    {lt.Deploy(2, "a", "b"), func(d *lt.Fixture) { steer(d, api.Pause, 2) }, true},
		"a cancelled deploy": {lt.Deploy(2, "a", "b"), func(d *lt.Fixture) { d.Submit(lt.Act(api.Cancel, "b")) }, true},
		"a purge":            {purge, func(*lt.Fixture) {}, true},
	} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a", "b"))
		d.Submit(c.saved)
		whileRetired(d, "a", func() { c.meanwhile(d) })
		equal(t, name+" is paused", newest(d, "a").Paused, c.paused)
	}
}

func TestASiteThatWasRetiredAtAVouchingIsUnheardOnItsReturn(t *testing.T) {
	t.Parallel()
	d := lt.New()
	runVersions(d, "a", 1)
	whileRetired(d, "a", func() { vouch(d) })
	pair := d.Pair("a", lt.App)
	equal(t, "it is unheard", d.Unheard(pair, pair.Newest()) && pair.Shown == nil, true)
}
