package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/node/config"
	"lodestar/internal/platform/certs"
	"lodestar/internal/platform/exit"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/spec"
)

func init() { register(newInitCommand) }

func newInitCommand(term *terminal) *cobra.Command {
	var file, out string
	var signers []string
	cmd := &cobra.Command{
		Use:     "init -f fleet.yaml --out DIR",
		Short:   "Write each node's keys and configuration",
		GroupID: groupNodes,
		Args:    cobra.NoArgs,
		RunE:    func(*cobra.Command, []string) error { return runInit(term, file, out, signers) },
	}
	cmd.Flags().StringVarP(&file, "file", "f", "fleet.yaml", "the fleet file")
	cmd.Flags().StringVar(&out, "out", "", "the directory to write to")
	cmd.Flags().StringArrayVar(&signers, "signer", nil, "an SSH public key that may sign builds, make tickets and revoke; may be repeated")
	requireFlags(cmd, "out")
	return cmd
}

func runInit(term *terminal, file, out string, signers []string) error {
	fleet, err := spec.ReadFleet(file)
	if err != nil {
		return err
	}
	addressed := len(fleet.Ground.Addresses) > 0
	if !addressed {
		fmt.Fprintf(term.err, "%s gives no addresses, so every node listens on this computer's loopback.\n", file)
		fleet = config.OnLoopback(fleet)
	}
	earlier, err := config.ReadCharter(out)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	fleet.Epoch = cmp.Or(fleet.Epoch, earlier.Fleet.Epoch, time.Now().Truncate(time.Second))
	plan, err := readFirstPlan(term, file, fleet)
	if err != nil {
		return exit.BadInput.Wrap(err)
	}
	if err := config.CheckAddresses(fleet, plan); err != nil {
		return exit.BadInput.Errorf("%s: %w", file, err)
	}
	granted := make([]signing.Signer, len(signers))
	for i, path := range signers {
		if granted[i], err = config.ReadSigner(path); err != nil {
			return err
		}
	}
	installation, err := config.Open(out, fleet, plan.Encode())
	if err != nil {
		return err
	}
	if err := installation.Grant(granted...); err != nil {
		return err
	}
	nodes := installation.Nodes()
	if err := installation.Write(nodes); err != nil {
		return err
	}
	warnOfCertificate(term.err, fleet.Ground.TLS)
	if addressed {
		warnOfSingleDisks(term.err, fleet)
	}

	type written struct {
		Target string      `json:"target"`
		Role   config.Role `json:"role"`
		Config string      `json:"config"`
	}
	var result []written
	for _, node := range nodes {
		result = append(result, written{node.Target(), node.Role, node.Path()})
	}
	return term.print(result, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %d nodes of %d sites under %s.\n", len(nodes), len(fleet.Sites()), out)
		fmt.Fprintf(w, "Move each node's directory to its computer and start it there, as in:\n  lodestar ground --config %s\n", nodes[0].Path())
		fmt.Fprintf(w, "Then reach the ground with:\n  source %s\n", filepath.Join(out, config.EnvFile))
	})
}

// warnOfCertificate tries the files of ground.tls if this computer has them, as the ground's will.
func warnOfCertificate(w io.Writer, paths spec.TLS) {
	chain, key, err := certs.ReadFiles(paths.Certificate, paths.Key)
	if err != nil {
		return
	}
	if err := certs.Check(chain, key); err != nil {
		fmt.Fprintf(w, "The ground will not use ground.tls while %v.\n", err)
	}
}

// readFirstPlan reads the plan that nodes start with.
func readFirstPlan(term *terminal, fleetFile string, fleet spec.Fleet) (*contact.Plan, error) {
	path := spec.Beside(fleetFile, cmp.Or(fleet.Contacts, "contacts.ionrc"))
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && fleet.Contacts == "" {
		if !fleet.HasBearers() {
			fmt.Fprintf(term.err, "There is no %s, so the fleet starts with no contacts.\n", path)
		}
		return new(contact.Plan), nil
	} else if err != nil {
		return nil, err
	}
	parsed, err := contact.ParseFor(fleet.Nodes(), path, data, fleet.Epoch)
	if errors.Is(err, contact.ErrNoContacts) && fleet.HasBearers() {
		return new(contact.Plan), nil
	} else if err != nil {
		return nil, err
	}
	if len(parsed.Encode()) > contact.MaxSize {
		return nil, fmt.Errorf("%s has %d contacts, and a plan holds about 900,000; plan less far ahead", path, len(parsed.Schedule().Contacts))
	}
	known := map[contact.Node]bool{}
	for _, site := range fleet.Sites() {
		known[site.Node] = true
	}
	for _, node := range parsed.Nodes() {
		if !known[node] {
			return nil, fmt.Errorf("%s has contacts for node %d, which is not in %s", path, node, fleetFile)
		}
	}
	return parsed.Plan, nil
}
