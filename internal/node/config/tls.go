package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"lodestar/internal/platform/certs"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/spec"
)

// TLSFile has a ground replica's copy of ground.tls. It is not in node.yaml, which an installed package of an earlier release must read.
const TLSFile = "tls.yaml"

func (n Node) writeTLS(paths spec.TLS) error {
	path := filepath.Join(n.Dir, TLSFile)
	if paths == (spec.TLS{}) {
		return os.RemoveAll(path)
	}
	text, err := yamlfile.Marshal(paths)
	if err != nil {
		return err
	}
	return replaceChanged(path, text, 0o644)
}

// OwnCertificate reads the files that TLSFile names. They are zero if there is no such file.
func (n Node) OwnCertificate() (chain, key certs.File, err error) {
	var paths spec.TLS
	if _, err := yamlfile.Read(filepath.Join(n.Dir, TLSFile), &paths); errors.Is(err, fs.ErrNotExist) {
		return chain, key, nil
	} else if err != nil {
		return chain, key, err
	}
	return certs.ReadFiles(paths.Certificate, paths.Key)
}
