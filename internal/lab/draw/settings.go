package draw

import (
	"strings"
	"time"

	"lodestar/internal/lab/usage"
)

// nextSettings changes a few keys, as people do, and usually mends what was broken.
func (c *commandDrawer) nextSettings(s usage.Settings) usage.Settings {
	if c.chance(0.8) {
		s.Program = ""
		if s.Hook == usage.Fails {
			s.Hook = usage.Quick
		}
		if s.Zone == "nowhere" {
			s.Zone = ""
		}
	}
	keys := strings.Fields(c.keys)
	for range c.between(0, max(3, len(keys)/2)) {
		c.change(&s, pick(c.drawer, keys...))
	}
	return s
}

func (c *commandDrawer) change(s *usage.Settings, key string) {
	d := c.drawer
	switch key {
	case "replicas":
		s.Replicas = pick(d, 1, 1, 2, 2, 3, 4, usage.All)
	case "zone":
		s.Zone = pick(d, "", "even", "even", "odd", "odd", "nowhere")
	case "port":
		s.Port = pick(d, 0, 80, 80, 443)
	case "flaw":
		s.Program = pick(d, "", usage.Sick, usage.Fails, usage.Slow)
	case "hook":
		s.Hook = pick(d, "", usage.Quick, usage.Quick, usage.Slow, usage.Fails)
	case "maxUnavailable":
		s.MaxUnavailable = d.between(1, 3)
	case "maxSurge":
		s.MaxSurge, s.Stateful, s.Port = pick(d, 0, 1, 1, 2), false, 0
	case "minHealthy":
		s.MinHealthy = d.span(time.Second, 4*time.Minute)
	case "probation":
		s.Probation, s.Rule = pick(d, 0, d.span(5*time.Minute, 2*time.Hour), d.span(time.Hour, 2*time.Hour)), d.chance(0.7)
	case "late-flaw":
		s.Program = pick(d, "", usage.Leaks, usage.Errs)
	case "kind":
		s.Job, s.Every = d.chance(0.6), pick(d, 0, 0, 10, 30)
	case "onSilence":
		s.Job, s.Every, s.WaitsOnSilence = true, pick(d, 10, 30), !s.WaitsOnSilence
	case "override":
		s.Override = usage.Override{Cluster: pick(d, d.clusters...).name, Replicas: d.IntN(4), Zone: pick(d, "", "even", "odd")}
	default:
		flag := map[string]*bool{
			"stateful": &s.Stateful, "onUnknown": &s.FailsOnUnknown, "onFailure": &s.HoldsOnFailure, "secret": &s.Secret,
			"needs": &s.Needs, "discover": &s.Discover, "kubernetes": &s.Kubernetes, "container": &s.Container, "furnished": &s.Furnished,
		}[key]
		*flag = !*flag
	}
}

// validated drops the keys that the ground would refuse beside the others.
func validated(s usage.Settings) usage.Settings {
	if s.Kubernetes {
		s.Job, s.Stateful, s.Discover, s.Furnished, s.Container = false, false, false, false, false
	}
	if s.Job || s.Kubernetes {
		s.Replicas, s.Override.Replicas, s.Port, s.Hook = 1, 0, 0, ""
	}
	if s.Job || s.Kubernetes {
		s.Probation = 0
		if s.Program == usage.Leaks || s.Program == usage.Errs {
			s.Program = ""
		}
	}
	if s.Job || s.Kubernetes || s.Stateful || s.Port != 0 {
		s.MaxSurge = 0
	}
	s.Rule = s.Rule && s.Probation > 0
	if s.Job && s.Program == usage.Sick {
		s.Program = usage.Fails
	}
	if !s.Job {
		s.Every = 0
	}
	s.WaitsOnSilence = s.WaitsOnSilence && s.Every > 0
	if s.Stateful && s.Replicas == usage.All {
		s.Replicas = 3
	}
	return s
}
