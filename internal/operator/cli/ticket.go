package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lodestar/api"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

func init() { register(newTicket) }

// foundsFor is how long the ticket of a site that has never been heard lets it start without asking the ground.
// A copy that has lain in a safe for longer more likely serves a site that has lost its disks.
const foundsFor = 90 * 24 * time.Hour

type ticketing struct {
	query      api.KeyQuery
	key        signingKey
	out, name  string
	agentsOnly bool
}

// issued is one ticket, as the command reports it.
type issued struct {
	Site string `json:"site"`
	Name string `json:"name"`
	Key  string `json:"key"`
	// File is where it was written, or else Ticket is its text.
	File   string `json:"file,omitempty"`
	Ticket string `json:"ticket,omitempty"`
}

func newTicket(term *terminal) *cobra.Command {
	var t ticketing
	command := &cobra.Command{
		Use: "ticket (SITE... | -l KEY=VALUE) --key KEY [--out DIR]", Short: "Make the file with which a site's nodes join", GroupID: groupNodes,
		Example: `  lodestar ticket aurora --key ~/.ssh/ops > aurora.ticket
  lodestar ticket -l opened=today --key ~/.ssh/ops --out tickets`,
	}
	bindSiteLabels(command, &t.query)
	t.key.bind(command, signersKey)
	command.Flags().StringVar(&t.out, "out", "", "write SITE.ticket in this directory, and not to the standard output")
	command.Flags().StringVar(&t.name, "name", "", "what the list of keys calls the ticket (default: ticket-N, or crew-N)")
	// A ticket that opens no secret and makes no controller. Off because a new site needs controllers; give it for
	// the people who only swap machines. Its gain was not measured; see journal/joining.md.
	command.Flags().BoolVar(&t.agentsOnly, "agents-only", false, "make a ticket with which only agents can join")
	return operatorCommand(command, func(cmd *cobra.Command, client *api.Client, args []string) error {
		t.query.Sites = args
		made, err := t.run(cmd.Context(), client)
		if err != nil {
			return err
		}
		if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() && t.out == "" {
			_ = os.Stdout.Chmod(0o600) // the shell made it for all to read, and some media have no modes
		}
		return term.print(made, func(w io.Writer) {
			if t.out == "" {
				fmt.Fprint(w, made[0].Ticket)
			} else {
				fmt.Fprintf(w, "Wrote each site's ticket under %s, %d in all. Run `lodestar join` with it there, and then keep it in a safe.\n", t.out, len(made))
			}
		})
	})
}

func (t ticketing) run(ctx context.Context, client *api.Client) ([]issued, error) {
	signer, err := t.key.open()
	if err != nil {
		return nil, err
	}
	defer signer.Close()
	t.query.Kits = true
	rules, sites, err := readRolls(ctx, client, t.query)
	if err != nil {
		return nil, err
	}
	if err := t.check(sites); err != nil {
		return nil, err
	}
	tickets, made := make([]config.Ticket, len(sites)), make([]issued, len(sites))
	var grants []signing.Statement
	for i, site := range sites {
		made[i] = issued{Site: site.Site, Name: cmp.Or(t.name, t.nextName(site.roll))}
		if tickets[i], err = t.make(rules, signer, site, made[i].Name); err != nil {
			return nil, err
		}
		made[i].Key, grants = tickets[i].Secret.Granting.Public().String(), append(grants, tickets[i].Secret.Chain[0])
		if !t.agentsOnly && leavesItsFirstKey(site) {
			rotation, err := signing.Sign(signer.Signer, signing.Claim{Keys: new(site.roll.Rotate())})
			if err != nil {
				return nil, err
			}
			grants = append(grants, rotation)
		}
	}
	if _, err := client.ChangeKeys(ctx, keyRequest(grants, false)); err != nil {
		return nil, err
	}
	for i, ticket := range tickets {
		if t.out == "" {
			made[i].Ticket = string(ticket.Text())
			continue
		}
		made[i].File = t.path(sites[i])
		if err := ticket.Write(made[i].File); err != nil {
			return nil, fmt.Errorf("the ground has taken the tickets, but from %s on they are lost; make those again: %w", made[i].Site, err)
		}
	}
	return made, nil
}

