package imagetest

import (
	"encoding/json"
	"net/http"
	"path"
	"strconv"
	"strings"

	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/specs-go"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
)

// Registry serves builds of one image, each for its Architecture, under any name with a tag.
func Registry(tag string, builds ...Image) http.HandlerFunc {
	files, index := Layout(builds...), oci.Index{Versioned: specs.Versioned{SchemaVersion: 2}}
	must(0, json.Unmarshal(files[oci.ImageIndexFile], &index))
	for i, build := range builds {
		index.Manifests[i].Platform = &oci.Platform{OS: "linux", Architecture: build.Architecture}
	}
	root := files.Blob(oci.MediaTypeImageIndex, must(json.Marshal(index)))
	return func(w http.ResponseWriter, r *http.Request) {
		sum, mediaType := digest.Digest(path.Base(r.URL.Path)), oci.MediaTypeImageManifest
		if sum == root.Digest || string(sum) == tag {
			sum, mediaType = root.Digest, root.MediaType
		}
		data, ok := files["blobs/"+strings.Replace(string(sum), ":", "/", 1)]
		if !ok {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", mediaType)
		w.Header().Set("Content-Length", strconv.Itoa(len(data)))
		w.Header().Set("Docker-Content-Digest", sum.String())
		_, _ = w.Write(data)
	}
}
