package cluster

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// A history is a drawn run of commands and faults on one cluster. It is judged only by what can
// be seen from outside: starts, stops, reports and answers. So its rules hold for any controller.
//
//	HISTORIES=0-5000 go test -run DrawnHistories                     # more seeds
//	HISTORY='deploy +3m; off host +30m' go test -run GivenHistory -v # one, with its starts and stops

func TestDrawnHistoriesKeepTheRules(t *testing.T) {
	t.Parallel()
	first, end := uint64(0), uint64(200)
	seeds := os.Getenv("HISTORIES")
	if _, err := fmt.Sscanf(seeds, "%d-%d", &first, &end); seeds != "" && err != nil {
		t.Fatalf("HISTORIES is %q, not FIRST-END", seeds)
	}
	const shares = 16
	for share := range uint64(shares) {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			for seed := first + share; seed < end; seed += shares {
				story := drawStory(seed)
				broken := playStory(t, story).broken
				if broken.rule == "" {
					continue
				}
				if broken.rule != comesToRest { // each try would take seconds
					story, broken = shrinkStory(t, story, broken)
				}
				t.Errorf("seed %d breaks %q\n  HISTORY='%v'\n  %s", seed, broken.rule, story, broken.seen)
			}
		})
	}
}

func TestGivenHistoryKeepsTheRules(t *testing.T) {
	t.Parallel()
	text := os.Getenv("HISTORY")
	if text == "" {
		text = "deploy replicas=3 hook=ok +3m; deploy replicas=3 app=crash +3m; off host +30m; restart +3m; purge +3m"
	}
	story, err := parseStory(text)
	if err != nil {
		t.Fatal(err)
	}
	h := playStory(t, story)
	t.Log("\n" + strings.Join(h.trace, "\n"))
	if h.broken.rule != "" {
		t.Errorf("it breaks %q: %s", h.broken.rule, h.broken.seen)
	}
}

// shrinkStory drops each act, and then each word, without which the same rule is broken.
func shrinkStory(t *testing.T, story story, broken brokenRule) (story, brokenRule) {
	for shrunk := true; shrunk; {
		shrunk = false
		try := func(smaller []act) {
			if now := playStory(t, smaller).broken; now.rule == broken.rule {
				story, broken, shrunk = smaller, now, true
			}
		}
		for i := len(story) - 1; i >= 0; i-- {
			try(slices.Delete(slices.Clone(story), i, i+1))
		}
		for i := range story {
			for w := len(story[i].words) - 1; w >= 0 && story[i].verb == "deploy"; w-- {
				plainer := slices.Clone(story)
				plainer[i].words = slices.Delete(slices.Clone(story[i].words), w, w+1)
				try(plainer)
			}
		}
	}
	return story, broken
}

func TestHistoriesThatOnceBrokeARuleOfPlacement(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"deploy +3m; drain host +0s; deploy on=none +12s",
		"deploy replicas=3 +3m; off 0 +12s; restart +12s",
		"deploy replicas=all on=odd +12s; retire 1 +2s; off host +25s; retire away +0s; remove +2s; deploy on=odd +25s",
		"deploy +3m; deploy replicas=all +2s; deploy hook=fail +0s; crash host +3m",
		"deploy +12s; off host +12s; remove +12s; deploy +0s; hold +0s",
		"deploy replicas=3 stateful +25s; retire 0 +0s; restart +0s",
		"deploy +3m; drain 2 +12s; off host +12s; deploy app=sick +2s; drain host +2s; scale replicas=2 on=odd +2s; drain host +25s",
		"deploy replicas=3 +3m; deploy stateful +0s; deploy replicas=2 on=even +30m; deploy replicas=3 app=sick onFailure=hold +0s; " +
			"scale replicas=3 on=even +2s; restart +30m; deploy replicas=3 stateful +3m",
		"deploy replicas=all +3m; drain 0 +0s; drain 1 +0s; drain 2 +3m; deploy replicas=3 stateful +3m; deploy on=even +30m; enlist 0 +3m",
		"deploy +25s; deploy app=sick +25s; deploy on=none +2s",
		"deploy replicas=2 on=odd +3m; deploy replicas=2 app=sick +25s; agent 1 +0s; deploy replicas=2 stateful +12s; agent host +0s",
	} {
		story, err := parseStory(text)
		equal(t, text, err, nil)
		equal(t, text, playStory(t, story).broken, brokenRule{})
	}
}
