package config

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAKubeconfigIsHiddenWithWhateverMayReplaceIt(t *testing.T) {
	dir := t.TempDir()
	staged, linked := filepath.Join(dir, "staged"), filepath.Join(dir, "linked")
	for _, err := range []error{
		os.Mkdir(staged, 0o700), os.Mkdir(linked, 0o700), os.WriteFile(staged+"/v1", nil, 0o600), os.Symlink(staged+"/v1", linked+"/config"),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if got := withSuccessors(linked + "/config"); !slices.Contains(got, staged) || !slices.Contains(got, linked) {
		t.Errorf("hidden: %v", got)
	}
	if got := withSuccessors("/etc/absent-kubeconfig"); !slices.Equal(got, []string{"/etc/absent-kubeconfig"}) {
		t.Errorf("hidden: %v", got)
	}
}
