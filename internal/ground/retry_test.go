package ground

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/spec"
)

func TestARetryIsKnownByItsSourceAndNotByTheReleasesMadeOfIt(t *testing.T) {
	s := newTrio(t, 3)
	sum := func(name string) digest.Sum { return digest.Of([]byte(name)) }
	deploy := func(source, forA, forB string) api.Submission {
		submission := lt.Deploy(1, "a", "b")
		if submission.RequestID, submission.Release = "build-41", sum(forA); forA != forB {
			submission.Releases = map[string]digest.Sum{"a": sum(forA), "b": sum(forB)}
		}
		for cluster, release := range map[string]string{"a": forA, "b": forB} {
			if release != source {
				submission.NoteSource(cluster, sum(source))
			}
		}
		return submission
	}
	first := s.save(deploy("image", "all", "all"))
	for _, retry := range [][2]string{{"amd64", "amd64"}, {"amd64", "arm64"}, {"inflated", "image"}, {"image", "image"}} {
		if got, err := s.submit(deploy("image", retry[0], retry[1])); got != first || err != nil {
			t.Errorf("as %v: generation %d, %v", retry, got, err)
		}
	}
	if _, err := s.submit(deploy("another", "all", "all")); api.KindOf(err) != api.Conflict {
		t.Errorf("another image under the same id: %v", err)
	}
}

func TestARetryMayHaveMoreClustersOwnValuesButNoOthers(t *testing.T) {
	s := newTrio(t, 3)
	deploy := func(version int, secret string, clusters ...string) api.Submission {
		submission := lt.Deploy(version)
		submission.Targets, submission.RequestID, submission.Choices = api.Targets{Labels: map[string]string{"ring": "canary"}}, "build-41", lt.Release(9)
		submission.OwnReleases, submission.Releases, submission.ClusterSecrets = true, map[string]digest.Sum{}, spec.ClusterSecrets{}
		for i, cluster := range clusters {
			submission.Releases[cluster], submission.ClusterSecrets[cluster] = lt.Release(version+10*i), spec.Secrets{"KEY": secret + cluster}
		}
		return submission
	}
	first := s.save(deploy(1, "key", "a"))
	if got, err := s.submit(deploy(1, "key", "a", "b")); got != first || err != nil {
		t.Errorf("after b has gained the label: generation %d, %v", got, err)
	}
	for name, other := range map[string]api.Submission{"artifact": deploy(2, "key", "a"), "secret": deploy(1, "new", "a")} {
		if _, err := s.submit(other); api.KindOf(err) != api.Conflict {
			t.Errorf("another %s under the same id: %v", name, err)
		}
	}
}

func TestARetryMayHaveMoreClustersOwnFixesButNoOthers(t *testing.T) {
	s := newTrio(t, 3)
	s.save(lt.Deploy(3, "a"))
	deploy := func(fix int, clusters ...string) api.Submission {
		submission := lt.Deploy(1)
		submission.Targets, submission.RequestID, submission.Choices = api.Targets{Labels: map[string]string{"ring": "canary"}}, "build-41", lt.Release(9)
		submission.OwnReleases, submission.Hotfix = true, &api.Hotfix{Releases: map[string]digest.Sum{}}
		for _, cluster := range clusters {
			submission.Hotfix.Releases[cluster] = lt.Release(fix)
		}
		return submission
	}
	first := s.save(deploy(2, "a"))
	if got, err := s.submit(deploy(2, "a", "b")); got != first || err != nil {
		t.Errorf("after b has gained the label: generation %d, %v", got, err)
	}
	if _, err := s.submit(deploy(3, "a")); api.KindOf(err) != api.Conflict {
		t.Errorf("another fix under the same id: %v", err)
	}
}
