package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/inflate"
	"lodestar/internal/content/release"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func init() { register(newSign) }

const anySigner = "a signer's SSH key, or the fleet's authority.key"

func newSign(term *terminal) *cobra.Command {
	var key signingKey
	var artifact string
	command := &cobra.Command{
		Use: "sign FILE --key KEY", Short: "Sign an app file and its release, with no link to the ground", GroupID: groupApps, Args: cobra.ExactArgs(1),
		Example: `  lodestar sign dist/upgrade.yaml --key ~/.ssh/ops`,
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := spec.ReadAppToSign(args[0])
			if err != nil {
				return err
			}
			releases, err := releasesToSign(cmd, args[0], file, artifact)
			if err != nil {
				return err
			}
			statement, err := key.sign(buildOf(api.DeployOf(file), releases, slices.Collect(maps.Keys(file.Spec.Secrets))))
			if err != nil {
				return err
			}
			if err := config.WriteSignature(args[0], statement); err != nil {
				return err
			}
			path := config.SignaturePath(args[0])
			return term.print(map[string]any{"app": file.Metadata.Name, "releases": releases, "signature": path}, func(w io.Writer) {
				fmt.Fprintf(w, "Signed release %v of %s. Keep %s beside the file, where deploy and apply find it.\n", releases[0].Short(), file.Metadata.Name, plain(path))
			})
		},
	}
	key.bind(command, anySigner)
	command.Flags().StringVar(&artifact, "artifact", "", "a directory or an archive, in place of the spec's")
	return command
}

func buildOf(deploy api.Submission, releases []digest.Sum, secrets []string) signing.Claim {
	build := signing.NewBuild(deploy.App, releases, deploy.Spec, secrets)
	if deploy.App == spec.SelfApp {
		build.Signed = time.Now().Unix()
	}
	return signing.Claim{Build: &build}
}

// releasesToSign lists each that a deploy of the file may make, for any cluster.
func releasesToSign(cmd *cobra.Command, path string, file spec.AppFile, artifact string) (releases []digest.Sum, _ error) {
	file.Spec.Artifact = cmp.Or(artifact, file.Spec.Artifact)
	if field := file.OwnBuild(); field != "" {
		return nil, exit.BadInput.Errorf("%s: %s is filled in for each cluster, and signed as filled; sign it as you deploy, with `lodestar deploy --key`", path, field)
	}
	sources := slices.Sorted(maps.Values(file.Spec.Artifacts))
	switch one := file.Spec.Artifact; {
	case one != "":
		sources = []string{one}
	case !file.Spec.Release.IsZero():
		return []digest.Sum{file.Spec.Release}, nil
	case len(sources) == 0:
		return nil, exit.BadInput.Errorf("%s: spec.artifact is needed, unless --artifact gives one", path)
	}
	for _, source := range sources {
		if strings.HasPrefix(source, spec.RegistryPrefix) {
			return nil, exit.BadInput.Errorf("the release of %s depends on each cluster's processors; sign it as you deploy, with `lodestar deploy --key`", source)
		}
		if within(source, path) {
			return nil, exit.BadInput.Errorf("%s is inside its own artifact, so a signature beside it would change the release; move it out, or use `lodestar deploy --key`", path)
		}
		opened, err := release.Open(cmd.Context(), source)
		if err != nil {
			return nil, blame(err)
		}
		inflated, err := inflate.Images(cmd.Context(), file.Spec.Runtime, opened.Manifest, opened)
		if err := errors.Join(err, opened.Close()); err != nil {
			return nil, blame(err)
		}
		releases = append(releases, slices.Compact([]digest.Sum{opened.ID(), inflated.ID()})...)
	}
	return releases, nil
}

func within(dir, path string) bool {
	dir, _ = filepath.Abs(dir) // it fails only with no working directory, where nothing could be read
	path, _ = filepath.Abs(path)
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}

// sign gives a deploy the signature that its fleet requires: a new one if there is a key, and otherwise
// the one beside its file. With neither, the ground words the refusal. It signs only releases that were
// read here or named in the file, since a stolen ground could name any.
func (d *preparedDeploy) sign(path string, key signingKey) error {
	if d.submission.Spec.SignedAs() == "" {
		return nil
	}
	keys, err := d.client.Keys(d.ctx, "")
	if api.KindOf(err) == api.NotFound || err == nil && !slices.Contains(keys.Signed, d.submission.Spec.SignedAs()) {
		return nil
	} else if err != nil {
		return err
	}
	var statement signing.Statement
	if key.path() != "" && !d.submission.Reuses() {
		var claim signing.Claim
		if claim, err = d.toSign(); err == nil {
			statement, err = key.sign(claim)
		}
	} else if statement, err = config.ReadSignature(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	d.submission.Signature = wire.Encode(statement)
	return err
}

func (d *preparedDeploy) toSign() (signing.Claim, error) {
	if d.sources.ownBuild != "" || d.sources.namesCluster() {
		return d.treeToSign()
	}
	releases := []digest.Sum{d.submission.Release}
	for _, artifact := range d.artifacts {
		releases = append(releases, artifact.ID())
	}
	for _, artifact := range d.fixes {
		releases = append(releases, artifact.ID())
	}
	return buildOf(d.submission, slices.DeleteFunc(releases, digest.Sum.IsZero), d.sources.secrets), nil
}
