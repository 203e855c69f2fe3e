package message

import (
	"cmp"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/level"
)

// EpochRequest is posted by a controller whose cluster cannot go on by itself, as when
// too many of its keepers have lost their disks. Its key is made from its Nonce,
// since a wiped cluster's stamps start again.
type EpochRequest struct {
	// Nonce is drawn when the controller starts to request an epoch.
	Nonce uint64 `cbor:"1,keyasint"`
	// Epoch is the highest that the controllers in reach hold; 0 if all are empty.
	Epoch uint64 `cbor:"2,keyasint,omitempty"`
	// Report is fresh on machines and health, but its generations may be old,
	// and it may leave out releases that are held.
	Report Report `cbor:"3,keyasint"`
	// Stalled marks one that asks for nothing, and has no Nonce. It only brings the Report of a leader that cannot take office.
	Stalled bool `cbor:"360,keyasint,omitempty"`
	// Program is the highest level of the program that asks. Those below the fourth leave it out.
	Program level.Level `cbor:"810,keyasint,omitempty"`
	// Disk names the state of a site's only controller, by the first nonce that it drew. An image of that state has the same.
	Disk uint64 `cbor:"811,keyasint,omitempty"`
	// Logless is set if that state has never had a log, though its keeper may have heard of an epoch.
	Logless bool `cbor:"812,keyasint,omitempty"`
}

// Epoch answers an EpochRequest, under the empty key. The cluster ignores it if it has
// recovered by itself meanwhile, so the ground goes on accepting reports of the
// old epoch until it has one of the new. That one may lack intents and
// releases, which the ground then sends again.
type Epoch struct {
	// Nonce is the epoch request's, so that replaying an old answer does nothing.
	Nonce uint64 `cbor:"1,keyasint"`
	// Epoch is above the epoch request's, and above any issued to this cluster before.
	Epoch uint64 `cbor:"2,keyasint"`
	// Floors has every app that the cluster was ever sent.
	Floors []Floor `cbor:"3,keyasint,omitempty"`
	// Request is the highest ID that the cluster was sent. No restart at or
	// below it is done, since it may have been already.
	Request uint64 `cbor:"4,keyasint,omitempty"`
	// Keepers is the last roster that the cluster reported.
	Keepers Keepers `cbor:"30,keyasint,omitzero"`
	// Holds, Drained and Retired are as last reported too. The hold on every app has the empty key.
	Holds   map[string]string `cbor:"31,keyasint,omitempty"`
	Drained Bitmap            `cbor:"32,keyasint,omitempty"`
	Retired Bitmap            `cbor:"33,keyasint,omitempty"`
	MayRun  Bitmap            `cbor:"621,keyasint,omitempty"`
	// Controls is the last change to those three that the report knew of.
	Controls Change   `cbor:"34,keyasint,omitzero"`
	Calendar Calendar `cbor:"430,keyasint,omitzero"`
	// Earlier is those four as they were before the cluster's last epoch, or before its reports went back.
	Earlier Controls `cbor:"520,keyasint,omitzero"`
	// Newest has the newest crate that has come home from each box, or from OtherBoxes.
	Newest []CrateMark `cbor:"471,keyasint,omitempty"`
	// Gone has the holds that have left the reports with no word that the crew lifted them.
	Gone []Hold `cbor:"620,keyasint,omitempty"`
	// Time is when the request reached the ground, in Unix seconds.
	Time int64 `cbor:"811,keyasint,omitempty"`
	// WentBack is set if the asker's Disk has already had an answer, gone on from it, and forgotten that.
	WentBack bool `cbor:"812,keyasint,omitempty"`
	// Machines is the most that the fleet, or the cluster's last report, gives it.
	Machines int `cbor:"1100,keyasint,omitempty"`
	// Public sends it in the clear, to a controller that is below its site's level.
	Public bool `cbor:"21,keyasint,omitempty"`
	// Sealed stands in place of all the other fields but Public. See Seal.
	Sealed *Epoch `cbor:"810,keyasint,omitempty"`
}

