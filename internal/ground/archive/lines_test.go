package archive

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
	"lodestar/internal/platform/lan"
)

func (r *rig) print(app string, n int) {
	text := "error " + strings.Map(func(digit rune) rune { return digit - '0' + 'k' }, fmt.Sprint(n)) + strings.Repeat(".", 200)
	r.recorder.Note(logbook.Event{Kind: logbook.Printed, Source: "machine/0", App: app, Text: text, Count: 1, Since: r.recorder.Now()})
}

// passLead lets the leader live, so that what it has counted is told.
func (r *rig) passLead() {
	r.binders[r.leader].Lead(false)
	r.leader = (r.leader + 1) % lan.Replicas
	r.binders[r.leader].Lead(true)
	r.connect()
}

// tally has the counts and the bytes of events, by app and kind.
func tally(book api.Logbook) (counts, bytes map[string]int) {
	counts, bytes = map[string]int{}, map[string]int{}
	for _, event := range book.Events {
		counts[event.App+" "+event.Kind] += event.Count
		bytes[event.App+" "+event.Kind] += len(event.Text)
	}
	return counts, bytes
}

func TestANoisyAppTakesHalfTheBudgetWhoeverLeadsAndHidesNothing(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	for minute := range 24 * 60 {
		for n := range 5 {
			r.print("noisy", 5*minute+n)
		}
		if minute%60 == 30 {
			r.print("quiet", minute)
			r.recorder.Note(logbook.Event{Kind: logbook.Exit, Source: "machine/0", App: "noisy"})
		}
		r.sampleFor(1, 1)
		if minute%120 == 119 {
			r.links[r.leader].onContact()
			r.Run(time.Minute)
			r.passLead()
		}
	}
	r.Run(2 * time.Hour)
	counts, bytes := tally(r.ask(0, r.question()))
	if spent := bytes["noisy printed"]; spent < 20<<10 || spent > 41<<10 {
		t.Errorf("the noisy app's lines took %d bytes", spent)
	}
	if counts["quiet printed"] != 24 || counts["noisy exit"] != 24 || counts["noisy printed"]+counts["noisy unsent"] != 5*24*60 {
		t.Errorf("the ground has %v", counts)
	}
}

func TestLinesPushNothingElseOutOfAMachineThatIsCutOff(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	r.recorder.Connect(nil)
	r.recorder.Note(logbook.Event{Kind: logbook.Exit, Source: "machine/0", App: "noisy"})
	r.print("quiet", 0)
	for n := range 500 {
		r.print("noisy", n)
	}
	r.connect()
	r.Run(time.Hour)
	if counts, _ := tally(r.ask(0, r.question())); counts["noisy exit"] != 1 || counts["quiet printed"] != 1 || counts["noisy unsent"] == 0 {
		t.Errorf("the ground has %v", counts)
	}
}

func TestLinesPushNothingElseOutOfAnAnswer(t *testing.T) {
	events := []api.Event{{Kind: "exit"}, {Kind: "exit"}}
	for range 100 {
		events = append(events, api.Event{Kind: "printed", Count: 1})
	}
	if counts, _ := tally(api.Logbook{Events: newest(events, 10)}); counts[" printed"] != 8 || newest(events, 10)[1].Kind != "exit" {
		t.Errorf("the answer has %v", newest(events, 10))
	}
}

func TestANewLeaderHasNoNewBudgetForTheMinutesAroundEvents(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	for range 12 {
		for range 3 {
			for app := range 100 {
				r.recorder.Note(logbook.Event{Kind: logbook.Exit, Source: "machine/0", App: fmt.Sprint("app", app)})
			}
			r.sampleFor(10, 100)
		}
		r.passLead()
	}
	spent := 0
	for page := range shelf.Between(r.replicas[0].Process().KV(), pole, logbook.Near, 0, 1<<36) {
		spent += len(page.Body)
	}
	// A day's at once, a quarter of a day's since, and the pages that went over.
	if spent < 30<<10 || spent > 46<<10 {
		t.Errorf("they took %d bytes", spent)
	}
}

func TestTheCountOfUnsentLinesOutlastsTheLeadersProcess(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	for minute := range 45 {
		for n := range 5 {
			r.print("noisy", 5*minute+n)
		}
		r.sampleFor(1, 1)
	}
	r.sampleFor(15, 1)
	restart(r.controllers[r.leader], false)
	r.passLead()
	r.sampleFor(120, 1)
	if counts, _ := tally(r.ask(0, r.question())); counts["noisy unsent"] == 0 || counts["noisy printed"]+counts["noisy unsent"] != 5*45 {
		t.Errorf("the ground has %v", counts)
	}
}
