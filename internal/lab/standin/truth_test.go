package standin

import (
	"io"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

func TestEachKindOfWrongAnswerIsFound(t *testing.T) {
	first, second, site := digest.Of([]byte("1")), digest.Of([]byte("2")), pair{"till", "shop"}
	answer := func(number uint64) api.Saved {
		return api.Saved{App: site.app, Generation: number, Clusters: []api.Target{{Name: site.cluster}}}
	}
	row := func(desired, observed uint64, release digest.Sum) api.Status {
		return api.Status{
			App: site.app, Cluster: site.cluster, Desired: api.Desired{Generation: desired},
			Observed: &api.Observed{Generation: observed, State: api.StateRunning, Release: release.String()},
		}
	}
	settle := func(truth *truth, rows ...api.Status) bool {
		return truth.settled(rows, func(string) bool { return true })
	}
	for want, play := range map[string]func(*truth){
		"": func(truth *truth) {
			if settle(truth, row(2, 1, first)) || !settle(truth, row(2, 2, second)) {
				t.Error("only the newest generation settles a row")
			}
		},
		"given to two submissions":     func(truth *truth) { truth.saved(answer(2), first, []string{site.cluster}) },
		"saved for 1 clusters":         func(truth *truth) { truth.saved(answer(3), first, nil) },
		"generation 3, which":          func(truth *truth) { truth.shown(row(3, 3, second), 0) },
		"generation 2, which":          func(truth *truth) { truth.shown(row(2, 2, first), 0) },
		"and then at 1":                func(truth *truth) { truth.shown(row(2, 1, first), 2) },
		"wants generation 1":           func(truth *truth) { settle(truth, row(1, 1, first)) },
		"listed twice":                 func(truth *truth) { settle(truth, row(2, 2, second), row(2, 2, second)) },
		"is not listed":                func(truth *truth) { settle(truth) },
		"has had no contact":           func(truth *truth) { truth.settled([]api.Status{row(2, 2, second)}, func(string) bool { return false }) },
		"generation 1 of till after 2": func(truth *truth) { truth.started(site, 1, "") },
		"generation 2 of till after 2": func(truth *truth) { truth.started(site, 2, "") },
		"shown rolling-out with": func(truth *truth) {
			unsaved := row(2, 3, second)
			truth.rollouts, unsaved.Observed.State = true, api.StateRollingOut
			truth.shown(unsaved, 0)
		},
		"wants generation 3": func(truth *truth) {
			truth.unanswered(site.app, first)
			unnamed := row(3, 2, second)
			unnamed.Desired.Release = second.String()
			settle(truth, unnamed)
		},
		"not saved for it": func(truth *truth) {
			truth.ran(site, 2, first)
			settle(truth, row(2, 1, first))
		},
	} {
		truth := newTruth(io.Discard)
		for i, release := range []digest.Sum{first, second} {
			truth.saved(answer(uint64(i+1)), release, []string{site.cluster})
			truth.ran(site, uint64(i+1), release)
		}
		play(truth)
		if found := strings.Join(truth.findings(), "\n"); !strings.Contains(found, want) || want == "" && found != "" {
			t.Errorf("wanted %q, and found %q", want, found)
		}
	}
}
