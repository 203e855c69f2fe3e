package crew

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"lodestar/internal/cluster"
	"lodestar/internal/platform/nettest"
)

func TestARevertOutlastsAnElectionAndKeepsToItsGeneration(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		var asked atomic.Uint64
		reverted := make(chan uint64, 10)
		server := nettest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var command Command
			err := json.NewDecoder(r.Body).Decode(&command)
			if command.Verb == Revert {
				reverted <- command.Generation
			}
			// Each command finds no leader twice, and the app moves on all the while.
			count := asked.Add(1)
			if count%3 != 0 {
				err = cluster.ErrNotLeader
			}
			respond(w, Status{Apps: []App{{Name: "web", Generation: count}}}, err)
		}))
		server.StartTLS()
		defer server.Close()
		if _, err := askThrough(t.Context(), nettest.ClientOf(server), []string{server.Listener.Addr().String()}, Command{Verb: Revert, App: "web"}); err != nil || len(reverted) != 3 {
			t.Fatalf("after %d reverts: %v", len(reverted), err)
		}
		for range 3 {
			if generation := <-reverted; generation != 3 {
				t.Errorf("a revert named generation %d", generation)
			}
		}
	})
}

func TestACommandOfThreeTakesNoRiskAndIsToldOfTheProgramThatCan(t *testing.T) {
	for _, verb := range []Verb{Override, Retire} {
		command, hint, err := readCommand(strings.NewReader(`{"verb": "` + string(verb) + `"}`))
		if err != nil || command != (Command{Verb: verb}) {
			t.Errorf("%s is read as %+v: %v", verb, command, err)
		}
		program, _ := os.Executable()
		said := hint.status(Status{}).Problems[0] + hint.refusal(cluster.ErrNotLeader).Error()
		if strings.Count(said, program) != 2 || !errors.Is(hint.refusal(cluster.ErrNotLeader), cluster.ErrNotLeader) {
			t.Errorf("%s is answered with %q", verb, said)
		}
		own, _ := json.Marshal(Command{Verb: verb, StartAnyway: true, SwitchedOff: true})
		if command, hint, _ := readCommand(bytes.NewReader(own)); !command.StartAnyway || !command.SwitchedOff || hint != "" {
			t.Errorf("%s is read as %+v, with the hint %q", own, command, hint)
		}
	}
}

func TestAStandbyThatIsAloneNamesTheOverride(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		server := nettest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { respond(w, Status{}, cluster.ErrNotLeader) }))
		server.StartTLS()
		defer server.Close()
		const dead = "no address"
		standby := server.Listener.Addr().String()
		for _, c := range []struct {
			controllers []string
			want        string
		}{
			{[]string{dead, standby}, "`lodestar site override -m WHY` on computer 1"},
			{[]string{standby, dead}, "If computer 1 is gone"},
			{[]string{standby, standby}, "no controller could answer"},
			{[]string{dead, standby, standby}, "no controller could answer"},
		} {
			for _, verb := range []Verb{Look, Hold} {
				_, err := askThrough(t.Context(), nettest.ClientOf(server), c.controllers, Command{Verb: verb})
				if err == nil || !strings.Contains(err.Error(), c.want) {
					t.Errorf("%s of %v: got %v", verb, c.controllers, err)
				}
			}
		}
	})
}
