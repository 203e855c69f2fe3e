package api

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
)

// These name the parts of an App and of a Submission, for programs outside this module.
// The manual's reference of fields says what each means.
type (
	AppDocument    = spec.AppFile
	AppHealth      = spec.Health
	AppLogs        = spec.Logs
	AppMetrics     = spec.Metrics
	AppRollout     = spec.Rollout
	Box            = spec.Box
	Capability     = spec.Capability
	ClusterSecrets = spec.ClusterSecrets
	SecretSource   = spec.SecretSource
	Digest         = digest.Sum
	Duration       = spec.Duration
	ConfigFile     = spec.File
	Hooks          = spec.Hooks
	HotfixChoice   = spec.Hotfix
	SendAhead      = spec.SendAhead
	OnFailure      = spec.OnFailure
	OnSilence      = spec.OnSilence
	OnUnknown      = spec.OnUnknown
	Override       = spec.Override
	Portion        = spec.Portion
	Publication    = spec.Publication
	Replicas       = spec.Replicas
	Resources      = spec.Resources
	Restore        = spec.Restore
	RolloutWindow  = spec.Window
	Runtime        = spec.Runtime
	JobSchedule    = spec.Schedule
	Secrets        = spec.Secrets
	Needs          = spec.Needs
	Size           = units.Size
	Stop           = spec.Stop
	Volume         = spec.Volume
)

// These name what the ground adds to an App. A client does not set them.
type (
	AppDerived    = spec.Derived
	AppStamp      = spec.Stamp
	StampMatch    = spec.Match
	Architectures = spec.Architectures
	Generations   = spec.Generations
	GenerationRun = spec.Run
)

// AllMachines is replicas: all.
const AllMachines = spec.All

// Percent is a share of the replicas, for AppRollout.MaxUnavailable.
func Percent(n int) Portion { return spec.Percent(n) }

// ReadApp reads and checks an app file, with its secrets and files, for DeployOf.
func ReadApp(path string) (AppDocument, error) { return spec.ReadApp(path) }
