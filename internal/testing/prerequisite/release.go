package prerequisite

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// The commits of the releases.
const (
	// FirstRelease, SecondRelease and ThirdRelease found clusters at the cluster versions 1, 2 and 3.
	// The current daemon opens their data directories, and refuses their links.
	FirstRelease  = "4aa8a3e"
	SecondRelease = "cc51cfe"
	ThirdRelease  = "a80d4a5"
	// FourthRelease founds clusters at cluster version 4, and is the last that links to daemons of ThirdRelease.
	FourthRelease = "4c224661"
	// LatestRelease is the one from which a fleet upgrades host by host.
	LatestRelease = "6a547762"
)

var buildMutex sync.Mutex

// BuildReleasedExecutable is BuildExecutable for LatestRelease.
func BuildReleasedExecutable(t testing.TB, parentDirectory string) string {
	return BuildExecutable(t, parentDirectory, LatestRelease)
}

// BuildExecutable is BuildProgram for ringlet.
func BuildExecutable(t testing.TB, parentDirectory, commit string) string {
	return BuildProgram(t, parentDirectory, commit, "ringlet")
}

// BuildProgram returns the path of the program name of commit, which it builds in parentDirectory unless it is there.
func BuildProgram(t testing.TB, parentDirectory, commit, name string) string {
	buildMutex.Lock()
	defer buildMutex.Unlock()
	directory := filepath.Join(parentDirectory, commit)
	path := filepath.Join(directory, name)
	if _, err := os.Stat(path); err == nil {
		return path
	}
	output, err := exec.Command("env", "GOFLAGS=", "go", "build", "-C", ExtractSource(t, parentDirectory, commit), "-trimpath", "./cmd/"+name).CombinedOutput()
	require.NoError(t, err, "build commit %s: %s", commit, output)
	return path
}

// ExtractSource returns a directory in parentDirectory with the source of commit.
func ExtractSource(t testing.TB, parentDirectory, commit string) string {
	if err := exec.Command("git", "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		ReportMissing(t, "needs git, and commit %s in the history: %v", commit, err)
	}
	directory := filepath.Join(parentDirectory, commit)
	const script = `mkdir -p "$1" && git -C "$(git rev-parse --show-toplevel)" archive "$2" | tar -x -C "$1"`
	output, err := exec.Command("sh", "-c", script, "sh", directory, commit).CombinedOutput()
	require.NoError(t, err, "extract commit %s: %s", commit, output)
	return directory
}
