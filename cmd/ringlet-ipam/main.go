// Command ringlet-ipam is the CNI IPAM plugin. It asks the local daemon for addresses.
package main

import (
	"os"

	"ringlet/internal/runtime/cni/plugin"
)

func main() {
	os.Exit(plugin.RunIPAM(os.Getenv, os.Stdin, os.Stdout))
}
