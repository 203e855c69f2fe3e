// Package ledger is the ground's replicated record of what is wanted on each
// cluster, and of what each has reported.
//
// Every decision, from a generation's number to a refusal for quota, is made by the
// leader, one command after another, and the others store its writes. History stays
// on disk; only what is still in play is held in memory. It reads no
// clock, depot or link: whatever a rule needs of those comes in the command.
package ledger

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/wire"
)

// Tag is the ledger's state machine in the ground's group.
const Tag replica.Tag = "ledger"

// The key space. Numbers in keys are inverted, so that scans go newest first.
const (
	metaKey          = "meta"
	fleetKey         = "fleet"
	signOnKey        = "sign-on"
	appPrefix        = "app/"      // APP
	generationPrefix = "gen/"      // APP/NUMBER
	stepPrefix       = "step/"     // APP/CLUSTER/NUMBER
	pairPrefix       = "pair/"     // CLUSTER/APP
	pagePrefix       = "page/"     // CLUSTER/APP/LIST and index
	sitePrefix       = "site/"     // CLUSTER
	logPrefix        = "log/"      // APP/CLUSTER/NUMBER/ID
	answerPrefix     = "request/"  // hash of the caller and the request id
	auditPrefix      = "audit/"    // APP/NUMBER, and /NUMBER for the whole log
	crewPrefix       = "crew/"     // CLUSTER/ID
	revokedPrefix    = "revoked/"  // HASH
	tokenPrefix      = "token/"    // NAME
	sessionPrefix    = "session/"  // HASH
	signOffPrefix    = "sign-off/" // NAME
	oneOffPrefix     = "errand/"   // ID
	replyPrefix      = "reply/"    // ID/CLUSTER
)

func newestFirst(number uint64) string { return fmt.Sprintf("%016x", math.MaxUint64-number) }

type meta struct {
	Format Format `cbor:"1,keyasint"`
	// Audited counts the audit log's entries.
	Audited uint64 `cbor:"2,keyasint,omitempty"`
	// Reformed is the epoch of the last restore or vouching, if there was one.
	// Every later generation and one-off is above RestoreBoundary.
	Reformed        uint64 `cbor:"3,keyasint,omitempty"`
	RestoreBoundary uint64 `cbor:"4,keyasint,omitempty"`
	// OneOffs is the ID of the latest one-off.
	OneOffs uint64 `cbor:"5,keyasint,omitempty"`
	// AtHome is the epoch of the last vouching that was made at the ground's own addresses.
	AtHome uint64 `cbor:"48,keyasint,omitempty"`
	// NewerGround is the highest epoch of the ground that a cluster has heard, if that was above this ledger's.
	NewerGround uint64 `cbor:"70,keyasint,omitempty"`
	// Outnumbered is this ledger's epoch, if the first cluster to tell of NewerGround had never heard it. The next vouching clears it.
	Outnumbered uint64 `cbor:"1020,keyasint,omitempty"`
	// RetainsFrom is when the ledger took the retention up. No app counts as unused from before.
	RetainsFrom int64 `cbor:"370,keyasint,omitempty"`
	// Calendars is the version of the latest freeze or lift.
	Calendars uint64 `cbor:"430,keyasint,omitempty"`
	// Batches is the number of the latest change.
	Batches uint64 `cbor:"290,keyasint,omitempty"`
}

// Ledger is a replica.Machine. What its methods return must not be changed.
type Ledger struct {
	// Refer must be set before the log is applied.
	Refer Referee
	// Each, if set, is the loop's.
	Each func(count int, work func(int))

	state   disk.Reader
	changed func(Change)
	// deciding is set during Decide.
	deciding *decision

	meta     meta
	fleet    *Fleet
	apps     map[string]*App
	sites    map[string]*Site
	tokens   map[string]*Token
	claims   map[string][]claim
	signOn   api.SignOn
	sessions map[digest.Sum]*Session
	alerts   map[string]*api.Alert
	guesses  []largestGuess
	// signOnSuspended is as Token.Suspended, for the settings of single sign-on.
	signOnSuspended bool

	// strayed is set while strayKey is.
	strayed bool
	// lossy is the epoch of the last vouching that this process has seen suspend the tokens.
	lossy uint64

	memo        *memo
	largestSeen int64
	// news and unhashed gather for TakeNews and TakeUnhashed, once those have been called.
	news     News
	unhashed map[string]bool
	// written is set once the entry that is being applied has written anything.
	written bool
	// timeline is a snapshot's.
	timeline timeline
}

