package media

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
)

type shelf struct {
	releasetest.Memory
	manifests []*release.Manifest
}

func (s *shelf) Manifest(id digest.Sum) (*release.Manifest, error) {
	return s.manifests[slices.IndexFunc(s.manifests, func(m *release.Manifest) bool { return m.ID() == id })], nil
}

func (s *shelf) Commit(m *release.Manifest) error {
	s.manifests = append(s.manifests, m)
	for _, chunk := range m.Chunks() {
		if _, err := s.Append(nil, chunk); err != nil {
			return err
		}
	}
	return nil
}

// wrap stands in for both sealing and unsealing.
func wrap(_ string, key []byte) ([]byte, error) { return message.PatchKey{1}.Crypt(0, key), nil }

func decrypting(unseal Unseal) func(*Reader) error {
	return func(file *Reader) error { return file.Decrypt(unseal) }
}

// sample has two releases that hold the same bytes under different names.
func sample(t testing.TB, size int, encrypted bool) (Label, []byte) {
	source, data := &shelf{}, make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	label := Label{To: 7, Site: "mars", Notices: [][]byte{[]byte("sealed")}}
	for _, name := range []string{"one", "two"} {
		chunks, _ := release.Split(data, source)
		m, _ := release.New([]release.Entry{{Path: name, Chunks: chunks}})
		source.manifests, label.Releases = append(source.manifests, m), append(label.Releases, m.ID())
	}
	if encrypted {
		_ = label.Encrypt(wrap)
	}
	var file bytes.Buffer
	if err := Write(t.Context(), &file, label, source); err != nil {
		t.Fatal(err)
	}
	return label, file.Bytes()
}

func TestAFileHoldsEachChunkOnce(t *testing.T) {
	const size = 9_000_000
	label, file := sample(t, size, false)
	reader, err := NewReader(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	var sink shelf
	if err := reader.Unload(t.Context(), &sink); err != nil || len(sink.manifests) != 2 || sink.manifests[1].ID() != label.Releases[1] || len(file) > size*101/100 {
		t.Fatalf("%d releases from %d bytes: %v", len(sink.manifests), len(file), err)
	}
}

func TestAnEncryptedFileIsCheckedByAnyoneAndReadOnlyWithItsKey(t *testing.T) {
	const size = 3 * frameSize
	label, file := sample(t, size, true)
	content := make([]byte, 32)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if _, clear := sample(t, size, false); !bytes.Contains(clear, content) || bytes.Contains(file, content) || bytes.Contains(file, label.Releases[0][:]) {
		t.Fatal("the encrypted file shows what it holds")
	}
	if _, contents, err := Check(t.Context(), bytes.NewReader(file), Any); err != nil || contents.Releases != 2 {
		t.Fatalf("without the key: %+v, %v", contents, err)
	}
	stranger := func(string, []byte) ([]byte, error) { return nil, errors.New("not for this site") }
	if _, err := Deliver(t.Context(), bytes.NewReader(file), t.TempDir(), decrypting(stranger)); !errors.Is(err, ErrWrongSite) {
		t.Fatalf("with another key: %v", err)
	}
	var sink shelf
	reader, _ := NewReader(bytes.NewReader(file))
	if err := errors.Join(reader.Decrypt(wrap), reader.Unload(t.Context(), &sink)); err != nil || len(sink.manifests) != 2 || !slices.Equal(reader.Releases, label.Releases) {
		t.Fatalf("%d releases: %v", len(sink.manifests), err)
	}
}

func TestNothingIsDeliveredFromABadFile(t *testing.T) {
	t.Run("clear", func(t *testing.T) { deliverBadFiles(t, false) })
	t.Run("encrypted", func(t *testing.T) { deliverBadFiles(t, true) })
}

func deliverBadFiles(t *testing.T, encrypted bool) {
	_, file := sample(t, 200, encrypted)
	data := t.TempDir()
	deliver := func(file []byte) error {
		_, err := Deliver(t.Context(), bytes.NewReader(file), data, decrypting(wrap))
		if _, _, keyless := Check(t.Context(), bytes.NewReader(file), Any); !errors.Is(keyless, ErrDamaged) {
			t.Fatalf("a check without the key gives %v", keyless)
		}
		return err
	}
	for at := range file {
		if err := deliver(file[:at]); !errors.Is(err, ErrDamaged) {
			t.Fatalf("cut at %d of %d: %v", at, len(file), err)
		}
		changed := slices.Clone(file)
		changed[at] ^= 0x80
		if err := deliver(changed); !errors.Is(err, ErrDamaged) {
			t.Fatalf("changed at %d: %v", at, err)
		}
	}
	if _, err := Deliver(t.Context(), bytes.NewReader(file), data, For(keys.Private{Node: 8}, keys.Own{}, message.Charter{})); !errors.Is(err, ErrWrongSite) {
		t.Fatal(err)
	}
	if err := deliver([]byte(magic + "\x03")); !strings.Contains(err.Error(), "format 3") {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(filepath.Join(data, inboxName)); len(left) > 0 {
		t.Fatalf("the inbox holds %v", left)
	}
}

func FuzzReader(f *testing.F) {
	for _, encrypted := range []bool{false, true} {
		_, file := sample(f, 200, encrypted)
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		reader, err := NewReader(bytes.NewReader(file))
		if err == nil {
			err = reader.Decrypt(wrap)
		}
		if err == nil {
			err = reader.Unload(t.Context(), &shelf{})
		}
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrWrongSite) {
			t.Fatal(err)
		}
	})
}
