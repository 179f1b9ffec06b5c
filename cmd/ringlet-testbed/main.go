// Command ringlet-testbed starts Ringlet clusters, generates and replays
// workloads, injects faults, and checks histories against the promises.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"ringlet/internal/testing/testbed/commands"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := commands.Execute(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}