// Rest names the floor that stands for all that an answer to an older program leaves out. No app can have that name. Every
// release stores each floor that it is given, so the upgraded program finds this one, and asks again. Its Generation is the answer's epoch.
const Rest = "lodestar.rest"

// OnlyUpgrade reports whether an answer is one to an older program.
func (e Epoch) OnlyUpgrade() bool {
	return slices.ContainsFunc(e.Floors, func(floor Floor) bool { return floor.App == Rest })
}

// Seal hides an answer from programs below its site's level, which find no nonce in it. One of those could otherwise
// take it, since a doubt's nonce passes from one controller to the next.
func (e Epoch) Seal(site level.Level) Epoch {
	for range site.Wrappings() {
		e = Epoch{Sealed: new(e), Public: e.Public}
	}
	return e
}

// Unseal undoes Seal.
func (e Epoch) Unseal() Epoch {
	for range level.Top.Wrappings() {
		e = *cmp.Or(e.Sealed, &e)
	}
	return e
}

// Controls is what people have asked of a cluster as a whole, as of one Change.
type Controls struct {
	Change  Change            `cbor:"1,keyasint,omitzero"`
	Holds   map[string]string `cbor:"2,keyasint,omitempty"`
	Drained Bitmap            `cbor:"3,keyasint,omitempty"`
	Retired Bitmap            `cbor:"4,keyasint,omitempty"`
	// MayRun is as in Report.
	MayRun Bitmap `cbor:"620,keyasint,omitempty"`
}

// Latest is the controls as last reported.
func (e Epoch) Latest() Controls {
	return Controls{e.Controls, e.Holds, e.Drained, e.Retired, e.MayRun}
}

// Floor bounds what a cluster may have done with an app, and forgotten.
type Floor struct {
	App string `cbor:"1,keyasint"`
	// Generation is the newest that was saved for this cluster, or that it has reported. Its hook does
	// not run, and no older generation begins.
	Generation uint64 `cbor:"2,keyasint"`
	// Reported is the newest generation that the ground has seen begin there.
	// Settled is the newest that it saw run, fail or be removed.
	Reported uint64 `cbor:"3,keyasint,omitempty"`
	Settled  uint64 `cbor:"4,keyasint,omitempty"`
	// Good is the last intent that the ground saw running there, for a cluster
	// whose machines have forgotten it too. Large ones may be left out.
	Good *Intent `cbor:"5,keyasint,omitempty"`
	// Prior is for Files. It is an earlier one that some user's Good goes with, if that does not go with their own.
	Prior *Intent `cbor:"1500,keyasint,omitempty"`
	// Purge is the last that the ground saw begin there. A machine that was away may
	// still have older data.
	Purge uint64 `cbor:"30,keyasint,omitempty"`
	// PurgedAt is when that ended, by the cluster's clock, in Unix seconds.
	PurgedAt int64 `cbor:"481,keyasint,omitempty"`
	// Vacated is as last reported, with each machine whose retirement the ground has asked for and no report has shown.
	Vacated Bitmap `cbor:"280,keyasint,omitempty"`
	// Homes is how many were last reported. It counts those of replicas that a lower `replicas` has stopped.
	Homes int `cbor:"380,keyasint,omitempty"`
	// Disks is as last reported in Report.OwnDisks.
	Disks int `cbor:"470,keyasint,omitempty"`
	// Stateful is set if a generation that may have run there is.
	Stateful bool `cbor:"810,keyasint,omitempty"`
	// Attended is for a scheduled job: when its last reported run began or Settled did settle, whichever is later, in Unix seconds.
	Attended int64 `cbor:"700,keyasint,omitempty"`
	// A relay is also told how Settled ended, and its Intent.Hash. A cluster is told only of a failure.
	Cause  Cause        `cbor:"140,keyasint,omitempty"`
	State  State        `cbor:"80,keyasint,omitempty"`
	Note   string       `cbor:"81,keyasint,omitempty"`
	Intent digest.Short `cbor:"82,keyasint,omitempty"`
}
