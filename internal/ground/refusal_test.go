package ground

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

func (s *trio) aFollower() *member {
	return s.members[(slices.Index(s.members, s.leader())+1)%len(s.members)]
}

// One copy has been examined, and waits for its release. The fleet then changes, so that another replica refuses a second copy by itself.
func TestARequestThatOneReplicaRefusesIsSavedByNoOther(t *testing.T) {
	deploy := lt.Deploy(1, "a")
	deploy.RequestID, deploy.Spec.Env = "once", map[string]string{"RING": "$(LODESTAR_LABEL_RING)"}
	for name, send := range map[string]func(*Ground, func(error)){
		"a deploy": func(g *Ground, done func(error)) {
			g.Submit(lt.Admin, deploy, func(_ api.Saved, err error) { done(err) })
		},
		"a change": func(g *Ground, done func(error)) {
			g.SaveChange(lt.Admin, api.Change{RequestID: "once", Members: []api.Member{{Submission: deploy}}}, func(_ api.SavedChange, err error) { done(err) })
		},
	} {
		s, fleet := newTrio(t, 3), lt.Fleet()
		var secured func(error)
		var first, second error
		s.leader().secure = func(_ digest.Sum, done func(error)) { secured = done }
		send(s.leader().ground, func(err error) { first = err })
		s.Run(time.Second)
		fleet.Clusters[0].Labels = nil
		s.commit(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Fleet: fleet}})
		send(s.aFollower().ground, func(err error) { second = err })
		s.Run(time.Second)
		secured(nil)
		s.Run(time.Second)

		if saved := s.leader().ground.ledger.Latest(lt.App); api.KindOf(first) != api.Invalid || api.KindOf(second) != api.Invalid || saved != 0 {
			t.Errorf("%s: the answers are %v and %v, and generation %d is saved", name, first, second, saved)
		}
		if _, audited := errors.AsType[Audited](second); audited {
			t.Errorf("%s: the refusal would be left out of the audit log", name)
		}
	}
}

func TestAFollowerSavesADeployThatNoEntryHolds(t *testing.T) {
	const each = 30_000
	s := newTrioAt(t, 3, level.Fourth) // which has a spec for each target in the command
	deploy := lt.Deploy(1, s.widen(replica.MaxCommand/each+1)...)
	deploy.Spec.Env = map[string]string{"SETTING": strings.Repeat("x", each)}
	deploy.Spec.Overrides = []spec.Override{{Clusters: deploy.Targets.Clusters[:1], Env: map[string]string{"LOG": "debug"}}}
	err := errors.New("there is no answer")
	s.aFollower().ground.Submit(lt.Admin, deploy, func(_ api.Saved, answer error) { err = answer })
	if s.Run(time.Minute); err != nil {
		t.Error(err)
	}
}

func TestAChangeHoldsOneAppOnEverySiteOfAnyFleet(t *testing.T) {
	s := newTrio(t, 3)
	names := s.widen(api.MaxChangePairs + 1)
	c := changing{Ground: s.leader().ground, Change: api.Change{Members: []api.Member{{Submission: lt.Deploy(1, names...)}}}}
	if refusal := c.listMembers(); refusal != nil {
		t.Error(refusal)
	}
}
