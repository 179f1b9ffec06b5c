// Command minimal-veth is the floor of ringlet-veth: a new process that only makes its netlink calls.
// Its arguments are a network namespace's path and its addresses.
package main

import (
	"os"

	"ringlet/tools/benchmark-local/minimal-veth/attachment"
)

func main() {
	if err := attachment.CreatePair(os.Args[1], os.Args[2:]); err != nil {
		panic(err)
	}
}
