package ground

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	lt "lodestar/internal/ground/ledger/ledgertest"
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
