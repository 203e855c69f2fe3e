package guard_test

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/node/guard"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const site contact.Node = 3

var (
	root   = keys.SeededAuthority(1)
	origin = signing.Origin{Site: site, Key: keys.Secret(root.Private(spec.Site{Node: site}).Signing[0]).Public(), Derived: true}
)

func ticket(by keys.Authority, node contact.Node, kind signing.Kind) keys.Ticket {
	return must(keys.NewTicket(rand.Reader, signing.Read(by.Public(), nil), by.Signer(), node, kind, "ticket"))
}

func stated(change signing.KeyChange) signing.Statement {
	change.Fleet, change.Site = root.Public(), site
	return root.State(signing.Claim{Keys: &change})
}

// member is one end of a connection.
type member struct {
	config guard.Config
	own    keys.Own
	place  string
	issued *tls.Certificate
}

func joined(t keys.Ticket, kind signing.Kind, place string) member {
	_, own := t.Join(rand.Reader, kind, place, place)
	return member{config: guard.Config{Fleet: t.Fleet, Origin: signing.Origin{Site: t.Site, Key: origin.Key, Derived: true}}, own: own, place: place}
}

func written(peer lan.Peer, version uint32) member {
	issued, issuer, err := root.Issuer(spec.Site{Node: site, LANKeyVersion: version}).Issue(peer).Parse()
	return must(member{config: guard.Config{Fleet: root.Public(), Origin: origin, Issuer: issuer}, place: peer.String(), issued: issued}, err)
}

func (m member) knowing(statements ...signing.Statement) member {
	m.own.Statements = slices.Concat(m.own.Statements, statements)
	return m
}

func (m member) as(place string) member {
	m.place = place
	return m
}

func (m member) tls() *tls.Config { return guard.New(m.config, m.own).TLS(m.place, m.issued) }

// shake gives the first refusal of either end.
func shake(t *testing.T, server, client *tls.Config) error {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	served := make(chan error)
	go func() {
		conn := must(listener.Accept())
		defer conn.Close()
		served <- tls.Server(conn, server).HandshakeContext(t.Context())
	}()
	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	return cmp.Or(tls.Client(conn, client).HandshakeContext(t.Context()), <-served)
}

func TestWhoIsAMember(t *testing.T) {
	full, crew := ticket(root, site, signing.Ticket), ticket(root, site, signing.CrewTicket)
	controller, spare := joined(full, signing.Member, "replica/0"), joined(crew, signing.Machine, "machine/1")
	oldAgent, oldController := written(lan.Machine(2), 0), written(lan.Replica(1), 0)
	issuer := keys.IssuerKey(oldAgent.config.Issuer)
	pinning, outliving := controller, written(lan.Replica(0), 1)
	pinning.config.Pinned, outliving.own.Badge.Issuer = []signing.Key{issuer}, issuer
	ended := signing.Certificate{Issuer: issuer, Place: "machine/2"}
	noSpare, noCrew := stated(signing.KeyChange{Machines: []signing.Key{spare.own.Keys[0].Public()}}), stated(signing.KeyChange{Machines: []signing.Key{crew.Granting.Public()}})
	noAgent := stated(signing.KeyChange{Certificates: []signing.Certificate{ended}})
	approval := stated(signing.KeyChange{Grants: []signing.Grant{{Kind: signing.Machine, Key: spare.own.Keys[0].Public(), Badge: spare.own.Badge}}})
	vouching := stated(signing.KeyChange{Grants: []signing.Grant{{Kind: signing.Member, Key: signing.Key{1}, Badge: signing.Badge{Issuer: issuer}}}})
	outlived := outliving
	outlived.config.Outlived = []signing.Certificate{ended}

	for name, c := range map[string]struct {
		one, other member
		meet       bool
	}{
		"two that joined":                   {controller, spare, true},
		"two that init wrote":               {oldController, oldAgent, true},
		"an issuer that the ticket names":   {pinning, oldAgent, true},
		"an issuer that a member names":     {controller.knowing(vouching), oldAgent, true},
		"an issuer that nobody names":       {controller, oldAgent, false},
		"a controller on another's word":    {pinning, oldController, false},
		"another issuer":                    {oldController, written(lan.Machine(2), 1), false},
		"another site":                      {controller, joined(ticket(root, site+1, signing.Ticket), signing.Machine, "machine/1"), false},
		"another fleet":                     {controller, joined(ticket(keys.SeededAuthority(2), site, signing.Ticket), signing.Machine, "machine/1"), false},
		"another machine's place":           {controller, spare.as("machine/0"), false},
		"a machine granted a controller's":  {controller, joined(crew, signing.Machine, "replica/1"), false},
		"a controller of a crew's ticket":   {controller, joined(crew, signing.Member, "replica/1"), false},
		"a revoked machine":                 {controller.knowing(noSpare), spare, false},
		"a machine of a revoked ticket":     {controller.knowing(noCrew), spare, false},
		"that machine, approved":            {controller.knowing(noCrew, approval), spare, true},
		"a revoked certificate":             {oldController.knowing(noAgent), oldAgent, false},
		"its neighbour":                     {oldController.knowing(noAgent), written(lan.Machine(3), 0), true},
		"one revoked under an earlier name": {outliving.knowing(noAgent), written(lan.Machine(2), 1), false},
		"one revoked before the new issuer": {outlived.knowing(noAgent), written(lan.Machine(2), 1), true},
	} {
		for way, err := range []error{shake(t, c.one.tls(), c.other.tls()), shake(t, c.other.tls(), c.one.tls())} {
			if (err == nil) != c.meet {
				t.Errorf("%s, way %d: %v", name, way, err)
			}
		}
	}
}

