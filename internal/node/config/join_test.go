package config_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/node/config"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

func newTicket() config.Ticket {
	fleet, root := config.OnLoopback(must(spec.ParseFleet("fleet.yaml", []byte(oneCluster)))), keys.SeededAuthority(1)
	return config.Ticket{
		Secret: must(keys.NewTicket(rand.Reader, signing.Read(root.Public(), nil), root.Signer(), 3, signing.Ticket, "ticket")),
		Kit:    message.Kit{Charter: root.Charter(fleet, nil), Layout: fleet.Layouts()[3], Machines: 2}, Founds: 100,
	}
}

func TestATicketFoundsEachPlaceOnceAndNotForEver(t *testing.T) {
	ticket, path, early := newTicket(), filepath.Join(t.TempDir(), "mars.ticket"), time.Unix(99, 0)
	first, second := ticket.Node(config.Controller, 0, ""), ticket.Node(config.Controller, 1, "")
	if !ticket.MayFound(first, early) || ticket.MayFound(first, early.Add(time.Second)) || ticket.MayFound(ticket.Node(config.Agent, 0, ""), early) {
		t.Error("a new ticket founds the wrong nodes")
	}
	must(0, ticket.Write(path))
	must(0, ticket.NoteFounded(path, 0))
	if used := must(config.ReadTicket(path)); used.MayFound(first, early) || !used.MayFound(second, early) {
		t.Errorf("a used ticket has founded %v", used.Founded)
	}
	if ticket.NoteFounded(t.TempDir(), 0) == nil {
		t.Error("something other than a file was replaced")
	}
}

func TestANodeKeepsItsLaterKeysUntilItJoinsAgain(t *testing.T) {
	ticket := newTicket()
	node := ticket.Node(config.Controller, 0, t.TempDir())
	first := must(ticket.Join(node, "", false))
	file := must(node.Credentials()).OwnFile
	file.Own.Keys = append(file.Own.Keys, keys.NewSecret(rand.Reader))
	must(0, node.KeepOwn(file))
	if kept := must(node.Credentials()); kept.Unsaved || !reflect.DeepEqual(kept.OwnFile.Own.Keys, file.Own.Keys) {
		t.Error("its successor is lost")
	}
	second := must(ticket.Join(node, "", false))
	if own := must(node.Credentials()).OwnFile.Own; first == second || len(own.Keys) != 1 || own.Keys[0].Public() != second {
		t.Error("it has joined again, and goes on with its earlier keys")
	}
	must(0, os.WriteFile(filepath.Join(node.Dir, "own"), []byte("damaged"), 0o600))
	if own := must(node.Credentials()).OwnFile.Own; own.Keys[0].Public() != second {
		t.Error("after damage it does not return to the key that it joined with")
	}
}

func TestOnlyATicketThatFoundsAClusterOfTheTopLevelIsKeptFromThePreviousRelease(t *testing.T) {
	for _, c := range []struct {
		founds int64
		at     level.Level
		kept   bool
	}{{100, level.Top, true}, {0, level.Top, false}, {100, level.Previous, false}} {
		ticket, path := newTicket(), filepath.Join(t.TempDir(), "mars.ticket")
		ticket.Founds, ticket.Kit.Charter.Members = c.founds, []message.Member{{Node: ticket.Secret.Site, Role: message.Cluster, Level: c.at}}
		if err := ticket.Write(path); err != nil {
			t.Fatal(err)
		}
		if kept := !strings.Contains(string(ticket.Text()), "Format: 1\n"); kept != c.kept || must(config.ReadTicket(path)).Founds != c.founds {
			t.Errorf("%+v: it is written as\n%s", c, ticket.Text())
		}
	}
}

func TestANodeThatJoinsAgainKeepsItsSitesKeysAndRevocations(t *testing.T) {
	root, first, unheard, third := keys.SeededAuthority(1), newTicket(), newTicket(), newTicket()
	for _, ticket := range []*config.Ticket{&first, &unheard, &third} {
		at := slices.IndexFunc(ticket.Kit.Charter.Members, func(m message.Member) bool { return m.Node == 3 })
		ticket.Kit.Charter.Members[at].Keys = must(first.Secret.SiteKeys())
	}
	ground := keys.NewRing(root.Private(spec.Site{Node: first.Kit.Charter.Ground().Node}), first.Kit.Charter)
	sealed, node := must(ground.Seal(3, "label", []byte("value"))), first.Node(config.Controller, 0, t.TempDir())
	must(first.Join(node, "", false))
	revocation := root.State(signing.Claim{Keys: &signing.KeyChange{Fleet: root.Public(), Site: 3, Machines: []signing.Key{{1}}}})
	file := must(node.Credentials()).OwnFile
	file.Own.Statements = append(file.Own.Statements, revocation)
	must(0, node.KeepOwn(file))
	for _, ticket := range []config.Ticket{unheard, third} {
		must(ticket.Join(node, "", false))
		kept := must(node.Credentials())
		ring := keys.OpenRing(kept.Site, ticket.Kit.Charter, keys.Keeping{Own: kept.OwnFile.Own})
		if _, err := ring.Unseal("label", sealed); err != nil {
			t.Error(err)
		}
		theirs, _ := ground.LinkKey(3)
		if own, has := ring.LinkKey(ticket.Kit.Charter.Ground().Node); !has || own != theirs {
			t.Error("it has lost the key of its hop")
		}
		if !slices.ContainsFunc(kept.OwnFile.Own.Statements, revocation.Is) {
			t.Error("it has forgotten a revocation")
		}
	}
}
