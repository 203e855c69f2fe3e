package ledger_test

import (
	"maps"
	"math"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

func actions(d *lt.Fixture) (actions []string) {
	for entry := range d.Audit("", math.MaxUint64) {
		actions = append(actions, entry.Action)
	}
	return actions
}

func TestALogWithNamesThatAreNotTextApplies(t *testing.T) {
	t.Parallel()
	d := lt.NewAt(level.Previous)
	d.Do(ledger.Command{Caller: &lt.Admin, Revoke: new("jos\xe9"), Request: ledger.NewRequest(lt.Admin, "id", 0)})
	d.Do(ledger.Command{Caller: &lt.Admin, Carry: &ledger.Carry{Cluster: "m\xe4rs"}})
	d.Load(d.State)
	equal(t, "audited", actions(d), []string{"export", "revoke-token"})
}

func TestACommandThatFaultsHalfwayLeavesNothing(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	before, digest := maps.Clone(d.State), d.Digest()
	// It has more amounts than bases, which is met only once the app's number has moved on.
	submit := ledger.Submit{Submission: lt.Deploy(2, "a"), Measure: ledger.Measure{Added: []int64{1}}}
	result := d.Commit(d.State, ledger.Command{Caller: &lt.Admin, Submit: &submit}.Encode())
	refused(t, result, api.Internal, "saved nothing")
	equal(t, "the state", d.State, before)
	equal(t, "the digest", d.Digest(), digest)
	saved(t, d.Submit(lt.Deploy(2, "a")), 2)
}

func TestWritesBeforeAFaultAreUndone(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	for key := range d.State {
		if key[:4] == "gen/" {
			d.State[key] = []byte("not a record")
		}
	}
	before := maps.Clone(d.State)
	report := message.Report{Epoch: 1, Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running}}}
	d.Commit(d.State, ledger.Command{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: report}}.Encode())
	equal(t, "the state", d.State, before)
	equal(t, "heard", d.Site("a").Moment, nil)
}

func FuzzApply(f *testing.F) {
	for _, command := range []ledger.Command{
		{},
		{Caller: &lt.Admin},
		{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: lt.Deploy(2, "a", "b")}},
		{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: lt.Act(api.Rollback, "a")}},
		{Caller: &lt.Admin, Steer: &api.Steering{Verb: api.Reprioritise, App: lt.App}},
		{Caller: &lt.Admin, Ask: &api.OneOff{Action: "logs", App: lt.App, Targets: lt.On("a")}},
		{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: lt.Fleet()}},
		{Caller: &lt.Admin, Issue: &ledger.Token{Name: "bo"}},
		{Report: &ledger.Heard[message.Report]{Cluster: "a", Body: message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Failed}}}}},
		{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a"}},
	} {
		f.Add(command.Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if command, _ := wire.DecodeOwn[ledger.Command](data); command.Format > lt.New().Format() {
			t.Skip("a newer format stops the replica")
		}
		d := lt.New()
		d.Submit(inWaves(api.Waves{}, "a"))
		d.Digest()
		d.Commit(d.State, data)
		kept := d.Digest()
		d.Load(d.State)
		equal(t, "the digest after a restart", d.Digest(), kept)
		actions(d)
	})
}

func TestTheDigestFollowsDecisionsAndNotWhatAnOlderReplicaDrops(t *testing.T) {
	t.Parallel()
	play := func(state message.State, report message.Report, vouching ledger.Vouching) *lt.Fixture {
		d := lt.NewAt(level.Previous)
		d.Digest()
		d.NewEpoch(d.State, 2, wire.Encode(vouching))
		number := d.Submit(lt.Deploy(1, "a")).Number
		report.Heard, report.Apps = 2, []message.AppStatus{{App: lt.App, Generation: number, State: state}}
		d.Hear("a", report)
		return d
	}
	plain := play(message.Running, message.Report{}, ledger.Vouching{}).Digest()
	equal(t, "with newer fields", play(message.Running, message.Report{Keys: 2}, ledger.Vouching{}).Digest(), plain)
	equal(t, "alike with a token suspended", play(message.Running, message.Report{}, ledger.Vouching{Suspend: true}).Digest() == plain, false)
	equal(t, "alike with another outcome", play(message.Failed, message.Report{}, ledger.Vouching{}).Digest() == plain, false)
}
