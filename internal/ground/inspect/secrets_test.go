package inspect_test

import (
	"fmt"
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
		err = inspect.Secrets(secrets, nil, manifest, &store)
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
	notes, err := inspect.NoteSecrets(secrets, nil, manifest, &store)
	if err != nil || len(notes) != 1 || !strings.Contains(notes[0], `".env" holds the secret KEY`) || strings.Contains(notes[0], "swordfish") {
		t.Errorf("%q, %v", notes, err)
	}
	if err := inspect.Secrets(secrets, nil, manifest, &store); err != nil {
		t.Error(err)
	}
}

func TestNoClusterIsShippedAnothersSecret(t *testing.T) {
	var store releasetest.Memory
	chunks, _ := release.Split([]byte("key of ship-1234\n"), &store)
	manifest, err := release.New([]release.Entry{{Path: "ship-1234", Chunks: chunks}})
	if err != nil {
		t.Fatal(err)
	}
	own := spec.ClusterSecrets{}
	for i := range 2000 {
		own[fmt.Sprintf("ship-%04d", i)] = spec.Secrets{"KEY": fmt.Sprintf("key of ship-%04d", i)}
	}
	if err := inspect.Secrets(nil, own, manifest, &store); err == nil || !strings.Contains(err.Error(), "the secret KEY of ship-1234,") {
		t.Error(err)
	}
}
