package image

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"time"

	"github.com/opencontainers/go-digest"
)

// Registry serves images by the pull half of the OCI distribution API. It knows
// no tags and lists nothing, so only who has an image's digest can get it.
type Registry func() []*Image

var pullPath = regexp.MustCompile(`^/v2/.+/(manifests|blobs)/([^/]+)$`)

func (r Registry) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	w.Header().Set("Docker-Distribution-API-Version", "registry/2.0")
	switch match := pullPath.FindStringSubmatch(request.URL.Path); {
	case request.Method != http.MethodGet && request.Method != http.MethodHead:
		refuse(w, http.StatusMethodNotAllowed, "UNSUPPORTED", "this registry is read-only")
	case request.URL.Path == "/v2/":
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, "{}")
	case match == nil:
		refuse(w, http.StatusNotFound, "UNSUPPORTED", "this registry serves manifests and blobs, by digest")
	case match[1] == "manifests":
		r.serveManifest(w, request, digest.Digest(match[2]))
	default:
		r.serveBlob(w, request, digest.Digest(match[2]))
	}
}

func (r Registry) serveManifest(w http.ResponseWriter, request *http.Request, sum digest.Digest) {
	for _, image := range r() {
		if image.Digests[0] == sum {
			serve(w, request, sum, image.MediaType, bytes.NewReader(image.Manifest))
			return
		}
	}
	refuse(w, http.StatusNotFound, "MANIFEST_UNKNOWN", "no release on this machine has an image with that digest")
}

func (r Registry) serveBlob(w http.ResponseWriter, request *http.Request, sum digest.Digest) {
	for _, image := range r() {
		file, ok := image.Blobs[sum]
		if !ok {
			continue
		}
		// If its release has just been deleted, another may have it too.
		if reader, err := file.Open(); err == nil {
			defer reader.Close()
			serve(w, request, sum, "application/octet-stream", reader)
			return
		}
	}
	refuse(w, http.StatusNotFound, "BLOB_UNKNOWN", "no release on this machine has a blob with that digest")
}

func serve(w http.ResponseWriter, request *http.Request, sum digest.Digest, mediaType string, content io.ReadSeeker) {
	w.Header().Set("Content-Type", mediaType)
	w.Header().Set("Docker-Content-Digest", sum.String())
	http.ServeContent(w, request, "", time.Time{}, content)
}

func refuse(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"errors":[{"code":%q,"message":%q}]}`, code, message)
}
