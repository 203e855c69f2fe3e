package ledger_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func saved(t *testing.T, result ledger.Result, generation uint64) {
	t.Helper()
	if result.Refusal != nil || result.Number != generation {
		t.Fatalf("got generation %d and refusal %v, want generation %d", result.Number, result.Refusal, generation)
	}
}

func refused(t *testing.T, result ledger.Result, kind api.Kind, words string) {
	t.Helper()
	if result.Refusal == nil || result.Refusal.Kind != kind || !strings.Contains(result.Refusal.Message, words) {
		t.Fatalf("got %+v (%v), want a refusal of kind %s with %q", result, result.Refusal, kind, words)
	}
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func newest(d *lt.Fixture, cluster string) message.Intent {
	pair := d.Pair(cluster, lt.App)
	return ledger.AsSent(d.Intent(pair, pair.Newest()), pair.Newest())
}

func unsent(d *lt.Fixture, cluster string) (generations []uint64) {
	for _, step := range d.Pair(cluster, lt.App).Unsent() {
		generations = append(generations, step.Generation)
	}
	return generations
}

func required(submission api.Submission) api.Submission {
	submission.Required = true
	return submission
}

func TestARetryGetsTheFirstAnswer(t *testing.T) {
	t.Parallel()
	d := lt.New()
	first := lt.Deploy(1, "a")
	first.RequestID, first.IfGeneration = "x", new(uint64(0))
	saved(t, d.Submit(first), 1)
	saved(t, d.Submit(lt.Deploy(2, "a")), 2)
	saved(t, d.Submit(first), 1)
	first.RequestID = "y"
	refused(t, d.Submit(first), api.Conflict, "is 2, not 0")

	other := lt.Deploy(3, "a")
	other.RequestID = "x"
	refused(t, d.Submit(other), api.Conflict, "different request")
	saved(t, d.SubmitAs(api.Administrator("bo"), other, lt.Size, lt.Added), 3)
}

func TestALateCopyOfARefusedRequestIsNotSaved(t *testing.T) {
	t.Parallel()
	d := lt.New()
	early := lt.Deploy(2, "a")
	early.RequestID, early.IfGeneration = "x", new(uint64(1))
	refused(t, d.Submit(early), api.Conflict, "is 0, not 1")
	saved(t, d.Submit(lt.Deploy(1, "a")), 1)
	refused(t, d.Submit(early), api.Conflict, "is 0, not 1")
}

func TestASubmissionIsAllOrNothing(t *testing.T) {
	t.Parallel()
	d := lt.New()
	filler := lt.Deploy(9, "c")
	filler.App = "filler"
	saved(t, d.SubmitAs(lt.Admin, filler, 450, 0), 1)
	refused(t, d.Submit(lt.Deploy(1, "a", "b", "c")), api.OverQuota, "quota of c")
	refused(t, d.Submit(lt.Deploy(1, "a", "bb")), api.NotFound, `"bb"`)
	if d.App(lt.App) != nil || d.Pair("a", lt.App) != nil {
		t.Fatal("a refused submission left something behind")
	}
}

func TestSelectors(t *testing.T) {
	t.Parallel()
	d := lt.New()
	deploy := lt.Deploy(1)
	deploy.Targets.Labels = map[string]string{"ring": "none"}
	refused(t, d.Submit(deploy), api.NotFound, "labels")
	saved(t, d.Submit(lt.Deploy(1, "b", "b")), 1)

	remove := lt.Act(api.Remove)
	remove.Targets.Labels = map[string]string{"ring": "main"}
	saved(t, d.Submit(remove), 2)
	generation, _ := d.Generation(lt.App, 2)
	equal(t, "clusters", generation.Clusters, []string{"b"})
	refused(t, d.Submit(lt.Act(api.Remove, "c")), api.NotFound, "never deployed to c")
}

func TestQuotaIsExactToTheByte(t *testing.T) {
	t.Parallel()
	d := lt.New()
	refused(t, d.SubmitAs(lt.Admin, lt.Deploy(1, "a"), lt.Quota/2+1, 0), api.OverQuota, "1002 bytes")
	saved(t, d.SubmitAs(lt.Admin, lt.Deploy(1, "a"), lt.Quota/2, 0), 1)

	// Each would fit alone.
	second := lt.Deploy(2, "a")
	second.App = "other"
	refused(t, d.SubmitAs(lt.Admin, second, 200, 0), api.OverQuota, "is free (0 bytes)")
	d.Report("a", 1, message.Running, 1)
	saved(t, d.SubmitAs(lt.Admin, second, 200, 0), 1)
}

func TestAFullClusterTakesARollbackAndARemoval(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, d.SubmitAs(lt.Admin, lt.Deploy(1, "a"), 400, 0), 1)
	d.Report("a", 1, message.Running, 1)
	saved(t, d.SubmitAs(lt.Admin, lt.Deploy(2, "a"), 400, 300), 2)
	equal(t, "used", d.Site("a").Used(), lt.Quota)
	refused(t, d.SubmitAs(lt.Admin, lt.Deploy(3, "a"), 400, 1), api.OverQuota, "")
	saved(t, d.Submit(lt.Act(api.Rollback, "a")), 3)
	saved(t, d.Submit(lt.Act(api.Remove, "a")), 4)
	equal(t, "used before the report", d.Site("a").Used(), lt.Quota)
	d.Report("a", 4, message.Removed)
	equal(t, "used after it", d.Site("a").Used(), 0)
}

