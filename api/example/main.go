// Example deploys a directory through the Go client, and waits until it runs:
//
//	example APP CLUSTER DIRECTORY COMMAND...
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"lodestar/api"
)

func main() {
	if err := deploy(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func deploy(ctx context.Context, args []string) error {
	if len(args) < 4 {
		return errors.New("usage: example APP CLUSTER DIRECTORY COMMAND [ARGUMENTS]")
	}
	authority, err := os.ReadFile(os.Getenv("LODESTAR_CACERT"))
	if err != nil {
		return err
	}
	client, err := api.NewClient(api.ClientConfig{
		URLs: strings.Split(os.Getenv("LODESTAR_ADDR"), ","), Token: os.Getenv("LODESTAR_TOKEN"), CACert: authority,
	})
	if err != nil {
		return err
	}
	artifact, err := api.OpenArtifact(ctx, args[2])
	if err != nil {
		return err
	}
	defer artifact.Close()

	submission := api.Submission{App: args[0], Targets: api.Targets{Clusters: args[1:2]}, Spec: api.DefaultApp()}
	submission.Spec.Command = args[3:]
	saved, err := client.Deploy(ctx, submission, artifact, nil)
	if err != nil {
		return err
	}
	rows, err := client.Wait(ctx, api.Query{App: saved.App}, saved.Generation)
	if err != nil {
		return err
	}
	for _, row := range rows {
		fmt.Printf("%s: generation %d is %s\n", row.Cluster, row.Observed.Generation, row.Observed.State)
	}
	return nil
}
