package crew

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"lodestar/internal/cluster"
	"lodestar/internal/platform/knownbug"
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

func TestACommandOfThreeKeepsItsMeaning(t *testing.T) {
	own, _ := json.Marshal(Command{Verb: Override})
	for text, want := range map[string]bool{`{"verb": "override"}`: true, string(own): false} {
		if command, err := readCommand(strings.NewReader(text)); err != nil || command.StartAnyway != want || command.SwitchedOff != want {
			t.Errorf("%s is read as %+v: %v", text, command, err)
		}
	}
}

func TestKnownBugAnOverrideByTheCommandOfThreeWaitsForTheGround(t *testing.T) {
	command, err := readCommand(strings.NewReader(`{"verb": "override"}`))
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, func() error {
		if command.StartAnyway {
			return errors.New("it starts apps at once")
		}
		return nil
	})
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