// New returns an empty ledger. changed is called from inside commands, so it
// may only take note.
func New(changed func(Change)) *Ledger { return &Ledger{changed: changed, memo: newMemo()} }

// CheckFormat refuses a key space that a newer version wrote.
func CheckFormat(state disk.Reader) error {
	if stored, _ := get[meta](state, metaKey); stored.Format > topFormat {
		return fmt.Errorf("the ground's ledger has format %d, and this version reads up to %d", stored.Format, topFormat)
	}
	return nil
}

// Result is what a command's proposer is told.
type Result struct {
	// Number is the generation or the request that the command made.
	Number  uint64     `cbor:"1,keyasint,omitempty"`
	Refusal *api.Error `cbor:"2,keyasint,omitzero"`
	// Amended is what an amendment changed.
	Amended *api.Amendment `cbor:"3,keyasint,omitzero"`
	// Fault is a mistake of the program's that kept the command from having any effect.
	Fault error `cbor:"-"`
	// Referred is the index of a command that has been left to the leader. Referee.Decided gives its result.
	Referred uint64 `cbor:"-"`
	// Void is set for a decision that had no effect, since the ledger had changed.
	Void bool `cbor:"-"`
}

// Apply implements replica.Machine. It returns a Result, whatever the command holds.
func (l *Ledger) Apply(tx replica.Tx, index uint64, data []byte) any {
	command, err := wire.DecodeOwn[Command](data)
	if command.Format > topFormat {
		// Skipping it would leave this replica silently different from the others.
		panic(fmt.Sprintf("the ground's log holds a command of format %d, and this version reads up to %d", command.Format, topFormat))
	}
	if part := command.Part; part != nil && part.Long {
		if whole := gather(tx, longPrefix, *part); whole != nil {
			return l.Apply(tx, index, whole)
		}
		return Result{Void: part.Last}
	}
	l.written = false
	defer func() {
		if l.written {
			l.noteEntry(index, data)
		}
	}()
	switch {
	case command.Part != nil:
		return l.takePart(tx, *command.Part)
	case l.Converted():
		l.Refer.Undecided(Undecided{Index: index, Command: data})
		return Result{Referred: index}
	}
	return l.execute(tx, command, err)
}

// execute applies the rules to a command. err is that of its decoding.
func (l *Ledger) execute(tx replica.Tx, command Command, err error) (result Result) {
	if err == nil {
		err = l.transact(tx, func(tx replica.Tx) { result = (&update{Ledger: l, tx: tx, Command: command}).apply() })
	}
	if err != nil {
		return Result{Refusal: api.Errorf(api.Internal, "the ground could not apply this, and saved nothing; its log says why"), Fault: err}
	}
	return result
}

func (u *update) apply() (result Result) {
	switch {
	case u.Found != nil && u.fleet != nil:
		// A second founding must not raise the level of the first.
		return result
	case u.Caller != nil:
		result = u.operate()
	case u.Filing != nil:
		result.Refusal = fileRolls(u, *u.Filing)
	default:
		u.record()
	}
	if result.Refusal == nil && u.Command.Format > u.Ledger.Format() {
		if !u.Converted() && u.Command.Format >= fourthFormat {
			u.beginRetention()
		}
		u.meta.Format = u.Command.Format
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
	// gathered has, by key, the records of pairs that gatherPairs has yet to put.
	gathered map[string]*Pair
}

func (u *update) put(key string, value any) { putEncoded(u, key, wire.Encode(value)) }

func putEncoded(u *update, key string, data []byte) {
	u.tx.Set(key, data)
	u.wrote(key)
}

// gatherPairs has the pairs that are stored from now on encoded together, on several cores, once its result is called.
// No record of a pair may be read from the key space until then.
func gatherPairs(u *update) (put func()) {
	u.gathered = map[string]*Pair{}
	return func() {
		keys := slices.Sorted(maps.Keys(u.gathered))
		data := make([][]byte, len(keys))
		each(u.Ledger, len(keys), func(i int) { data[i] = wire.Encode(u.gathered[keys[i]]) })
		u.gathered = nil
		for i, key := range keys {
			u.tx.Set(key, data[i])
		}
	}
}

func (u *update) delete(key string) {
	u.tx.Delete(key)
	u.wrote(key)
}

func (u *update) saveMeta() { u.put(metaKey, u.meta) }