func TestManyRewritesInFlightTakeFourCopies(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 20; version++ {
		saved(t, d.SubmitAs(lt.Admin, lt.Deploy(version, "a"), lt.Quota/4, lt.Quota/4), uint64(version))
	}
	equal(t, "used", d.Site("a").Used(), lt.Quota)
	equal(t, "posted", len(unsent(d, "a")), 20)
	d.Report("a", 20, message.Running, 19, 20)
	equal(t, "used once settled", d.Site("a").Used(), lt.Quota/2)
}

func TestRollbackRules(t *testing.T) {
	t.Parallel()
	d := lt.New()
	restores := func(submission api.Submission, version int) {
		t.Helper()
		if result := d.Submit(submission); result.Refusal != nil {
			t.Fatal(result.Refusal)
		}
		intent := newest(d, "a")
		if intent.Release != lt.Release(version) || !intent.Rollback || len(intent.Spec.Command) == 0 {
			t.Fatalf("want a rollback to version %d, got %+v", version, intent)
		}
	}
	rollback := lt.Act(api.Rollback, "a")
	saved(t, d.Submit(lt.Deploy(1, "a")), 1)
	refused(t, d.Submit(rollback), api.Conflict, "no earlier release")
	saved(t, d.Submit(lt.Deploy(2, "a")), 2)
	restores(rollback, 1)
	restores(rollback, 1) // A second does not undo the first.
	equal(t, "priority", d.Pair("a", lt.App).Newest().Priority, message.Urgent)

	saved(t, d.Submit(lt.Deploy(3, "a")), 5)
	d.Report("a", 5, message.Failed, 1)
	saved(t, d.Submit(lt.Deploy(4, "a")), 6)
	equal(t, "keep", newest(d, "a").Keep, shorts(1, 3))
	restores(rollback, 1)

	rollback.To = 2
	restores(rollback, 2)
	rollback.To = 99
	refused(t, d.Submit(rollback), api.NotFound, "generation 99")

	saved(t, d.Submit(lt.Act(api.Remove, "a")), 9)
	restores(lt.Act(api.Rollback, "a"), 2)
}

func shorts(versions ...int) (list []digest.Short) {
	for _, version := range versions {
		list = append(list, lt.Release(version).Short())
	}
	slices.Sort(list)
	return list
}

func TestRollbackNeedsAReleaseThatTheGroundKeeps(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 15; version++ {
		d.Submit(lt.Deploy(version, "a"))
		d.Report("a", uint64(version), message.Running, version-1, version)
	}
	equal(t, "releases kept", len(d.Releases(d.App(lt.App))), 10)
	equal(t, "steps in memory", len(d.Pair("a", lt.App).Steps), 1)
	rollback := lt.Act(api.Rollback, "a")
	rollback.To = 5
	refused(t, d.Submit(rollback), api.Conflict, "no longer keeps")
	rollback.To = 6
	saved(t, d.Submit(rollback), 16)
}

