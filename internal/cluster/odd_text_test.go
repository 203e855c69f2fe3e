package cluster

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// oddTexts could not be sent as they are.
var oddTexts = map[string]string{
	"long":    "what failed" + strings.Repeat("é", lan.MaxMessage/2) + "and why",
	"Latin-1": "what failed: relev\xe9.dat, and why",
}

func TestAnyProblemOfAnInstanceOrAHookFailsItsGeneration(t *testing.T) {
	t.Parallel()
	for name, text := range oddTexts {
		for _, setting := range []string{"APP=sick", "HOOK=slow"} {
			t.Run(name+"/"+setting, func(t *testing.T) {
				s := installed(t, 3)
				s.deploy(intent(2, "b", setting))
				s.await("the failure", func() bool {
					for _, m := range s.machines {
						for id, p := range m.programs {
							if p.Generation == 2 && p.Hook == (setting == "HOOK=slow") {
								m.exit(id, 0, text)
							}
						}
					}
					return s.status().State == message.Failed
				})
				contains(t, s.outcomes[2].Note, "what failed")
				contains(t, s.outcomes[2].Note, "and why")
				s.powerCut()
				s.startAll()
				s.install(intent(3, "c"))
			})
		}
	}
}

func TestAMachineIsHeardWhateverKeepsItFromARelease(t *testing.T) {
	t.Parallel()
	for name, text := range oddTexts {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 1)
			s.machines[0].name, s.machines[0].unprepared = "caf\xe9", errors.New(text)
			first := intent(1, "a")
			first.Spec.Replicas = 1
			s.deploy(first)
			s.Run(time.Minute)
			s.await("the cause", func() bool { return strings.Contains(fmt.Sprintf("%+v", s.status()), "and why") })
		})
	}
}
