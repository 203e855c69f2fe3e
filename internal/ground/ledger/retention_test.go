package ledger_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// keptAfter lets some days pass, expires what is due, and lists the versions that are left.
func keptAfter(d *lt.Fixture, days int) (versions []int) {
	d.Now = d.Now.AddDate(0, 0, days)
	for _, app := range d.Due(d.Now.Unix()) {
		d.Do(ledger.Command{Expire: &ledger.Expiring{App: app, Due: d.Now.Unix()}})
	}
	for version := range 100 {
		if d.Keeps(d.App(lt.App), lt.Release(version)) {
			versions = append(versions, version)
		}
	}
	return versions
}

func wantKept(t *testing.T, d *lt.Fixture, days int, want ...int) {
	t.Helper()
	if got := keptAfter(d, days); !slices.Equal(got, want) {
		t.Fatalf("after %d more days it keeps %v, want %v", days, got, want)
	}
}

func runVersions(d *lt.Fixture, cluster string, versions ...int) {
	for _, version := range versions {
		d.Report(cluster, d.Submit(lt.Deploy(version, cluster)).Number, message.Running, version)
	}
}

func applyFleet(d *lt.Fixture, retention spec.Retention, retired ...string) {
	fleet := lt.Fleet()
	fleet.Retention = retention
	fleet.Clusters = slices.DeleteFunc(fleet.Clusters, func(c spec.Cluster) bool { return slices.Contains(retired, c.Name) })
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: fleet}})
}

func TestARemovedAppsReleasesGoOnceEverySiteHasConfirmed(t *testing.T) {
	t.Parallel()
	d := lt.New()
	runVersions(d, "a", 1, 2)
	runVersions(d, "b", 3)
	removal := d.Submit(lt.Act(api.Remove, "a", "b")).Number
	d.Report("a", removal, message.Removed)
	wantKept(t, d, 3650, 1, 2, 3)
	d.Report("b", removal, message.Removed)
	wantKept(t, d, 29, 1, 2, 3)
	wantKept(t, d, 2)
	applyFleet(d, spec.Retention{Unused: spec.Duration(9000 * time.Hour)})
	wantKept(t, d, -10)
	back := lt.Act(api.Rollback, "a")
	back.To = 2
	refused(t, d.Submit(back), api.Conflict, "no longer keeps")
	equal(t, "the generations in its history", len(slices.Collect(d.History(lt.App, removal))), 4)
	runVersions(d, "a", 9)
	wantKept(t, d, 100, 9)
}

func TestAnAppThatIsWantedAgainSurvivesAnExpiryUnderWay(t *testing.T) {
	t.Parallel()
	d := lt.New()
	runVersions(d, "a", 1, 2)
	d.Report("a", d.Submit(lt.Act(api.Remove, "a")).Number, message.Removed)
	d.Now = d.Now.AddDate(0, 0, 31)
	equal(t, "the apps that are due", len(d.Due(d.Now.Unix())), 1)
	back := lt.Act(api.Rollback, "a")
	back.To = 1
	d.Submit(back)
	d.Do(ledger.Command{Expire: &ledger.Expiring{App: lt.App, Due: d.Now.Unix()}})
	wantKept(t, d, 0, 1, 2)
}

func TestTheLeastRetentionKeepsWhatASiteNeeds(t *testing.T) {
	t.Parallel()
	d := lt.New()
	runVersions(d, "a", 1, 2, 3, 4)
	d.Submit(lt.Deploy(5, "b"))
	runVersions(d, "c", 6)
	least := spec.Retention{Releases: 1, Unused: spec.Duration(time.Hour)}
	foretold := slices.DeleteFunc(d.Kept(d.App(lt.App), least, d.Now.Unix()), func(k ledger.Kept) bool { return k.Until != 0 })
	applyFleet(d, least)
	wantKept(t, d, 36500, 3, 4, 5, 6)
	equal(t, "the releases that a dry run kept", len(foretold), 4)
	d.Submit(lt.Act(api.Rollback, "a"))
	equal(t, "the rollback's release", d.Pair("a", lt.App).Newest().Release, lt.Release(3))
}

