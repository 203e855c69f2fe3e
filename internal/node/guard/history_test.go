package guard_test

import (
	"crypto/tls"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/node/guard"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

var (
	histories    = flag.Int("histories", 24, "how many histories of a site's members to draw")
	firstHistory = flag.Int("first-history", 1, "the seed of the first")
)

// computer is a disk that has been at a site: in service, dead, stolen, or an image.
type computer struct {
	member
	private keys.Private
	// hosted is the agent in a controller's process, if any.
	hosted *tls.Certificate
	// serves is set while it is in service, and revoked once a person has meant to shut it out.
	serves, revoked bool
}

// history is a site that init wrote, and what its people do.
type history struct {
	t         *testing.T
	random    *rand.Rand
	source    *rand.ChaCha8
	origin    signing.Origin
	charter   message.Charter
	computers []*computer
	filed     []signing.Statement
	trace     []string
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{t: t, random: rand.New(rand.NewPCG(seed, 1)), source: rand.NewChaCha8(keys.SeededAuthority(seed)), origin: origin}
	fleet := spec.Fleet{Ground: spec.Site{Name: spec.GroundName, Node: 1}, Clusters: []spec.Cluster{{Site: spec.Site{Name: "far", Node: site}}}}
	if h.origin.Ground = seed%3 == 0; h.origin.Ground {
		fleet = spec.Fleet{Ground: spec.Site{Name: spec.GroundName, Node: site}}
	}
	h.charter = root.Charter(fleet, nil)
	for index := range lan.Replicas {
		h.install(lan.Replica(index))
	}
	if !h.origin.Ground {
		h.install(lan.Machine(3))
		h.install(lan.Machine(4))
	}
	h.confer()
	return h
}

func (h *history) roll() signing.Roll {
	return signing.Read(root.Public(), nil).Roll(h.origin, h.filed)
}

func usualName(place string) string { return strings.Replace(place, "replica", "controller", 1) }

// install copies what init wrote. A cluster's second controller runs an agent.
func (h *history) install(peer lan.Peer) {
	c := &computer{member: written(peer, 0)}
	c.config.Ground = h.origin.Ground
	if peer.Machine {
		c.config.Origin = signing.Origin{Site: site}
	} else {
		c.private, c.own = root.Private(spec.Site{Node: site}), keys.NewOwn(h.source, usualName(c.place))
		c.own.Badge = signing.Badge{Places: c.place, Issuer: keys.IssuerKey(c.config.Issuer)}
	}
	if peer == lan.Replica(1) && !h.origin.Ground {
		c.own.Badge.Places, c.hosted = c.place+" machine/1", written(lan.Machine(1), 0).issued
	}
	h.add(c)
}

func (h *history) join(peer lan.Peer) {
	c := &computer{member: member{config: guard.Config{Fleet: root.Public(), Origin: origin, Pinned: h.roll().IssuerToPin()}, place: peer.String()}}
	kind := map[bool]signing.Kind{false: signing.Member, true: signing.Machine}[peer.Machine]
	c.private, c.own = ticket(root, site, signing.Ticket).Join(h.source, kind, usualName(c.place), c.place)
	h.add(c)
}

func (h *history) add(c *computer) {
	for _, other := range h.computers {
		other.serves = other.serves && other.place != c.place
	}
	c.serves, h.computers = true, append(h.computers, c)
}

// confer brings the statements of the ground and of those in service together.
func (h *history) confer() {
	for range 2 {
		for _, c := range h.computers {
			if !c.serves {
				continue
			}
			if c.own.Statements = signing.Union(c.own.Statements, h.filed); c.private.Node != 0 {
				keeping := keys.Keeping{Own: c.own, Random: h.source, Save: func(own keys.Own) error {
					c.own = own
					return nil
				}}
				if c.issued != nil {
					keeping.Issuer = keys.IssuerKey(c.config.Issuer)
				}
				keys.OpenRing(c.private, h.charter, keeping)
			}
			h.filed = signing.Union(h.filed, c.own.Statements)
		}
	}
}

func (h *history) sign(change signing.KeyChange, err error) bool {
	if err != nil || len(h.roll().After(change).Recipients()) == 0 {
		return false
	}
	h.filed = append(h.filed, stated(change))
	return true
}

func (c *computer) holder() (key signing.Key) {
	if len(c.own.Keys) > 0 {
		key = c.own.Keys[0].Public()
	}
	return key
}

func (h *history) isGood(c *computer) bool {
	if len(c.own.Keys) == 0 {
		return !c.revoked
	}
	roll := h.roll()
	return slices.ContainsFunc(c.own.Keys, func(key keys.Secret) bool {
		_, good := roll.Good(key.Public())
		return good
	})
}

// revokeGone names each computer that has left service as a person would, and more exactly if that is refused.
func (h *history) revokeGone() bool {
	var names []string
	var meant []*computer
	for _, c := range h.computers {
		same := func(other *computer) bool { return other.place == c.place && other.holder() == c.holder() }
		inService := slices.ContainsFunc(h.computers, func(other *computer) bool { return other.serves && same(other) })
		if inService || c.revoked {
			continue
		}
		name := usualName(c.place)
		if _, err := h.roll().RevokeNamed([]string{name}, false); err != nil && len(c.own.Keys) == 0 {
			name = "init/" + name
		} else if err != nil {
			name = c.own.Keys[len(c.own.Keys)-1].Public().String()
		}
		if _, err := h.roll().RevokeNamed([]string{name}, false); err == nil || !strings.Contains(err.Error(), "already") {
			names = append(names, name)
		}
		meant = append(meant, c)
	}
	served := slices.DeleteFunc(slices.Clone(h.computers), func(c *computer) bool { return !c.serves || !h.isGood(c) })
	if len(names) == 0 || !h.sign(h.roll().RevokeNamed(names, true)) {
		return false
	}
	for _, c := range meant {
		c.revoked = true
	}
	if slices.ContainsFunc(meant, h.isGood) || slices.ContainsFunc(served, func(c *computer) bool { return !h.isGood(c) }) {
		h.fail("revoking %v ends the wrong keys", names)
	}
	return true
}

func (h *history) approve() bool {
	var pending []signing.Key
	for _, e := range h.roll().Entries {
		if !e.Good && !e.Revoked && slices.ContainsFunc(h.computers, func(c *computer) bool { return c.serves && c.holder() == e.Holder() }) {
			pending = append(pending, e.Key)
		}
	}
	return len(pending) > 0 && h.sign(h.roll().Approve(pending...))
}

// event plays one, and names it. It names none that cannot happen now.
func (h *history) event() string {
	replica := lan.Replica(h.random.IntN(lan.Replicas))
	switch kind := h.random.IntN(10); {
	case kind <= 1:
		h.install(replica)
		return fmt.Sprint("install ", replica)
	case kind == 2 && !h.origin.Ground:
		peer := []lan.Peer{replica, lan.Machine(3)}[h.random.IntN(2)]
		h.join(peer)
		return fmt.Sprint("join ", peer)
	case kind == 3 && h.random.IntN(2) == 0 && !h.origin.Ground:
		for index := range lan.Replicas {
			h.join(lan.Replica(index))
		}
		return "join all"
	case kind == 3:
		for index := range lan.Replicas {
			h.install(lan.Replica(index))
		}
		return "install all"
	case kind == 4 && h.sign(h.roll().Rotate(), nil):
		image := *h.computers[slices.IndexFunc(h.computers, func(c *computer) bool { return c.serves && c.place == replica.String() })]
		image.serves, h.computers = false, append(h.computers, &image)
		return fmt.Sprint("take an image of ", replica, ", and rotate")
	case kind == 5 && h.sign(h.roll().RevokeSuperseded()):
		return "revoke the superseded"
	case (kind == 6 || kind == 7) && h.revokeGone():
		return "revoke what is gone"
	case kind >= 8 && h.approve():
		return "approve"
	}
	return ""
}

func (h *history) fail(format string, args ...any) {
	h.t.Errorf("%s, after: %s (ground: %v)", fmt.Sprintf(format, args...), strings.Join(h.trace, "; "), h.origin.Ground)
}

// faces are the places in which a computer can come to the LAN.
func (c *computer) faces() []member {
	faces := []member{c.member}
	if c.hosted != nil {
		faces = append(faces, member{config: c.config, own: c.own, place: "machine/1", issued: c.hosted})
	}
	return faces
}

// check has one good node in service meet every computer. Those are as they were before the news, or all-knowing.
func (h *history) check(before []computer) {
	judges := slices.DeleteFunc(slices.Clone(h.computers), func(c *computer) bool { return !c.serves || !h.isGood(c) })
	if len(judges) == 0 {
		h.checkNewGroup()
		return
	}
	judge := judges[h.random.IntN(len(judges))]
	secure, byCertificate := judge.tls(), h.origin.Ground && len(h.roll().EndedCertificates()) == 0
	for i, c := range h.computers {
		want, faces := h.isGood(c) || byCertificate, c.faces()
		if i < len(before) && h.random.IntN(2) == 0 && h.isGood(&before[i]) {
			faces = before[i].faces()
		}
		face := faces[h.random.IntN(len(faces))]
		switch {
		case !c.serves && want: // nobody has revoked it yet, and it may know too little to take the judge
			continue
		case !want && face.place == "machine/1" && !h.roll().Outgrown(face.place) && !c.revoked: // no good member has that place
			continue
		case face.issued != nil && len(judge.own.Keys) == 0 && len(c.own.Keys) > 0: // init's agents go by certificates
			ended := h.roll().Ends(signing.Certificate{Issuer: c.own.Badge.Issuer, Place: face.place})
			if want && ended { // it hears of that from its peers, and then shows its key
				face = c.member
			}
			want = want || !ended
		case !want && face.issued != nil && h.random.IntN(2) == 0:
			face.own = keys.Own{}
		}
		other := face.tls()
		if !want {
			other.VerifyConnection, other.GetConfigForClient = nil, nil
		}
		server, client := secure, other
		if h.random.IntN(2) == 0 {
			server, client = other, secure
		}
		if err := shake(h.t, server, client); (err == nil) != want {
			h.fail("%s meets computer %d as %s, which should be admitted: %v: %v", judge.place, i, face.place, want, err)
		}
	}
}

// checkNewGroup is for a ground whose replicas all wait for approval, which only their group can take.
func (h *history) checkNewGroup() {
	serving := slices.DeleteFunc(slices.Clone(h.computers), func(c *computer) bool { return !c.serves })
	for i, c := range serving {
		if err := shake(h.t, c.tls(), serving[(i+1)%len(serving)].tls()); err != nil {
			h.fail("replicas that all wait for approval refuse each other: %v", err)
		}
	}
}

// A revocation ends the keys that were meant, and no others. The LAN then admits exactly the nodes whose keys are good.
func TestTheLANAdmitsThoseWhoseKeysAreGood(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, uint64(seed))
			for events := 2 + h.random.IntN(6); len(h.trace) < events && !t.Failed(); {
				var before []computer
				for _, c := range h.computers {
					before = append(before, *c)
				}
				if name := h.event(); name != "" {
					h.trace = append(h.trace, name)
					h.confer()
					h.check(before)
				}
			}
		})
	}
}

