package message

import (
	"errors"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// Cipher keeps what two sites say to each other from all others.
type Cipher interface {
	Encrypt(peer contact.Node, context, plain []byte) ([]byte, error)
	Decrypt(peer contact.Node, context, encrypted []byte) ([]byte, error)
	// Alias stands for a name where relays must tell names apart.
	Alias(name string) string
}

// Public reports whether an app's intents and patches travel in the clear. A
// wiped node runs its installed program, which may be too old to decrypt, and
// it must be able to read its upgrade, and to store the floor named Rest.
func Public(app string) bool { return app == spec.SelfApp || app == Rest }

// encrypt moves all that relays have no use for from Body to Encrypted. A kind
// that is not listed here is encrypted whole.
func (n Notice) encrypt(cipher Cipher) Notice {
	var public, private []byte
	switch n.Slot.Kind {
	case KindCharter, KindMembers, KindPlan, KindPlanWanted, KindPlanCopy, KindInventory, KindReceipt, KindKeys, KindKeysReceipt:
		return n
	case KindShipment:
		shipment, _ := wire.Decode[Shipment](n.Body)
		public, private = shipment.split(cipher)
	default:
		if n.isPublic() {
			return n
		}
		private = n.Body
	}
	n.Body = public
	if len(private) > 0 {
		// For a site that has left the fleet this fails, and the notice says nothing.
		n.Encrypted, _ = cipher.Encrypt(n.Slot.To, n.context(), private)
	}
	return n
}

func (n Notice) isPublic() bool {
	switch n.Slot.Kind {
	case KindIntent:
		intent, _ := wire.Decode[Intent](n.Body)
		return Public(intent.App)
	case KindEpoch:
		epoch, _ := wire.Decode[Epoch](n.Body)
		return epoch.Public
	default:
		return false
	}
}

func (n Notice) context() []byte { return wire.Encode([]any{n.Slot, n.Stamp}) }

// Decrypt gives its addressee the notice with the Body that was posted.
func (n Notice) Decrypt(cipher Cipher) (Notice, error) {
	if len(n.Encrypted) == 0 {
		return n, nil
	}
	plain, err := cipher.Decrypt(n.Slot.From, n.context(), n.Encrypted)
	if err == nil && n.Slot.Kind == KindShipment {
		plain, err = joinShipment(n.Body, plain)
	}
	n.Body = plain
	return n, err
}

// privateJob is what only its cluster learns of a Job.
type privateJob struct {
	_         struct{} `cbor:",toarray"`
	App, Team string
	Patches   []privatePatch
}

type privatePatch struct {
	_      struct{} `cbor:",toarray"`
	Target digest.Short
	Bases  []digest.Short
	Key    PatchKey
}

// split leaves relays what they need to carry, rank and recall each patch.
func (s Shipment) split(cipher Cipher) (public, private []byte) {
	var hidden []privateJob
	for i := range s.Jobs {
		job := &s.Jobs[i]
		if Public(job.App) {
			continue
		}
		own := privateJob{App: job.App, Team: job.Team}
		job.App = cipher.Alias(job.App)
		if job.Team != "" {
			job.Team = cipher.Alias(job.Team)
		}
		for k, patch := range job.Patches {
			own.Patches = append(own.Patches, privatePatch{Target: patch.Target, Bases: patch.Bases, Key: patch.Key})
			// No release is 0. So a controller that is too old to decrypt waits for
			// this base, and does not try the ciphertext and report it as bad.
			job.Patches[k] = Patch{ID: patch.ID, Size: patch.Size, Bases: []digest.Short{0}, More: patch.More}
		}
		hidden = append(hidden, own)
	}
	if len(hidden) > 0 {
		private = wire.Encode(hidden)
	}
	return wire.Encode(s), private
}

func joinShipment(public, private []byte) ([]byte, error) {
	shipment, publicErr := wire.Decode[Shipment](public)
	hidden, privateErr := wire.Decode[[]privateJob](private)
	if err := errors.Join(publicErr, privateErr); err != nil {
		return nil, err
	}
	for i := range shipment.Jobs {
		job := &shipment.Jobs[i]
		if Public(job.App) {
			continue
		}
		if len(hidden) == 0 || len(hidden[0].Patches) != len(job.Patches) {
			return nil, errors.New("the shipment's encrypted part does not match the rest")
		}
		job.App, job.Team = hidden[0].App, hidden[0].Team
		for k, own := range hidden[0].Patches {
			job.Patches[k].Target, job.Patches[k].Bases, job.Patches[k].Key = own.Target, own.Bases, own.Key
		}
		hidden = hidden[1:]
	}
	return wire.Encode(shipment), nil
}
