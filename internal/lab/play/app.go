package play

import (
	"fmt"
	"strconv"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// What a lab app finds in its environment.
const (
	VersionEnv = "LAB_VERSION"
	BrokenEnv  = "LAB_BROKEN" // set if it must fail its health check
	// SecretEnv must hold the app's Secret if WantsSecretEnv is set.
	SecretEnv      = "LAB_SECRET"
	WantsSecretEnv = "LAB_WANTS_SECRET"
)

// Secret is the value that one version of an app is given.
func Secret(app string, version int) string { return fmt.Sprintf("the secret of %s %d", app, version) }

// Program is what the lab's apps run.
type Program struct {
	Command, Hook []string
	Health        spec.Health
}

// Preinstall is the deploy of an app's version 0. It is no line of ops.jsonl.
// It is routine, since an urgent release does not wait for carried media if a link is open.
func Preinstall(app *scenario.App) *scenario.Op {
	return &scenario.Op{Operator: "installer", Kind: scenario.Deploy, App: app.Name, Clusters: app.Preinstalled, Priority: message.Routine}
}

// Submission is the request for an op, the same at every attempt. release is
// a deploy's.
func (p Program) Submission(app *scenario.App, op *scenario.Op, release digest.Sum) api.Submission {
	submission := api.Submission{
		Action: api.Action(op.Kind), App: op.App, Targets: api.Targets{Clusters: op.Clusters},
		RequestID: fmt.Sprintf("lab-%s-%d", op.App, op.Line), Priority: &op.Priority, Abandon: op.Abandon, Purge: op.Purge,
	}
	if len(op.Waves) > 0 {
		submission.Waves = &api.Waves{}
		for _, wave := range op.Waves {
			submission.Waves.First = append(submission.Waves.First, api.Targets{Clusters: wave})
		}
	}
	if op.Kind != scenario.Deploy {
		return submission
	}
	wanted := spec.DefaultApp()
	wanted.Command, wanted.Health, wanted.Replicas = p.Command, p.Health, spec.Replicas(app.Replicas)
	wanted.Hooks.BeforeRollout, wanted.Hooks.OnUnknown = p.Hook, spec.Continue
	wanted.Rollout.Hotfix = app.Hotfix
	wanted.Env = map[string]string{VersionEnv: strconv.Itoa(op.Version)}
	if op.Broken {
		wanted.Env[BrokenEnv] = "1"
	}
	if op.Secret {
		submission.Secrets, wanted.Env[WantsSecretEnv] = spec.Secrets{SecretEnv: Secret(op.App, op.Version)}, "1"
	}
	if op.Staged > 0 {
		submission.NotBefore = scenario.Epoch.Add(op.At + op.Staged)
	}
	submission.Release, submission.Spec, submission.Required = release, wanted, op.Required
	return submission
}

// AnswerOf reads the ground's answer to a submission.
func AnswerOf(saved api.Saved, err error) Answer {
	switch kind := api.KindOf(err); {
	case err == nil:
		return Answer{Generation: saved.Generation}
	case api.Refused(err) || kind == api.Invalid || kind == api.NotFound:
		return Answer{Refusal: err.Error()}
	}
	return Answer{}
}

// ReadingOf fills in the part of a Reading that a status row gives.
func ReadingOf(status api.Status) Reading {
	reading := Reading{Cluster: status.Cluster, App: status.App}
	if o := status.Observed; o != nil {
		reading.Generation, reading.State, reading.Observed = o.Generation, o.State, o.Time
	}
	return reading
}
