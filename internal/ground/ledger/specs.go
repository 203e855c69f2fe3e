package ledger

import (
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Specs has one for each target. One override gives 40,000 sites a spec each, though only two differ,
// so equal ones share their memory once they are decoded, and are stored once wherever packsSpecs.
type Specs map[string]spec.App

// packedSpecs is Specs that encodes as a specTable.
type packedSpecs Specs

// specTable has each spec once, without what is nearly always a cluster's own.
type specTable struct {
	_        struct{} `cbor:",toarray"`
	Shared   []cbor.RawMessage
	Clusters map[string]specRow
}

type specRow struct {
	_         struct{} `cbor:",toarray"`
	Shared    int
	Sealed    map[string][]byte
	Signature []byte
}

// MarshalCBOR implements cbor.Marshaler.
func (p packedSpecs) MarshalCBOR() ([]byte, error) {
	table, places := specTable{Clusters: make(map[string]specRow, len(p))}, map[string]int{}
	for _, cluster := range slices.Sorted(maps.Keys(p)) {
		app := p[cluster]
		row := specRow{Sealed: app.Sealed, Signature: app.Signature}
		app.Sealed, app.Signature = nil, nil
		shared := wire.Encode(app)
		if _, seen := places[string(shared)]; !seen {
			places[string(shared)], table.Shared = len(table.Shared), append(table.Shared, shared)
		}
		row.Shared = places[string(shared)]
		table.Clusters[cluster] = row
	}
	return wire.Encode(table), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *packedSpecs) UnmarshalCBOR(data []byte) error { return (*Specs)(p).UnmarshalCBOR(data) }

// UnmarshalCBOR reads either form.
func (s *Specs) UnmarshalCBOR(data []byte) error {
	table, err := readSpecTable(data)
	if err != nil {
		return err
	}
	shared := make([]spec.App, len(table.Shared))
	for i, encoded := range table.Shared {
		if shared[i], err = wire.DecodeOwn[spec.App](encoded); err != nil {
			return err
		}
	}
	*s = make(Specs, len(table.Clusters))
	for cluster, row := range table.Clusters {
		app := shared[row.Shared]
		if row.Sealed != nil || row.Signature != nil {
			app.Sealed, app.Signature = row.Sealed, row.Signature
		}
		(*s)[cluster] = app
	}
	return nil
}

// readSpecTable makes one of a plain map too.
func readSpecTable(data []byte) (specTable, error) {
	const majorType, array = 0xe0, 0x80
	if data[0]&majorType == array {
		return wire.DecodeOwn[specTable](data)
	}
	plain, err := wire.DecodeOwn[map[string]cbor.RawMessage](data)
	table, places := specTable{Clusters: make(map[string]specRow, len(plain))}, map[string]int{}
	for cluster, encoded := range plain {
		if _, seen := places[string(encoded)]; !seen {
			places[string(encoded)], table.Shared = len(table.Shared), append(table.Shared, encoded)
		}
		table.Clusters[cluster] = specRow{Shared: places[string(encoded)]}
	}
	return table, err
}

func putGeneration(u *update, app string, generation Generation) {
	var record any = generation
	if packsSpecs(u.Ledger.Format()) {
		record = struct {
			Generation
			Specs packedSpecs `cbor:"11,keyasint,omitzero"`
		}{generation, packedSpecs(generation.Specs)}
	}
	u.put(generationKey(app, generation.Number), record)
}

// Packed is the command with its submissions' Specs in their short form, if the replicas of a ledger of some format read that.
func (c Command) Packed(format Format) Command {
	if !packsSpecs(format) {
		return c
	}
	pack := func(submit Submit) Submit {
		submit.Specs, submit.Packed = nil, packedSpecs(submit.Specs)
		return submit
	}
	if c.Submit != nil {
		c.Submit = new(pack(*c.Submit))
	}
	if c.Batch != nil {
		c.Batch = new(*c.Batch)
		c.Batch.Submits = slices.Clone(c.Batch.Submits)
		for i, submit := range c.Batch.Submits {
			c.Batch.Submits[i] = pack(submit)
		}
	}
	return c
}