func TestRequiredGenerationsChain(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(required(lt.Deploy(1, "a")))
	d.Submit(required(lt.Deploy(2, "a")))
	equal(t, "after", newest(d, "a").After, 1)
	d.Submit(lt.Deploy(3, "a"))
	d.Submit(lt.Act(api.Remove, "a"))
	equal(t, "after", newest(d, "a").After, 2)
	equal(t, "keep", newest(d, "a").Keep, shorts(1, 2))
	equal(t, "posted", unsent(d, "a"), []uint64{1, 2, 4})

	abandon := lt.Deploy(5, "a")
	abandon.Abandon = true
	d.Submit(abandon)
	d.Submit(lt.Deploy(6, "a"))
	equal(t, "after", newest(d, "a").After, 0)
	equal(t, "posted", unsent(d, "a"), []uint64{4, 5, 6})
}

func TestCancelPassesOverAWaitingRollbackOrRemoval(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a", "b", "c"))
	d.Submit(lt.Deploy(2, "a", "b", "c"))
	saved(t, d.Submit(lt.Act(api.Rollback, "b")), 3)
	saved(t, d.Submit(lt.Act(api.Remove, "c")), 4)
	refused(t, d.Submit(lt.Act(api.Cancel, "b")), api.Conflict, "no deploy")
	saved(t, d.Submit(lt.Act(api.Cancel)), 5)
	equal(t, "a", newest(d, "a").Generation, 5)
	equal(t, "b", newest(d, "b").Generation, 3)
	equal(t, "c", newest(d, "c").Generation, 4)
}

func TestCancel(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a", "b"))
	d.Submit(lt.Deploy(2, "a", "b", "c"))
	d.Report("a", 2, message.RollingOut, 2)
	refused(t, d.Submit(lt.Act(api.Cancel, "a")), api.Conflict, "rollback undoes")
	saved(t, d.Submit(lt.Act(api.Cancel)), 3)
	equal(t, "a", newest(d, "a").Generation, 2)
	equal(t, "b", newest(d, "b").Release, lt.Release(1))
	equal(t, "c", newest(d, "c").Remove, true)
	equal(t, "posted", unsent(d, "b"), []uint64{3})

	d.Submit(required(lt.Deploy(4, "b")))
	refused(t, d.Submit(lt.Act(api.Cancel, "b")), api.Conflict, "--abandon")
}

func TestRoles(t *testing.T) {
	t.Parallel()
	d := lt.New()
	bo := api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Deployer, Apps: []string{"n*"}, Clusters: []string{"a"}}, {Role: api.Viewer}}}
	as := func(submission api.Submission) ledger.Result { return d.SubmitAs(bo, submission, lt.Size, lt.Added) }
	refused(t, as(lt.Deploy(1, "a", "b")), api.Forbidden, "on b")
	saved(t, as(lt.Deploy(1, "a")), 1)
	urgent := lt.Deploy(2, "a")
	urgent.Priority = new(message.Urgent)
	refused(t, as(urgent), api.Forbidden, "urgent")
	saved(t, as(lt.Deploy(2, "a")), 2)
	saved(t, as(lt.Act(api.Rollback, "a")), 3)
	refused(t, d.Do(ledger.Command{Caller: &bo, Steer: &api.Steering{Verb: api.Reprioritise, App: lt.App, Priority: new(message.Urgent)}}), api.Forbidden, "urgent")
	refused(t, d.Do(ledger.Command{Caller: &bo, Revoke: new(ledger.FirstAdmin)}), api.Forbidden, "not an admin")
	refused(t, d.Do(ledger.Command{Caller: &lt.Admin, Revoke: new(ledger.FirstAdmin)}), api.Conflict, "last admin")

	var refusals []bool
	for entry := range d.Audit(lt.App, 6) {
		refusals = append(refusals, entry.Refused != "" && entry.By == "bo")
	}
	equal(t, "refusals audited", refusals, []bool{true, false, false, true, false, true})
}

func TestARollbackDoesNotLetOutAStagedRelease(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	staged := lt.Deploy(2, "a")
	staged.NotBefore = d.Now.AddDate(0, 0, 7)
	d.Submit(staged)
	equal(t, "its time", newest(d, "a").NotBefore, staged.NotBefore.Unix())
	equal(t, "needed meanwhile", len(d.Pair("a", lt.App).Needed()), 2)
	d.Submit(lt.Deploy(3, "a"))
	d.Submit(lt.Act(api.Rollback, "a"))
	back := newest(d, "a")
	equal(t, "it names no release", back.Release.IsZero(), true)
	equal(t, "the cluster returns to what it ran before 3", back.LastGood && back.TakesBack(3), true)
}
