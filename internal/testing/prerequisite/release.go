package prerequisite

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// firstReleaseCommit founds clusters at cluster version 1.
	firstReleaseCommit = "4aa8a3e"
	// A fleet must upgrade host by host from releasedCommit, and from thirdReleaseCommit.
	releasedCommit     = "cc51cfe"
	thirdReleaseCommit = "a80d4a5"
)

var buildMutex sync.Mutex

// BuildReleasedExecutable returns the path of the released ringlet, which it builds
// in parentDirectory unless it is there.
func BuildReleasedExecutable(t testing.TB, parentDirectory string) string {
	return buildExecutable(t, parentDirectory, releasedCommit)
}

// BuildFirstReleaseExecutable is BuildReleasedExecutable for the release before it.
func BuildFirstReleaseExecutable(t testing.TB, parentDirectory string) string {
	return buildExecutable(t, parentDirectory, firstReleaseCommit)
}

// BuildThirdReleaseExecutable is BuildReleasedExecutable for the release after it.
func BuildThirdReleaseExecutable(t testing.TB, parentDirectory string) string {
	return buildExecutable(t, parentDirectory, thirdReleaseCommit)
}

func buildExecutable(t testing.TB, parentDirectory, commit string) string {
	buildMutex.Lock()
	defer buildMutex.Unlock()
	directory := filepath.Join(parentDirectory, commit)
	path := filepath.Join(directory, "ringlet")
	if _, err := os.Stat(path); err == nil {
		return path
	}
	output, err := exec.Command("env", "GOFLAGS=", "go", "build", "-C", extractSource(t, parentDirectory, commit), "-trimpath", "./cmd/ringlet").CombinedOutput()
	require.NoError(t, err, "build commit %s: %s", commit, output)
	return path
}

// ExtractReleasedSource returns a directory in parentDirectory with the released source.
func ExtractReleasedSource(t testing.TB, parentDirectory string) string {
	return extractSource(t, parentDirectory, releasedCommit)
}

// ExtractThirdReleaseSource is ExtractReleasedSource for the release after it.
func ExtractThirdReleaseSource(t testing.TB, parentDirectory string) string {
	return extractSource(t, parentDirectory, thirdReleaseCommit)
}

func extractSource(t testing.TB, parentDirectory, commit string) string {
	if err := exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		ReportMissing(t, "needs git, and commit %s in the history: %v", commit, err)
	}
	directory := filepath.Join(parentDirectory, commit)
	const script = `mkdir -p "$1" && git -C "$(git rev-parse --show-toplevel)" archive "$2" | tar -x -C "$1"`
	output, err := exec.Command("sh", "-c", script, "sh", directory, commit).CombinedOutput()
	require.NoError(t, err, "extract commit %s: %s", commit, output)
	return directory
}
