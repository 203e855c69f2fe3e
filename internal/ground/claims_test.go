package ground

import (
	"errors"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/spec"
)

func TestAKubernetesReleaseWithClaimsIsMarked(t *testing.T) {
	const set = "{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: db}, spec: "
	const deployment = "{apiVersion: apps/v1, kind: Deployment, metadata: {name: db}, spec: {template: {spec: {volumes: [{persistentVolumeClaim: "
	for text, want := range map[string]bool{
		set + "{}}":                           false,
		set + "{volumeClaimTemplates: [{}]}}": true,
		set + "{template: {spec: {volumes: [{persistentVolumeClaim: {}}]}}}}": true,
		"{apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: db}}": true,
		set + "{template: {spec: {volumes: [{hostPath: {path: /db}}]}}}}":     true,
		deployment + "{claimName: db}}]}}}}":                                  true,
		deployment + "{readOnly: true}}]}}}}":                                 false,
	} {
		s := newTrio(t, 3)
		var store releasetest.Memory
		chunks, splitErr := release.Split([]byte(text), &store)
		manifest, err := release.New([]release.Entry{{Path: "all.yaml", Mode: 0o644, Chunks: chunks}})
		if err := errors.Join(splitErr, err); err != nil {
			t.Fatal(err)
		}
		g, deploy := s.leader().ground, lt.Deploy(1, "a", "b")
		g.config.Open = func(digest.Sum) (*release.Manifest, release.Source, error) { return manifest, &store, nil }
		deploy.Spec.Runtime, deploy.Spec.Command = spec.Kubernetes, nil
		if saved, _ := g.ledger.Generation(lt.App, s.save(deploy)); saved.SpecOn("b").Derived.HasClaims != want {
			t.Errorf("%s: got %v", text, !want)
		}
	}
}
