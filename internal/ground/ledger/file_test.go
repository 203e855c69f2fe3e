package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func askForFile(d *ledgertest.Fixture) ledger.Result {
	oneOff := api.OneOff{Action: "fetch", App: ledgertest.Deploy(1).App, Targets: ledgertest.On("a"), Path: "dump"}
	return d.Do(ledger.Command{Caller: &ledgertest.Admin, Ask: &oneOff})
}

func takeFile(d *ledgertest.Fixture, id uint64) {
	d.Do(ledger.Command{Fetched: &ledger.Heard[message.Answer]{Cluster: "a", Body: message.Answer{ID: id, File: &message.File{Parts: 1}}}})
}

func TestOnlyTheLastFilesAreKeptAndOnlyForAWeek(t *testing.T) {
	t.Parallel()
	d := ledgertest.New()
	d.Submit(ledgertest.Deploy(1, "a"))
	for range ledger.KeptFiles + 1 {
		takeFile(d, askForFile(d).Number)
	}
	site := d.Site("a")
	_, first := site.KeptFile(1, 0)
	kept, second := site.KeptFile(2, 0)
	if _, late := site.KeptFile(2, kept.Expires); first || !second || late {
		t.Errorf("kept are the first: %v, the second: %v, and that after its expiry: %v", first, second, late)
	}
	id := askForFile(d).Number
	d.Do(ledger.Command{Answer: &ledger.Heard[message.Answer]{Cluster: "a", Body: message.Answer{ID: id, File: &message.File{Parts: 1}}}})
	if reply, _ := d.Reply(id, "a"); reply.File != nil {
		t.Error("a cluster's own answer passed for a file")
	}
}

func TestAPurgeSparesTheFilesThatWereAskedForBeforeIt(t *testing.T) {
	t.Parallel()
	d, purge := ledgertest.New(), ledgertest.Act(api.Remove, "a")
	d.Submit(ledgertest.Deploy(1, "a", "b"))
	id := askForFile(d).Number
	plain, other := purge, purge
	purge.Purge, other.Purge, other.App = true, true, "other"
	a, b := []string{"a"}, []string{"b"}
	if d.CheckPurge(purge, append(b, a...)) == nil || d.CheckPurge(purge, b) != nil || d.CheckPurge(plain, a) != nil || d.CheckPurge(other, a) != nil {
		t.Error("just the purge of that app on that cluster must be refused")
	}
	if takeFile(d, id); d.CheckPurge(purge, a) != nil {
		t.Error("it is refused although the file has come")
	}
	d.Report("a", d.Submit(purge).Number, message.Removed)
	if _, kept := d.Site("a").KeptFile(id, 0); !kept {
		t.Error("the purge took the ground's copy")
	}
}

func TestFetchesAreRefusedPastTheLimit(t *testing.T) {
	t.Parallel()
	d := ledgertest.New()
	d.Submit(ledgertest.Deploy(1, "a"))
	askForFile(d)
	askForFile(d)
	if refusal := askForFile(d).Refusal; refusal == nil || !strings.Contains(refusal.Message, "at most 2") {
		t.Errorf("got %v", refusal)
	}
}

func TestADiscardedFetchEndsAndGivesUpItsTurn(t *testing.T) {
	t.Parallel()
	d := ledgertest.New()
	d.Submit(ledgertest.Deploy(1, "a"))
	first, second := askForFile(d).Number, askForFile(d).Number
	if refusal := d.Do(ledger.Command{Caller: &ledgertest.Admin, Discard: &first}).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
	takeFile(d, first)
	if _, kept := d.Site("a").KeptFile(first, 0); kept || d.Site("a").AwaitsFile(first) || !d.Site("a").AwaitsFile(second) || askForFile(d).Refusal != nil {
		t.Errorf("the cluster is left with %+v", d.Site("a"))
	}
}

func TestALeadersSlowClockDoesNotShortenAFilesWeek(t *testing.T) {
	t.Parallel()
	const week = ledger.KeptDays * 24 * 60 * 60
	for _, slowWhenAsked := range []bool{false, true} {
		d := ledgertest.New()
		d.Submit(ledgertest.Deploy(1, "a"))
		right, slow := d.Now, d.Now.AddDate(0, -2, 0)
		taken := slow
		if slowWhenAsked {
			d.Now, taken = slow, right
		}
		id := askForFile(d).Number
		d.Now = slow
		d.Do(ledger.Command{Fetched: &ledger.Heard[message.Answer]{Cluster: "a", Body: message.Answer{ID: id, Time: taken.Unix(), File: &message.File{Parts: 1}}}})
		if kept, _ := d.Site("a").KeptFile(id, 0); kept.Expires != right.Unix()+week {
			t.Errorf("slow when asked: %v; the file is kept for %d s", slowWhenAsked, kept.Expires-right.Unix())
		}
	}
}

func TestAFetchMayGoToEveryCluster(t *testing.T) {
	t.Parallel()
	d, fleet := ledgertest.New(), ledgertest.Fleet()
	field := api.Targets{Labels: map[string]string{"ring": "field"}}
	for node := range contact.Node(20) {
		fleet.Clusters = append(fleet.Clusters, spec.Cluster{Site: spec.Site{Name: fmt.Sprint("s", node), Node: 10 + node}, Machines: 1, Quota: ledgertest.Quota, Labels: field.Labels})
	}
	d.Do(ledger.Command{Caller: &ledgertest.Admin, Amend: &ledger.Amendment{Fleet: fleet}})
	d.Submit(ledgertest.Deploy(1))
	fetch := api.OneOff{Action: message.Fetch.String(), App: ledgertest.App, Targets: field, Path: "reading"}
	if result := d.Do(ledger.Command{Caller: &ledgertest.Admin, Ask: &fetch}); result.Refusal != nil || !d.Site("s19").AwaitsFile(result.Number) {
		t.Errorf("got %+v", result)
	}
}
