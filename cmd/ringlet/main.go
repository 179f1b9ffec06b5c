// Command ringlet is the allocator's daemon and the operator's commands.
package main

import (
	"context"
	"os"

	"ringlet/internal/cli"
)

func main() {
	os.Exit(cli.Run(context.Background(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
