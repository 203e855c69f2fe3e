package pull

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/image"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/content/release/releasetest"
)

func build(architecture string) it.Image {
	return it.Image{Architecture: architecture, Layers: [][]byte{it.Layer(it.File("base", "shared")), it.Layer(it.File("program", architecture))}}
}

var registry = it.Registry("1", build("amd64"), build("arm64"))

// serve gives a registry's address. No login is saved for it.
func serve(t *testing.T, handler http.HandlerFunc) string {
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func take(t *testing.T, name string, architectures ...string) ([]*image.Image, error) {
	store := &releasetest.Memory{}
	found, err := Open(t.Context(), name, store)
	if err != nil {
		return nil, err
	}
	m, err := found.Release(t.Context(), architectures)
	if err != nil {
		return nil, err
	}
	return image.Check(filetree.Release(m, store), []string{"/program"})
}

func TestOnlyTheWantedPlatformsAreTaken(t *testing.T) {
	address := serve(t, registry)
	all, err := take(t, address+"/web:1")
	if err != nil || len(all) != 2 {
		t.Fatalf("%d images: %v", len(all), err)
	}
	pinned := address + "/web@" + all[0].Digests[1].String()
	if one, err := take(t, pinned, "arm64"); err != nil || len(one) != 1 || one[0].Config.Architecture != "arm64" {
		t.Errorf("%v: %v", one, err)
	}
	for name, want := range map[string]string{"/web:1": "no build for linux/riscv64, only for [amd64, arm64]", "/web:2": "no such image in the registry", "/Web:1": "lowercase"} {
		if _, err := take(t, address+name, "riscv64"); !errors.Is(err, ErrBadName) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASavedLoginIsUsed(t *testing.T) {
	address := serve(t, func(w http.ResponseWriter, r *http.Request) {
		_, password, _ := r.BasicAuth()
		switch {
		case r.URL.Path == "/token" && password == "sesame":
			fmt.Fprint(w, `{"token": "granted"}`)
		case r.Header.Get("Authorization") == "Bearer granted":
			registry(w, r)
		default:
			w.Header().Set("WWW-Authenticate", fmt.Sprintf(`Bearer realm="http://%s/token",service="test"`, r.Host))
			w.WriteHeader(http.StatusUnauthorized)
		}
	})
	if _, err := take(t, address+"/web:1"); err == nil || !strings.Contains(err.Error(), "docker login "+address) {
		t.Errorf("with no login: %v", err)
	}
	logins := fmt.Appendf(nil, `{"auths": {%q: {"auth": %q}}}`, address, base64.StdEncoding.EncodeToString([]byte("me:sesame")))
	if err := os.WriteFile(filepath.Join(os.Getenv("DOCKER_CONFIG"), "config.json"), logins, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := take(t, address+"/web:1"); err != nil {
		t.Error(err)
	}
}

// spoiling changes what the registry sends of its blobs.
func spoiling(spoil func(w http.ResponseWriter, r *http.Request, body []byte)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.URL.Path, "/blobs/") {
			registry(w, r)
			return
		}
		answer := httptest.NewRecorder()
		registry(answer, r)
		w.Header().Set("Content-Length", fmt.Sprint(answer.Body.Len()))
		spoil(w, r, answer.Body.Bytes())
	}
}

func TestADownloadThatIsCutIsMadeAgain(t *testing.T) {
	var blobs atomic.Int32
	address := serve(t, spoiling(func(w http.ResponseWriter, _ *http.Request, body []byte) {
		if blobs.Add(1) <= 2 {
			body = body[:10]
		}
		_, _ = w.Write(body)
	}))
	if _, err := take(t, address+"/web:1"); err != nil {
		t.Error(err)
	}
}

// refusing is an address at which nothing listens. It stays bound, so that no other test can be given it.
func refusing(t *testing.T) string {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { syscall.Close(fd) })
	unbound := syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}})
	bound, err := syscall.Getsockname(fd)
	if err := errors.Join(unbound, err); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
}

func TestEachFailureIsNamed(t *testing.T) {
	untrusted := httptest.NewTLSServer(registry)
	defer untrusted.Close()
	for want, address := range map[string]string{
		"cannot reach the registry": refusing(t),
		"SSL_CERT_FILE":             untrusted.Listener.Addr().String(),
		"mismatched digest": serve(t, spoiling(func(w http.ResponseWriter, _ *http.Request, body []byte) {
			body[0]++
			_, _ = w.Write(body)
		})),
	} {
		if _, err := take(t, address+"/web:1"); err == nil || errors.Is(err, ErrBadName) || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q: %v", want, err)
		}
	}
	defer func(before time.Duration) { patience = before }(patience)
	patience = 300 * time.Millisecond
	stalling := serve(t, spoiling(func(w http.ResponseWriter, r *http.Request, body []byte) {
		_, _ = w.Write(body[:10])
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	if _, err := take(t, stalling+"/web:1"); err == nil || !strings.Contains(err.Error(), "timeout") {
		t.Errorf("from a registry that stalls: %v", err)
	}
}
