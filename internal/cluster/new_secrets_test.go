package cluster

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/message"
)

func withSecret(generation uint64, release, secret string, stateful bool) message.Intent {
	next := intent(generation, release)
	next.Spec.Replicas, next.Spec.Stateful, next.Spec.Hooks.BeforeRollout = 1, stateful, nil
	next.Spec.Sealed = map[string][]byte{"KEY": []byte("web/KEY=" + secret)}
	return next
}

func withHookAndSecret(generation uint64, release, secret string) message.Intent {
	next := withSecret(generation, release, secret, false)
	next.Spec.Hooks = intent(generation, release).Spec.Hooks
	return next
}

func TestNewSecretsRunOnADiskThatTakesNoWrites(t *testing.T) {
	t.Parallel()
	for _, stateful := range []bool{false, true} {
		for _, exits := range []bool{false, true} {
			t.Run(fmt.Sprint("stateful=", stateful, ",exits=", exits), func(t *testing.T) {
				s := newSite(t, 1, 1)
				s.install(withSecret(1, "v1", "first secret", stateful))
				old := s.instances(web)[0]
				s.machines[0].Disk().SetFull(true)
				s.deploy(withSecret(2, "v2", "second secret", stateful))
				if s.Run(time.Second); exits && slices.Contains(s.instances(web), old) {
					s.crashInstance(old)
				}
				s.expect(2, message.Running)
				s.expectRunning("v2")
				equal(t, "the secret", s.instances(web)[0].Env["KEY"], "second secret")
			})
		}
	}
}

func TestAHookWithNewSecretsBeginsThoughEachSyncTakesTwelveSeconds(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(withSecret(1, "v1", "first secret", false))
	s.machines[0].Disk().SetSyncTime(12 * time.Second)
	s.install(withHookAndSecret(2, "v2", "second secret"))
	s.expectRunning("v2")
}

func TestAnInstanceThatOutlastsNewSecretsRestartsAloneWithItsOwn(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(withSecret(1, "v1", "first secret", false))
	m, old := s.machines[0], s.instances(web)[0]
	s.deploy(withHookAndSecret(2, "v2", "second secret"))
	s.await("the hook", func() bool { return len(m.programs) == 2 })
	m.unprepared = syscall.EIO
	s.Run(time.Hour)
	s.deploy(withSecret(3, "v1", "first secret", false))
	s.Run(time.Second)
	m.unprepared = nil
	s.expect(3, message.Running)
	equal(t, "the instance", s.instances(web)[0].ID, old.ID)

	for _, c := range s.controllers {
		c.PowerOff()
	}
	s.Run(time.Minute)
	m.exit(old.ID, 0, "exit status 1")
	s.await("restart", func() bool { return s.running() == "v1" && s.instances(web)[0] != old })
	equal(t, "the secret", s.instances(web)[0].Env["KEY"], "first secret")
}

func TestNewSecretsLeaveEveryReplicaUpThoughOneDiskTakesNoWrites(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{3, 4} {
		s := newSite(t, 1, machines)
		first, second := withSecret(1, "v1", "first secret", false), withSecret(2, "v2", "second secret", false)
		first.Spec.Replicas, second.Spec.Replicas = 3, 3
		s.install(first)
		full := s.host(0)
		full.Disk().SetFull(true)
		s.fewest = 3
		s.deploy(second)
		s.Run(2 * time.Hour)
		if len(s.instances(web)) != 3 || s.fewest < 2 {
			t.Fatalf("%d machines run %q, and at worst %d were healthy", machines, s.running(), s.fewest)
		}
		full.Disk().SetFull(false)
		s.expect(2, message.Running)
		s.expectRunning("v2 v2 v2")
	}
}

// shownAfterAReboot is what a log would keep of the first secret, once others have followed it.
func shownAfterAReboot(t *testing.T, others uint64) string {
	s := newSite(t, 1, 1)
	s.install(withSecret(1, "v", "first secret", false))
	for generation := range others {
		s.install(withSecret(2+generation, "v", fmt.Sprint("later secret ", generation), false))
	}
	s.machines[0].powerOff()
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	return string(s.instances(web)[0].Mask().Apply([]byte("first secret"), 0))
}

func TestTheSecretBeforeIsStillMaskedAfterAReboot(t *testing.T) {
	t.Parallel()
	equal(t, "what the log shows", shownAfterAReboot(t, 1), "***")
}

func TestTheSecretFromBeforeARemovalIsStillMaskedAfterAReboot(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(withSecret(1, "v", "first secret", false))
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	s.machines[0].powerOff()
	s.machines[0].Host.Start()
	s.install(withSecret(3, "v", "second secret", false))
	equal(t, "what the log shows", string(s.instances(web)[0].Mask().Apply([]byte("first secret"), 0)), "***")
}

func TestASecretOfTwoGenerationsAgoIsMaskedAfterAReboot(t *testing.T) {
	t.Parallel()
	equal(t, "what the log shows", shownAfterAReboot(t, 2), "***")
	equal(t, "what the log shows of the oldest set", shownAfterAReboot(t, order.FormerSecrets), "***")
}

func TestDeploysThatKeepTheirSecretsPushNoFormerOneOut(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(withSecret(1, "v", "first secret", false))
	for generation := range uint64(2 * order.FormerSecrets) {
		s.install(withSecret(2+generation, fmt.Sprint("v", generation), "second secret", false))
	}
	s.machines[0].powerOff()
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	equal(t, "what the log shows", string(s.instances(web)[0].Mask().Apply([]byte("first secret"), 0)), "***")
}

func TestAPurgeForgetsTheFormerSecrets(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(withSecret(1, "v", "first secret", false))
	s.install(withSecret(2, "v", "second secret", false))
	s.send(message.Intent{App: web, Generation: 3, Remove: true, Purge: true})
	s.expect(3, message.Removed)
	equal(t, "the sets that are kept", len(s.leader().apps[web].Record.Former), 0)
}

func TestFormerSecretsOutlastTheControllersDisks(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(withSecret(1, "v", "first secret", false))
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	s.wipeControllers()
	for _, m := range s.machines {
		m.powerOff()
		m.Host.Start()
		s.Run(time.Minute)
	}
	s.install(withSecret(3, "v", "second secret", false))
	equal(t, "what the log shows", string(s.instances(web)[0].Mask().Apply([]byte("first secret"), 0)), "***")
}
