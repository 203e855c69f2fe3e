package cli

import (
	"cmp"
	"context"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/operator/apply"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

func clusterNames(ctx context.Context, client *api.Client) apply.Fleet {
	return func() (names []string, _ error) {
		clusters, err := client.Clusters(ctx, api.Targets{})
		for _, cluster := range clusters {
			names = append(names, cluster.Name)
		}
		return names, err
	}
}

// readClusterSecrets gives a file the secrets of each of some clusters that its deploy targets.
func readClusterSecrets(file *spec.AppFile, targets api.Targets, clusters []api.Cluster) error {
	if file.ClusterSecrets == nil {
		return nil
	}
	labels := map[string]map[string]string{}
	for _, cluster := range clusters {
		if targets.Picks(cluster.Name, cluster.Labels) {
			labels[cluster.Name] = cluster.Labels
		}
	}
	if mistakes := file.ReadClusterSecrets(labels); len(mistakes) > 0 {
		return exit.BadInput.Wrap(apply.Join(mistakes))
	}
	return nil
}

// withClusterSecrets asks for a deploy's targets, if its file has secrets for each, and reads those.
func withClusterSecrets(ctx context.Context, client *api.Client, file spec.AppFile, deploy api.Submission, lacking *unready) (api.Submission, error) {
	if file.ClusterSecrets == nil {
		return deploy, nil
	}
	clusters, err := client.Clusters(api.WithPurpose(ctx, deploy), deploy.Targets)
	if lacking != nil && api.KindOf(err) == api.NotFound {
		err = nil
	}
	clusters = slices.DeleteFunc(clusters, func(cluster api.Cluster) bool {
		if lacking == nil {
			return false
		}
		err := readClusterSecrets(new(file), deploy.Targets, []api.Cluster{cluster})
		return err != nil && lacking.leavesOut(cluster.Name, err)
	})
	if err == nil {
		err = readClusterSecrets(&file, deploy.Targets, clusters)
	}
	deploy.ClusterSecrets = file.ClusterSecrets
	return deploy, err
}

// treeToSign has each target's release and settings as they are filled in.
func (d *preparedDeploy) treeToSign() (signing.Claim, error) {
	clusters, err := d.client.Clusters(d.ctx, d.submission.Targets)
	if err != nil {
		return signing.Claim{}, err
	} else if len(clusters) == 0 {
		return signing.Claim{}, errNoRole
	}
	releaseOf := func(artifacts api.Artifacts, cluster string) digest.Sum {
		if artifact := cmp.Or(artifacts[cluster], artifacts[""]); artifact != nil {
			return artifact.ID()
		}
		return digest.Sum{}
	}
	var leaves []digest.Sum
	for _, cluster := range clusters {
		release := cmp.Or(releaseOf(d.artifacts, cluster.Name), d.submission.Release)
		if release.IsZero() {
			return signing.Claim{}, api.Errorf(api.Conflict, "%s has become a target meanwhile; repeat the deploy", cluster.Name)
		}
		app := d.submission.Spec.For(cluster.Name, cluster.Labels)
		leaves = append(leaves, signing.Leaves(app, d.submission.SecretNamesOn(cluster.Name), release, releaseOf(d.fixes, cluster.Name))...)
	}
	return signing.Claim{Build: new(signing.NewTree(leaves).Build(d.submission.App))}, nil
}
