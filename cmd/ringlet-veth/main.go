// Command ringlet-veth is the complete CNI plugin. It gives a container an
// interface, addresses from the local daemon, and routes.
package main

import (
	"os"

	"ringlet/internal/runtime/cni/plugin"
)

func main() {
	os.Exit(plugin.RunVeth(os.Getenv, os.Stdin, os.Stdout))
}
