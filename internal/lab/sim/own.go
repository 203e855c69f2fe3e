package sim

import (
	"lodestar/api"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/spec"
)

const ownFile = "cluster.conf"

// secretOn is the value that a deploy gives one cluster, if it has a secret.
func secretOn(deploy *usage.Given, cluster string) string {
	if deploy.Settings.Own {
		return play.Secret(deploy.App+" on "+cluster, deploy.Version)
	}
	return play.Secret(deploy.App, deploy.Version)
}

// fileOn is the text of ownFile that a deploy gives one cluster, or empty.
func fileOn(deploy *usage.Given, cluster string) string {
	if deploy.Settings.Own && !deploy.Settings.Kubernetes {
		return cluster
	}
	return ""
}

// addOwnValues leaves the common secret in, which no cluster may then be given.
func addOwnValues(submission *api.Submission, deploy *usage.Given, clusters []spec.Cluster) {
	if !deploy.Settings.Own {
		return
	}
	submission.ClusterSecrets = spec.ClusterSecrets{}
	for _, cluster := range clusters {
		submission.ClusterSecrets[cluster.Name] = spec.Secrets{play.SecretEnv: secretOn(deploy, cluster.Name)}
		if text := fileOn(deploy, cluster.Name); text != "" {
			submission.Spec.Overrides = append(submission.Spec.Overrides, spec.Override{Clusters: []string{cluster.Name}, Files: map[string]spec.File{ownFile: {Text: text}}})
		}
	}
}

// addComposeKeys gives a container what a converted Compose project has.
func addComposeKeys(app *spec.App, s usage.Settings) {
	if !s.Composed || app.Runtime != spec.Container {
		return
	}
	if !app.Job {
		app.Args, app.Command = app.Command, nil
	}
	app.WorkingDir, app.Hosts = "/srv", map[string]string{"plc": "127.0.0.7"}
	if app.Stateful {
		app.Volumes = append(app.Volumes, spec.Volume{Path: "/data"})
	}
	if !app.Job && app.Rollout.MaxSurge == 0 {
		app.Publish = []spec.Publication{{Port: 8080, To: 80}}
	}
}