// leavesItsFirstKey reports whether a ticket must come with a key that the ground draws. A site that has joined with a
// forgotten ticket then hears that it lacks one, and shows its own. One that init wrote, and that may never be
// installed from those files, has nobody to hand the ticket its derived key.
func leavesItsFirstKey(site siteRoll) bool {
	return site.Restored && keys.AwaitsTicket(site.entry) || site.roll.Derived && !site.Drawn && site.isNew() && len(site.Upgraded) == 0
}

// isNew is true of a site that has never been heard.
func (s siteRoll) isNew() bool {
	return s.Heard == nil && !slices.ContainsFunc(s.roll.Entries, func(e signing.Entry) bool { return e.Kind == signing.Member })
}

func (t ticketing) path(site siteRoll) string {
	if t.agentsOnly {
		return filepath.Join(t.out, site.Site+".crew.ticket")
	}
	return filepath.Join(t.out, site.Site+".ticket")
}

// check comes before the ground is told of any, so that none is granted and then lost.
func (t ticketing) check(sites []siteRoll) error {
	if err := checkKeyName(t.name); err != nil {
		return err
	}
	for _, site := range sites {
		_, taken := os.Lstat(t.path(site))
		switch {
		case len(sites) > 1 && t.out == "":
			return exit.BadInput.Errorf("each of %d sites gets a file of its own; give --out DIR", len(sites))
		case site.entry.Role == message.Ground:
			return exit.BadInput.Errorf("the ground's computers come from `lodestar init`, and take no ticket")
		case t.agentsOnly && site.entry.Role == message.Relay:
			return exit.BadInput.Errorf("%s is a relay, and has no agents", site.Site)
		case t.agentsOnly && keys.AwaitsTicket(site.entry):
			return exit.BadInput.Errorf("%s has no ticket for its controllers yet; make that first", site.Site)
		case t.out != "" && taken == nil:
			return exit.BadInput.Errorf("%s is there already, and may be the only copy; move it away", t.path(site))
		}
	}
	if t.out == "" {
		return nil
	}
	return exit.BadInput.Wrap(os.MkdirAll(t.out, 0o700))
}

func (t ticketing) kind() signing.Kind {
	if t.agentsOnly {
		return signing.CrewTicket
	}
	return signing.Ticket
}

func (t ticketing) nextName(roll signing.Roll) string {
	earlier := slices.DeleteFunc(slices.Clone(roll.Entries), func(e signing.Entry) bool { return e.Kind != t.kind() })
	return fmt.Sprintf("%s-%d", map[bool]string{false: "ticket", true: "crew"}[t.agentsOnly], len(earlier)+1)
}

func (t ticketing) make(rules signing.Rules, signer openKey, site siteRoll, name string) (ticket config.Ticket, err error) {
	if ticket.Kit, err = wire.Decode[message.Kit](site.Kit); err != nil {
		return ticket, err
	}
	if ticket.Secret, err = keys.NewTicket(rand.Reader, rules, signer.Signer, site.entry.Node, t.kind(), name); err != nil {
		return ticket, err
	}
	// The revocations so far go with it, so that a node which joins never believes a stolen one.
	ticket.Secret.Chain = append(ticket.Secret.Chain, site.roll.Chain()...)
	ticket.Issuers = site.roll.IssuerToPin()
	if site.isNew() && (site.entry.Keys.Ticketed || !site.Restored) {
		ticket.Founds = time.Now().Add(foundsFor).Unix()
	}
	if keys.AwaitsTicket(site.entry) {
		members := ticket.Kit.Charter.Members
		members[slices.IndexFunc(members, func(m message.Member) bool { return m.Node == site.entry.Node })].Keys, err = ticket.Secret.SiteKeys()
	}
	return ticket, err
}

var keyName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._/-]{0,62}$`)

func checkKeyName(name string) error {
	if name != "" && !keyName.MatchString(name) {
		return exit.BadInput.Errorf("--name must be up to 63 letters, digits, dots, dashes, slashes and underscores, and begin with a letter or digit")
	}
	return nil
}
