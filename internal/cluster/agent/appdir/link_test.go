package appdir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/platform/loop/looptest"
)

func TestAPurgeOfDataBehindALinkWaitsForAPerson(t *testing.T) {
	for _, place := range []string{"data/db", "aside/db/1/data"} {
		purgeBehindALink(t, place)
	}
}

func purgeBehindALink(t *testing.T, place string) {
	t.Helper()
	l, elsewhere := looptest.New(t, 1), t.TempDir()
	s, err := Open(l, t.TempDir(), "", nil)
	if err != nil {
		t.Fatal(err)
	}
	link := s.Path(filepath.Split(place))
	if err := errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.WriteFile(filepath.Join(elsewhere, "rows"), nil, 0o600), os.Symlink(elsewhere, link)); err != nil {
		t.Fatal(err)
	}
	purge := func() error {
		var results []error
		s.Purge("db", func(err error) { results = append(results, err) })
		l.Await(func() bool { return results != nil })
		return results[0]
	}
	if err := purge(); err == nil || !strings.Contains(err.Error(), link+" is a link") {
		t.Fatalf("with the data still there, the purge gave %v", err)
	}
	if err := errors.Join(os.Remove(filepath.Join(link, "rows")), os.Remove(link), purge()); err != nil {
		t.Error(err)
	}
}
