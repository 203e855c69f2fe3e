package alerter

import (
	"testing"
	"time"

	"lodestar/api"
)

func TestAnotherGenerationsFailureIsNews(t *testing.T) {
	noted := api.Alert{Kind: api.RolloutFailed, Subject: "nav on a", Generation: 2}
	for generation, want := range map[uint64]int{2: 0, 3: 1} {
		alert := noted
		alert.Generation = generation
		found := finding{alerts: []api.Alert{alert}, noted: map[string]api.Alert{noted.Key(): noted}}
		if news := found.news(map[string]time.Time{}, time.Now()); len(news.Begun) != want || news.Ended != nil {
			t.Errorf("generation %d: %+v", generation, news)
		}
	}
}

func TestANewGistIsNews(t *testing.T) {
	noted := api.Alert{Kind: api.AppDegraded, Subject: "nav on a"}
	for gist, want := range map[string]int{"": 0, "down": 1} {
		alert := noted
		alert.Gist = gist
		found := finding{alerts: []api.Alert{alert}, noted: map[string]api.Alert{noted.Key(): noted}}
		if news := found.news(map[string]time.Time{}, time.Now()); len(news.Changed) != want || news.Begun != nil || news.Ended != nil {
			t.Errorf("%q: %+v", gist, news)
		}
	}
}
