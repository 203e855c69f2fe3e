package ground

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/ledger/ahead"
	"lodestar/internal/protocol/spec"
)

// SendAhead has a build sent to its targets in idle time, or withdraws it. Its release must be in some replica's depot.
func SendAhead(g *Ground, caller api.Caller, build api.Build, done func(api.SentAhead, error)) {
	if err := build.Validate(); err != nil {
		g.loop.Post(func() { done(api.SentAhead{}, err) })
		return
	}
	admit(g, build.Deploy(), done, func(done func(api.SentAhead, error)) {
		s := &sending{g: g, caller: caller, build: build, done: done, command: ledger.SendingAhead{App: build.App, Withdraw: build.Withdraw}}
		g.read(s.begin)
	})
}

// sending is one call of SendAhead.
type sending struct {
	g       *Ground
	caller  api.Caller
	build   api.Build
	command ledger.SendingAhead
	answer  api.SentAhead
	done    func(api.SentAhead, error)
}

func (s *sending) fail(err error) { s.done(api.SentAhead{}, err) }

func (s *sending) begin(err error) {
	if err != nil {
		s.fail(err)
		return
	}
	clusters, refusal := s.check()
	if refusal != nil {
		s.fail(refusal)
		return
	}
	s.divide(clusters)
	switch {
	case len(s.command.Builds) == 0:
		s.done(s.answer, nil)
	case !s.build.Withdraw && !s.g.prospects.stock.roomy():
		s.fail(api.Errorf(api.Unavailable, "ground replica %d keeps the rest of its disk for deploys, and takes no build to send ahead", s.g.number()))
	case s.build.CheckOnly:
		s.done(s.answer, nil)
	case s.build.Withdraw:
		s.commit()
	default:
		deploy := &saving{g: s.g, caller: s.caller, submit: ledger.Submit{Submission: s.build.Deploy()}}
		deploy.run(func(err error) {
			if err != nil {
				s.fail(err)
				return
			}
			s.secure(0)
		}, findForeign, refuseForeign)
	}
}

// check asks what a deploy would of the caller and of the signature. It asks nothing of quotas, freezes or other apps.
func (s *sending) check() ([]string, *api.Error) {
	g, deploy := s.g, s.build.Deploy()
	clusters, unnamed := g.ledger.Targets(deploy)
	refusal := cmp.Or(s.caller.CheckTargets(deploy.App, clusters, deploy.Targets.Clusters), unnamed, g.ledger.Allows(ledger.Command{SendingAhead: &s.command}))
	if refusal != nil || s.build.Withdraw {
		return clusters, refusal
	}
	if refusal := cmp.Or(s.caller.CheckPrivilege(deploy.App, deploy.Spec, clusters), checkReleases(deploy, clusters)); refusal != nil {
		return nil, refusal
	}
	submit := ledger.Submit{Submission: deploy, Specs: map[string]spec.App{}}
	for _, name := range clusters {
		cluster, _ := g.ledger.Fleet().Cluster(name)
		submit.Specs[name] = deploy.Spec.For(name, cluster.Labels)
	}
	submit = g.derive(submit, clusters, func(cluster string, app *spec.App) { app.Derived = app.Derive(deploy.SecretNamesOn(cluster)...) })
	submit, refusal = g.approve(submit, clusters, false)
	s.command.SignedBy = submit.SignedBy
	return clusters, refusal
}

// divide gives each cluster that takes it to the command's build of its release.
func (s *sending) divide(clusters []string) {
	deploy, standing := s.build.Deploy(), ledger.BuildsAhead(s.g.ledger, s.build.App)
	s.answer = api.SentAhead{App: deploy.App, Version: deploy.Version}
	for _, name := range clusters {
		release, node := deploy.ReleaseFor(name), s.g.ledger.Fleet().Node(name)
		target := api.AheadTarget{Name: name}
		if !release.IsZero() {
			target.Release = release.String()
		}
		matches := func(b ahead.Build) bool { return b.IsFor(node) && (deploy.Release.IsZero() || b.Release == release) }
		if !s.build.Withdraw {
			target.Hindrance = s.hindrance(name, release)
		} else if !slices.ContainsFunc(standing, matches) {
			target.Hindrance = api.AheadUnknown
		}
		s.answer.Clusters = append(s.answer.Clusters, target)
		if !target.Kept() {
			continue
		}
		at := slices.IndexFunc(s.command.Builds, func(b ahead.Build) bool { return b.Release == release })
		if at < 0 {
			at, s.command.Builds = len(s.command.Builds), append(s.command.Builds, ahead.Build{Release: release, Version: deploy.Version})
		}
		s.command.Builds[at].Clusters = append(s.command.Builds[at].Clusters, node)
	}
}

func (s *sending) hindrance(name string, release digest.Sum) api.Hindrance {
	cluster, _ := s.g.ledger.Fleet().Cluster(name)
	switch pair := s.g.ledger.Pair(name, s.build.App); {
	case cluster.SendAhead == spec.Never, s.build.Spec.Rollout.SendAhead == spec.Never:
		return api.AheadOff
	case pair != nil && pair.Newest().Release == release:
		return api.AheadDeployed
	case !s.g.config.Node.CanSendAhead(cluster.Node):
		return api.AheadPaid
	}
	return ""
}

// secure puts the releases on two replicas and finds their sizes, from one of the command's builds on.
func (s *sending) secure(at int) {
	if at == len(s.command.Builds) {
		s.commit()
		return
	}
	build := &s.command.Builds[at]
	s.g.replicate(ledger.Submit{}, build.Release, func(_ ledger.Submit, err error) {
		if err != nil {
			s.fail(err)
			return
		}
		s.g.config.Depot.Measure(build.Release, nil, func(measured depot.Measured, err error) {
			if err != nil {
				s.fail(api.Errorf(api.Unavailable, "measuring release %s: %v", build.Release.Short(), err))
				return
			}
			build.Size = measured.Size
			s.secure(at + 1)
		})
	})
}

func (s *sending) commit() {
	request := ledger.NewRequest(s.caller, s.build.RequestID, s.build)
	s.g.propose(ledger.Command{Caller: &s.caller, Request: request, SendingAhead: &s.command}, func(_ uint64, err error) {
		if err != nil {
			s.fail(err)
			return
		}
		s.done(s.answer, nil)
	})
}
