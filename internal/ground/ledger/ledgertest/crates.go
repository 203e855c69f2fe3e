package ledgertest

import (
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Box is the one that Crate sends from.
var Box = message.Box{App: App, Name: "dumps"}

// Crate has one come, whose id is Release(order), with some files of Size.
func (d *Fixture) Crate(cluster string, order, files int, terms spec.Box) {
	label := message.Crate{Release: Release(order), Box: Box, Terms: terms, Taken: d.Now.Unix(), Order: int64(order), Files: files, Bytes: int64(files) * Size}
	d.Do(ledger.Command{Crate: &ledger.Heard[ledger.Crate]{Cluster: cluster, Body: ledger.Crate{Label: label}}})
}
