package ledger_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

// metered counts the bytes that a ledger writes and the records that it reads.
type metered struct {
	lt.State
	written, read *int
}

func (m metered) Set(key string, value []byte) {
	*m.written += len(value)
	m.State.Set(key, value)
}

func (m metered) ScanFrom(prefix, start string, visit func(string, []byte) bool) {
	m.State.ScanFrom(prefix, start, func(key string, value []byte) bool {
		*m.read++
		return visit(key, value)
	})
}

func TestADeployReadsAndWritesNoMoreBehindAPile(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]func(*api.Submission){
		"required": func(s *api.Submission) { s.Required = true },
		"staged":   func(s *api.Submission) { s.NotBefore = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC) },
		"held": func(s *api.Submission) {
			s.Targets, s.Waves = lt.On("a", "b"), &api.Waves{First: []api.Targets{lt.On("b")}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, version := lt.New(), 0
			state := metered{d.State, new(int), new(int)}
			d.Load(state)
			deploy := func(count int) (written, read int) {
				*state.written, *state.read = 0, 0
				for range count {
					version++
					submit := ledger.Submit{Submission: lt.Deploy(version, "a"), Measure: ledger.Measure{Size: 1}}
					kind(&submit.Submission)
					command := ledger.Command{Caller: &lt.Admin, Submit: &submit, Time: d.Now.Unix() + int64(version)*3600}
					if result := d.Commit(state, command.Encode()); result.Refusal != nil {
						t.Fatal(result.Refusal, result.Fault)
					}
				}
				return *state.written, *state.read
			}
			deploy(96)
			written, read := deploy(32)
			deploy(256)
			if later, laterRead := deploy(32); later > written*11/10 || laterRead > read {
				t.Errorf("32 deploys wrote %d bytes and scanned %d records behind 96, and %d and %d behind 384", written, read, later, laterRead)
			}
			wantStoredWhole(t, d)
			d.Report("a", 300, message.Running, 300)
			wantStoredWhole(t, d)

			fleet := lt.Fleet()
			fleet.Clusters = fleet.Clusters[2:]
			d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet}})
			d.State.Scan("", func(key string, _ []byte) bool {
				if strings.HasPrefix(key, "page/") {
					t.Fatalf("%s outlived its cluster", key)
				}
				return true
			})
		})
	}
}

func wantStoredWhole(t *testing.T, d *lt.Fixture) {
	t.Helper()
	loaded := ledger.New(func(ledger.Change) {})
	loaded.Load(d.State)
	if got, want := loaded.Pair("a", lt.App), d.Pair("a", lt.App); !reflect.DeepEqual(got.Steps, want.Steps) || !reflect.DeepEqual(got.Holdings, want.Holdings) {
		t.Fatalf("%d steps and %d holdings were loaded as %d and %d, or as others", len(want.Steps), len(want.Holdings), len(got.Steps), len(got.Holdings))
	}
}

func TestASpilledCanaryIsStillWaitedFor(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 80; version++ {
		deploy := lt.Deploy(version, "a", "b")
		deploy.Waves = &api.Waves{First: []api.Targets{lt.On("a")}}
		d.SubmitAs(lt.Admin, deploy, 1, 1)
		d.Now = d.Now.Add(24 * time.Hour)
	}
	generation, _ := d.Generation(lt.App, 5)
	if progress := d.Progress(lt.App, generation); len(progress.Retired) > 0 || len(progress.Silent) != 1 {
		t.Fatalf("%+v", progress)
	}
}

func TestFailuresAndOffersReadNoMoreAsHistoryGrows(t *testing.T) {
	t.Parallel()
	d := lt.New()
	state := metered{d.State, new(int), new(int)}
	d.Load(state)
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	for version := 2; version <= 200; version++ {
		*state.read = 0
		d.Submit(lt.Deploy(version, "a"))
		if *state.read > 2 {
			t.Fatalf("the deploy after %d failures scanned %d records", version-2, *state.read)
		}
		d.Report("a", uint64(version), message.Failed, 1)
	}
	d.Submit(lt.Act(api.Rollback, "a"))
	equal(t, "the rollback's target", d.Pair("a", lt.App).Newest().Origin, 1)
	d.Report("a", 201, message.Running, 1)

	d.Do(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}})
	site := d.Site("a")
	first := d.Epoch(site, site.Offers[0])
	*state.read = 0
	if again := d.Epoch(site, site.Offers[0]); *state.read > 2 || !reflect.DeepEqual(first, again) {
		t.Fatalf("an offer scanned %d records the second time, and gave %+v and then %+v", *state.read, first, again)
	}
}

func TestTheOldestPageOfAListIsReachedByASeek(t *testing.T) {
	t.Parallel()
	d := lt.New()
	state := metered{d.State, new(int), new(int)}
	d.Load(state)
	for range 200 {
		d.Submit(lt.Deploy(1, "a"))
	}
	*state.read = 0
	listed := len(slices.Collect(d.Audit("", 5))) + len(slices.Collect(d.Audit(lt.App, 5))) + len(slices.Collect(d.History(lt.App, 5)))
	if listed != 15 || *state.read != listed {
		t.Fatalf("%d records were read to list %d", *state.read, listed)
	}
}
