// Command ringlet-kubernetes runs the daemon in the pod of the Helm chart.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"ringlet/internal/runtime/kubernetes"
)

func main() {
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	err := kubernetes.NewCommand().ExecuteContext(ctx)
	stopSignals()
	if err != nil {
		fmt.Fprintln(os.Stderr, "ringlet-kubernetes:", err)
		os.Exit(1)
	}
}