func TestTheGroundAdmitsNoGrantedKey(t *testing.T) {
	intruder := joined(ticket(root, site, signing.Ticket), signing.Member, "replica/1").tls()
	intruder.VerifyConnection = nil
	replica := written(lan.Replica(0), 0)
	if err := shake(t, replica.tls(), intruder); err != nil {
		t.Errorf("a controller refuses it: %v", err)
	}
	replica.config.Ground = true
	if shake(t, replica.tls(), intruder) == nil {
		t.Error("a ground replica admits it")
	}
}

func TestAnEarlierProgramMeetsANodeThatAlsoHasAGrantedKey(t *testing.T) {
	present := written(lan.Replica(0), 0)
	_, present.own = ticket(root, site, signing.Ticket).Join(rand.Reader, signing.Member, "node", present.place)
	earlier := must(root.Issuer(spec.Site{Node: site}).Issue(lan.Machine(0)).MutualTLS())
	if err := cmp.Or(shake(t, present.tls(), earlier), shake(t, earlier, present.tls())); err != nil {
		t.Error(err)
	}
}

func TestOnlyANodeWithAnOldPackageTakesABareCertificateAfterARevocation(t *testing.T) {
	h := newHistory(t, 1)
	h.sign(h.roll().Revoke(origin.Key))
	h.confer()
	peer := h.computers[1]
	wiped := must(root.Issuer(spec.Site{Node: site}).Issue(lan.Replica(0)).MutualTLS())
	for _, old := range []bool{false, true} {
		g := guard.New(peer.config, peer.own)
		g.OldPackage = old
		if err := shake(t, wiped, g.TLS(peer.place, peer.issued)); (err == nil) != old {
			t.Errorf("with an old package %v: %v", old, err)
		}
	}
}

func TestAPeerThatWasAdmittedIsRefusedOnceItIsRevoked(t *testing.T) {
	full := ticket(root, site, signing.Ticket)
	controller, spare := joined(full, signing.Member, "replica/0"), joined(full, signing.Machine, "machine/0")
	g := guard.New(controller.config, controller.own)
	secure := g.TLS(controller.place, nil)
	if err := shake(t, secure, spare.tls()); err != nil {
		t.Fatal(err)
	}
	g.Know(origin, controller.knowing(stated(signing.KeyChange{Machines: []signing.Key{spare.own.Keys[0].Public()}})).own)
	if shake(t, secure, spare.tls()) == nil {
		t.Error("it is still admitted")
	}
}

func TestAThiefCannotEndItsRevocationByShowingThatOfTheSigner(t *testing.T) {
	ops, full := keys.NewSecret(rand.Reader).Signer(), ticket(root, site, signing.Ticket)
	signer := signing.Signer{Name: "ops", Key: ops.PublicKey().Marshal()}
	controller, thief := joined(full, signing.Member, "replica/0"), joined(full, signing.Member, "replica/1")
	change := signing.KeyChange{Fleet: root.Public(), Site: site, Members: []signing.Key{thief.own.Keys[0].Public()}}
	controller = controller.knowing(root.State(signing.Claim{Grant: &signer}), must(signing.Sign(ops, signing.Claim{Keys: &change})))
	g, ended := guard.New(controller.config, controller.own), root.State(signing.Claim{Revoke: &signer})
	g.Met = func(learned []signing.Statement) {
		if slices.ContainsFunc(learned, ended.Is) {
			t.Error("the controller keeps the signer's revocation, without the renewal")
		}
	}
	if shake(t, g.TLS(controller.place, nil), thief.knowing(ended).tls()) == nil {
		t.Error("the thief is admitted")
	}
}

func TestRevokingAStolenTicketLeavesItsMembersTheirPlaces(t *testing.T) {
	full := ticket(root, site, signing.Ticket)
	one, other := joined(full, signing.Member, "replica/0"), joined(full, signing.Member, "replica/1")
	spite := must(signing.Sign(full.Granting.Signer(), signing.Claim{Keys: &signing.KeyChange{Fleet: root.Public(), Site: site,
		Grants: []signing.Grant{{Kind: signing.Member, Key: other.own.Keys[0].Public(), Name: "controller/1"}}}}))
	all := signing.Union(one.own.Statements, other.own.Statements, []signing.Statement{spite})
	revoked := stated(must(signing.Read(root.Public(), nil).Roll(origin, all).Revoke(full.Granting.Public())))
	if err := shake(t, one.knowing(revoked).tls(), other.knowing(revoked).tls()); err != nil {
		t.Error(err)
	}
}

func TestAClientLeavesAConnectionOnceItsKeyIsRevoked(t *testing.T) {
	full := ticket(root, site, signing.Ticket)
	agent, before, after := joined(full, signing.Machine, "machine/0"), joined(full, signing.Member, "replica/0"), joined(full, signing.Member, "replica/0")
	serving, asking := guard.New(before.config, before.own), guard.New(agent.config, agent.own)
	var asked atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Add(1) }))
	server.Listener = tls.NewListener(server.Listener, serving.TLS(before.place, nil))
	server.Start()
	defer server.Close()
	client := &http.Client{Transport: asking.Transport(&http.Transport{TLSClientConfig: asking.TLS(agent.place, nil)})}
	ask := func() error {
		response, err := client.Get("https://" + server.Listener.Addr().String())
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	if err := ask(); err != nil {
		t.Fatal(err)
	}
	serving.Know(origin, after.own)
	asking.Know(origin, agent.knowing(stated(signing.KeyChange{Revoke: []signing.Key{before.own.Keys[0].Public()}})).own)
	if err := ask(); err != nil || asked.Load() != 2 {
		t.Errorf("with its new key the controller was asked %d times: %v", asked.Load(), err)
	}
}
