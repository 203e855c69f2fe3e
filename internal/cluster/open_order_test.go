package cluster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

// breaches collects the broken promises from now on, in place of failing the test.
func (s *rig) breaches() func() error {
	var all []error
	s.breach = func(format string, args ...any) { all = append(all, fmt.Errorf(format, args...)) }
	return func() error { return errors.Join(all...) }
}

func TestAMachineThatFreezesAfterItsPermitStartsNothingOlder(t *testing.T) {
	t.Parallel()
	freezeAfterAPermit(t, time.Minute)
	freezeAfterAPermit(t, 0)
}

// freezeAfterAPermit deploys once the machine has been frozen for some time, and wakes it at the first new instance.
func freezeAfterAPermit(t *testing.T, frozen time.Duration) {
	s := installed(t, 4)
	host, wake := s.host(0), func() {}
	host.freezeAt = func(start func()) {
		wake, host.freezeAt = start, nil
		s.After(0, host.Pause)
	}
	host.crashAll()
	s.await("the permit", func() bool { return host.freezeAt == nil })
	s.Run(frozen)
	broken := s.breaches()
	s.deploy(intent(2, "b"))
	s.await("a new instance", func() bool { return len(s.instancesOf("b")) > 0 })
	host.Resume()
	wake()
	s.expect(2, message.Running)
	equal(t, "the breaches", broken(), nil)
}

func TestAnAgentWhoseDiskTookNoRecordStartsNothingOlderAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 4} {
		s := installed(t, machines)
		host := s.host(0)
		image := host.Disk().Snapshot() // all that a stalled disk would have kept
		s.install(intent(2, "b"))
		s.powerCut()
		host.Disk().Restore(image)
		host.put(releaseOf("a"))
		host.Host.Start()
		s.Run(time.Hour)
		s.expectRunning("")
		s.startAll()
		s.Run(time.Hour)
		equal(t, "the instances of each generation", fmt.Sprint(len(s.instancesOf("a")), len(s.instancesOf("b"))), fmt.Sprint(0, min(3, machines)))
	}
}

func TestAnOverrideStartsNothingOlderThanAGenerationThatWasNeverReported(t *testing.T) {
	t.Parallel()
	s, old := leftBehind(t, 1)
	s.controllers[0].Disk().Restore(old)
	s.controllers[1].wipe()
	s.controllers[0].Start()
	s.controllers[1].Start()
	s.Run(time.Hour)
	s.report = message.Report{}
	equal(t, "the refusal", s.overrideAt(0), nil)
	s.Run(time.Hour)
	broken := s.breaches()
	s.answerOverride(message.Floor{Generation: 2, Reported: 1, Settled: 1})
	s.Run(time.Hour)
	equal(t, "the breaches", broken(), nil)
	contains(t, s.status().Note, "nothing starts until generation 2")
	s.deploy(unhooked(intent(3, "a")))
	s.expect(3, message.Running)
}

func TestAMachineOnWhichEveryStartIsSlowStillStartsItsApp(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	host := s.host(0)
	var slow func(start func())
	slow = func(start func()) {
		s.After(100*time.Second, func() {
			host.freezeAt = nil
			start()
			host.freezeAt = slow
		})
	}
	host.freezeAt = slow
	host.crashAll()
	s.Run(time.Hour)
	s.expectRunning("a a a")
}
