// Lodestar deploys and watches apps on remote clusters over store-and-forward links.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"lodestar/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
	stop()
	os.Exit(int(code))
}