func TestARetiredSitesReleasesWaitForItsReturn(t *testing.T) {
	t.Parallel()
	one := spec.Retention{Releases: 1}
	for _, away := range []int{29, 31} {
		d := lt.New()
		runVersions(d, "a", 1)
		runVersions(d, "b", 2)
		wantKept(t, d, 100, 1, 2)
		applyFleet(d, one, "a")
		keptAfter(d, away)
		applyFleet(d, one)
		keptAfter(d, 100)
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Release: lt.Release(1).Short()}}})
		equal(t, "its release has gone", !slices.Contains(keptAfter(d, 100), 1), away > 30)
		equal(t, "that is told", d.Unkept(d.Unrecorded("a")[0]), away > 30)
	}
}

func TestAnAppOfARetiredSiteAloneLosesAllItsReleases(t *testing.T) {
	t.Parallel()
	d := lt.New()
	runVersions(d, "a", 1, 2, 3, 4)
	keptAfter(d, 100)
	applyFleet(d, spec.Retention{}, "a")
	wantKept(t, d, 29, 1, 2, 3, 4)
	wantKept(t, d, 2)
}

func TestRetentionCountsFromTheConversion(t *testing.T) {
	t.Parallel()
	for _, purged := range []bool{false, true} {
		d := lt.New()
		runVersions(d, "a", 1)
		removal := lt.Act(api.Remove, "a")
		removal.Purge = purged
		d.Report("a", d.Submit(removal).Number, message.Removed)
		meta, _ := wire.DecodeOwn[map[uint64]any](d.State["meta"])
		meta[1] = 3 // the format of level 2, which has no Parted
		app := *d.App(lt.App)
		app.Parted = nil
		d.State["app/"+lt.App] = wire.Encode(app)
		d.State["meta"], d.Now = wire.Encode(meta), d.Now.AddDate(0, 0, 400)
		d.Load(d.State)
		migration, _ := d.Migration()
		d.Do(migration)
		if purged {
			// The replicas deleted it long ago, and must not look for it.
			wantKept(t, d, 0)
			continue
		}
		wantKept(t, d, 29, 1)
		wantKept(t, d, 2)
	}
}

func TestEachReleaseThatGoesIsAuditedOnce(t *testing.T) {
	t.Parallel()
	d := lt.New()
	wantAudited := func(want string) {
		t.Helper()
		var details []string
		for entry := range d.Audit(lt.App, math.MaxUint64) {
			if entry.Action == "expire" {
				details = slices.Insert(details, 0, strings.TrimSuffix(entry.Detail, " releases"))
			}
		}
		equal(t, "the audit log", strings.Join(details, ", "), want)
	}
	applyFleet(d, spec.Retention{Releases: 3, Unused: spec.Duration(time.Hour)})
	runVersions(d, "b", 1)
	runVersions(d, "a", 2, 3, 4, 5)
	wantKept(t, d, 1, 1, 3, 4, 5)
	wantAudited("1 of 5")

	applyFleet(d, spec.Retention{Releases: 1, Unused: spec.Duration(time.Hour)})
	wantKept(t, d, 1, 1, 4, 5)
	wantAudited("1 of 5, 1 of 4")

	applyFleet(d, spec.Retention{Releases: 1, Unused: spec.Duration(time.Hour)}, "b")
	wantKept(t, d, 1, 4, 5)
	play(t, d, "remove, is removed")
	for range 2 {
		wantKept(t, d, 365)
		wantAudited("1 of 5, 1 of 4, 1 of 3, 2 of 2")
	}
}

func TestASiteThatFallsSilentAsItRemovesAnAppKeepsOnlyWhatItUses(t *testing.T) {
	t.Parallel()
	for _, uses := range []bool{false, true} {
		d := lt.New()
		runVersions(d, "a", 1, 2)
		removed := message.AppStatus{App: lt.App, Generation: d.Submit(lt.Act(api.Remove, "a")).Number, State: message.Removed}
		report := message.Report{Machines: 3, Heard: d.Reformed(), Apps: []message.AppStatus{removed}, Held: []digest.Short{lt.Release(2).Short()}}
		var want []int
		if uses {
			report.InUse, want = report.Held, []int{1, 2}
		}
		d.Hear("a", report)
		wantKept(t, d, 29, 1, 2)
		wantKept(t, d, 2, want...)
	}
}