func TestANameMeansOneNodeAndTheOthersAreListed(t *testing.T) {
	h := newHistory(t, 1)
	h.join(lan.Machine(3))
	h.confer()
	roll, hosting := h.roll(), h.computers[1]
	if _, err := roll.RevokeNamed([]string{"machine/3"}, false); err == nil || !strings.Contains(err.Error(), "init/machine/3") {
		t.Errorf("the name of init's agent and of its replacement: %v", err)
	}
	if change := must(roll.RevokeNamed([]string{"machine/1"}, false)); !slices.Contains(change.Members, hosting.holder()) {
		t.Error("a machine is revoked, and the controller in its process is not")
	}
	if stay := roll.EffectOf(must(roll.RevokeNamed([]string{"init/machine/3"}, false))).Stay; len(stay) != lan.Replicas+1 {
		t.Errorf("these are said to stay good: %v", stay)
	}
}

func TestAnAgentIsRevokedAgainUnderANewIssuer(t *testing.T) {
	h := newHistory(t, 1)
	h.sign(h.roll().RevokeNamed([]string{"machine/3"}, false))
	outlived, stolen := h.roll().EndedCertificates(), written(lan.Machine(3), 1)
	for _, c := range h.computers[:lan.Replicas] {
		renewed := written(must(keys.PeerNamed(c.place)), 1)
		c.config, c.issued = renewed.config, renewed.issued
		c.config.Outlived = outlived
	}
	h.confer()
	if keys := len(h.computers[0].own.Keys); keys != 2 {
		t.Errorf("a controller has %d keys after one change of issuer", keys)
	}
	if err := shake(t, h.computers[0].tls(), stolen.tls()); err != nil {
		t.Fatalf("before its theft: %v", err)
	}
	signed := h.sign(h.roll().RevokeNamed([]string{"machine/3"}, false))
	h.confer()
	if !signed || shake(t, h.computers[0].tls(), stolen.tls()) == nil {
		t.Errorf("it is still admitted; its revocation was signed: %v", signed)
	}
}

func TestInitsAgentsKeepForNewControllers(t *testing.T) {
	h := newHistory(t, 1)
	agent := h.computers[lan.Replicas]
	h.sign(h.roll().Rotate(), nil)
	h.confer()
	h.sign(h.roll().RevokeSuperseded())
	h.sign(h.roll().RevokeNamed([]string{"controller/2"}, true))
	h.install(lan.Replica(0))
	h.confer()
	if err := shake(t, h.computers[len(h.computers)-1].tls(), agent.tls()); err != nil {
		t.Errorf("a controller that waits for approval has no keeper: %v", err)
	}
}
