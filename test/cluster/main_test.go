// Package cluster_test runs operators' scenarios against real daemons, as
// separate processes, through the public commands and the local API.
package cluster_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"testing"

	"ringlet/internal/testing/testbed/network"
)

// binaryDirectoryVariable passes the built executables into the network namespace.
const binaryDirectoryVariable = "RINGLET_TEST_BINARY_DIRECTORY"

func TestMain(m *testing.M) {
	// The tests mostly wait, so more of them run at once than there are cores.
	os.Args = append([]string{os.Args[0], "-test.parallel=8"}, os.Args[1:]...)
	exitCode, err := buildAndRunTests(m)
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(exitCode)
}

// buildAndRunTests partitions with nftables if possible, and otherwise with the proxy.
func buildAndRunTests(m *testing.M) (exitCode int, err error) {
	if network.IsInNamespace() {
		return m.Run(), nil
	}
	directory, err := os.MkdirTemp("", "ringlet-test-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(directory)
	build := exec.Command("go", "build", "-o", directory, "ringlet/cmd/ringlet", "ringlet/cmd/ringlet-testbed")
	if output, err := build.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("build the executables: %w: %s", err, output)
	}
	if err := os.Setenv(binaryDirectoryVariable, directory); err != nil {
		return 0, err
	}
	if network.ProbeNftables() != nil {
		return m.Run(), nil
	}
	return network.RunInNamespace(context.Background())
}
