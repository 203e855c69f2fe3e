package rules

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/content/release"
	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func failure[T any](_ T, err error) error { return err }

func panicOf(f func()) (err error) {
	defer func() { err = fmt.Errorf("%v", recover()) }()
	f()
	return nil
}

func TestANewerFormatIsRefusedByItsNumber(t *testing.T) {
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "file.yaml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	firstField := wire.Encode(map[int]int{1: 99})
	newBundle := (&bundle.Bundle{}).Encode()
	newBundle[2]++ // after the heads of the bundle and its primary block
	fixture := ledgertest.New()
	for name, c := range map[string]struct {
		err  error
		want string
	}{
		"bundle":         {failure(bundle.Decode(newBundle)), "version 8"},
		"notice":         {failure(message.ParseNotice(wire.Encode([]any{99, []byte{}, []byte{}}))), "format 99"},
		"piece":          {failure(message.ParsePiece(append([]byte{99}, make([]byte, 20)...))), "format 99"},
		"manifest":       {failure(release.Decode([]byte("LSM\x63"))), "format 99"},
		"contact plan":   {failure(contact.Decode(firstField)), "format 99"},
		"ledger":         {ledger.CheckFormat(ledgertest.State{"meta": firstField}), "format 99"},
		"ledger command": {panicOf(func() { fixture.Apply(fixture.State, 0, firstField) }), "format 99"},
		"node.yaml":      {failure(config.Read(file("apiVersion: lodestar/v2\n"))), "lodestar/v2"},
		"app file":       {failure(spec.ReadApp(file("apiVersion: lodestar/v2\n"))), "lodestar/v2"},
		// A newer file is likely to have keys that this version does not know.
		"node.yaml with new keys": {failure(config.Read(file("apiVersion: lodestar/v2\nmoons: 2\n"))), "lodestar/v2"},
		"app file with new keys":  {failure(spec.ReadApp(file("apiVersion: lodestar/v2\nmoons: 2\n"))), "lodestar/v2"},
	} {
		if c.err == nil || !strings.Contains(c.err.Error(), c.want) {
			t.Errorf("a newer %s gave %v", name, c.err)
		}
	}
}
