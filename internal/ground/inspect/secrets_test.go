package inspect_test

import (
	"strings"
	"testing"

	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/ground/inspect"
	"lodestar/internal/protocol/spec"
)

func TestASecretsOwnFileIsNotShipped(t *testing.T) {
	secrets := spec.Secrets{"DB": "swordfish", "ON": "1", "EMPTY": ""}
	for content, refused := range map[string]bool{"swordfish": true, "\ufeffswordfish\r\n": true, "swordfisk\n": false, "1\n": false, "": false} {
		var store releasetest.Memory
		chunks, _ := release.Split([]byte(content), &store)
		manifest, err := release.New([]release.Entry{{Path: "password", Chunks: chunks}})
		if err != nil {
			t.Fatal(err)
		}
		err = inspect.Secrets(secrets, manifest, &store)
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), `"password" holds the secret DB`) {
			t.Errorf("%q: %v", content, err)
		}
	}
}

func TestASecretAmongOtherSettingsIsNamed(t *testing.T) {
	var store releasetest.Memory
	chunks, _ := release.Split([]byte("MODE=live\nKEY=swordfish\n"), &store)
	manifest, err := release.New([]release.Entry{{Path: ".env", Chunks: chunks}})
	if err != nil {
		t.Fatal(err)
	}
	secrets := spec.Secrets{"KEY": "swordfish", "OTHER": "barracuda", "MODE": "live"}
	notes, err := inspect.NoteSecrets(secrets, manifest, &store)
	if err != nil || len(notes) != 1 || !strings.Contains(notes[0], `".env" holds the secret KEY`) || strings.Contains(notes[0], "swordfish") {
		t.Errorf("%q, %v", notes, err)
	}
	if err := inspect.Secrets(secrets, manifest, &store); err != nil {
		t.Error(err)
	}
}
