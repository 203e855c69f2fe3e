// Package ledger is the ground's replicated record of what is wanted on each
// cluster, and of what each has reported.
//
// Every decision, from a generation's number to a refusal for quota, is made
// inside the state machine, so all replicas make the same one. History stays
// on disk; only what is still in play is held in memory.
package ledger

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/digest"
	"lodestar/internal/disk"
	"lodestar/internal/replica"
	"lodestar/internal/wire"
)

// Tag is the ledger's state machine in the ground's group.
const Tag replica.Tag = "ledger"

// The versions of the ledger's records and commands. The second is written only
// once a command needs it, so until then older replicas can join.
const (
	firstFormat  = 1
	secondFormat = 2
	format       = secondFormat
)

// The key space. Numbers in keys are inverted, so that scans go newest first.
const (
	metaKey          = "meta"
	fleetKey         = "fleet"
	signOnKey        = "sign-on"
	appPrefix        = "app/"     // APP
	generationPrefix = "gen/"     // APP/NUMBER
	stepPrefix       = "step/"    // APP/CLUSTER/NUMBER
	pairPrefix       = "pair/"    // CLUSTER/APP
	sitePrefix       = "site/"    // CLUSTER
	logPrefix        = "log/"     // APP/CLUSTER/NUMBER/ID
	answerPrefix     = "request/" // hash of the caller and the request id
	auditPrefix      = "audit/"   // APP/NUMBER, and /NUMBER for the whole log
	tokenPrefix      = "token/"   // NAME
	sessionPrefix    = "session/" // HASH
	errandPrefix     = "errand/"  // ID
	replyPrefix      = "reply/"   // ID/CLUSTER
)

func newestFirst(number uint64) string { return fmt.Sprintf("%016x", math.MaxUint64-number) }

type meta struct {
	Format uint8 `cbor:"1,keyasint"`
	// Audited counts the audit log's entries.
	Audited uint64 `cbor:"2,keyasint,omitempty"`
	// Reformed is the epoch of the last restore or vouching, if there was one.
	// Every later generation is above Floor.
	Reformed uint64 `cbor:"3,keyasint,omitempty"`
	Floor    uint64 `cbor:"4,keyasint,omitempty"`
	// Errands is the ID of the latest one-off.
	Errands uint64 `cbor:"5,keyasint,omitempty"`
}

// Change names what a command touched: one app on a cluster, the whole cluster
// if App is empty, and everything if Cluster is too.
type Change struct{ Cluster, App string }

// Ledger is a replica.Machine. What its methods return must not be changed.
type Ledger struct {
	state   disk.Reader
	changed func(Change)

	meta     meta
	fleet    *Fleet
	apps     map[string]*App
	sites    map[string]*Site
	tokens   map[string]*Token
	signOn   api.SignOn
	sessions map[digest.Sum]*Session
}

// New returns an empty ledger. changed is called from inside commands, so it
// may only take note.
func New(changed func(Change)) *Ledger { return &Ledger{changed: changed} }

// CheckFormat refuses a key space that a newer version wrote.
func CheckFormat(state disk.Reader) error {
	if stored, _ := get[meta](state, metaKey); stored.Format > format {
		return fmt.Errorf("the ground's ledger has format %d, and this version reads up to %d", stored.Format, format)
	}
	return nil
}

// Load implements replica.Machine.
func (l *Ledger) Load(state disk.Reader) {
	if err := CheckFormat(state); err != nil {
		panic(err)
	}
	*l = Ledger{state: state, changed: l.changed, apps: map[string]*App{}, sites: map[string]*Site{}, tokens: map[string]*Token{}}
	l.meta, _ = get[meta](state, metaKey)
	if fleet, ok := get[Fleet](state, fleetKey); ok {
		l.fleet = fleet.indexed()
	}
	for app := range scan[App](state, appPrefix, "") {
		app.pairs = map[string]*Pair{}
		l.apps[app.Name] = &app
	}
	for site := range scan[Site](state, sitePrefix, "") {
		site.pairs = map[string]*Pair{}
		l.sites[site.Name] = &site
	}
	for pair := range scan[Pair](state, pairPrefix, "") {
		l.index(&pair)
	}
	for token := range scan[Token](state, tokenPrefix, "") {
		l.tokens[token.Name] = &token
	}
	l.signOn, _ = get[api.SignOn](state, signOnKey)
	l.sessions = map[digest.Sum]*Session{}
	for session := range scan[Session](state, sessionPrefix, "") {
		l.sessions[session.Hash] = &session
	}
	l.changed(Change{})
}

// Result is what a command's proposer is told.
type Result struct {
	// Number is the generation or the request that the command made.
	Number  uint64     `cbor:"1,keyasint,omitempty"`
	Refusal *api.Error `cbor:"2,keyasint,omitzero"`
	// Amended is what an amendment changed.
	Amended *api.Amendment `cbor:"3,keyasint,omitzero"`
}

// Apply implements replica.Machine. It returns a Result.
func (l *Ledger) Apply(tx replica.Tx, _ uint64, data []byte) any {
	command := must(wire.Decode[Command](data))
	if command.Format > format {
		// Skipping it would leave this replica silently different from the others.
		panic(fmt.Sprintf("the ground's log holds a command of format %d, and this version reads up to %d", command.Format, format))
	}
	u := &update{Ledger: l, tx: tx, Command: command}
	var result Result
	if command.Caller != nil {
		result = u.operate()
	} else {
		u.record()
	}
	if result.Refusal == nil && command.Format > max(u.meta.Format, firstFormat) {
		u.meta.Format = command.Format
		u.saveMeta()
	}
	return result
}

// Reformed is the epoch of the ground's last restore or vouching, or zero.
func (l *Ledger) Reformed() uint64 { return l.meta.Reformed }

// update is the ledger during one command.
type update struct {
	*Ledger
	Command
	tx replica.Tx
}

func (u *update) put(key string, value any) { u.tx.Set(key, wire.Encode(value)) }

func (u *update) saveMeta() {
	u.meta.Format = max(u.meta.Format, firstFormat)
	u.put(metaKey, u.meta)
}

func get[T any](state disk.Reader, key string) (value T, ok bool) {
	data, ok := state.Get(key)
	if !ok {
		return value, false
	}
	return must(wire.Decode[T](data)), true
}

// scan yields the records under a prefix, from the key prefix+start on.
func scan[T any](state disk.Reader, prefix, start string) func(yield func(T) bool) {
	return func(yield func(T) bool) {
		state.Scan(prefix, func(key string, data []byte) bool {
			return key[len(prefix):] < start || yield(must(wire.Decode[T](data)))
		})
	}
}

// must is for bytes that the ledger wrote itself, which the disk has checked.
func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("ledger: %v", err))
	}
	return value
}

func sorted[V any](byName map[string]V) []V {
	values := make([]V, 0, len(byName))
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		values = append(values, byName[name])
	}
	return values
}
