package packaging

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// collectExpectedFailures returns the bug IDs that a test passes to knownbug.ExpectFailure.
func collectExpectedFailures(t *testing.T) map[string]bool {
	root, isMarked := getSourcePath(t, "."), map[string]bool{}
	callPattern := regexp.MustCompile(`(?m)^\s*knownbug\.ExpectFailure\([\w.]+, "([^"]+)"`)
	for _, directory := range []string{"internal", "test", "tools"} {
		require.NoError(t, fs.WalkDir(os.DirFS(root), directory, func(name string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(name, "_test.go") {
				for _, call := range callPattern.FindAllStringSubmatch(readFile(t, filepath.Join(root, name)), -1) {
					for id := range strings.SplitSeq(call[1], ", ") {
						isMarked[id] = true
					}
				}
			}
			return err
		}))
	}
	return isMarked
}

func assertBugHasRecord(t *testing.T, id string) {
	paths, err := filepath.Glob(filepath.Join(getSourcePath(t, "journal/bugs"), "*.md"))
	require.NoError(t, err)
	// K1 is k01-*.md.
	namePattern := regexp.MustCompile(`/` + strings.ToLower(id[:1]) + `0*` + id[1:] + `-[^/]+$`)
	assert.True(t, slices.ContainsFunc(paths, namePattern.MatchString), "%s has no record in journal/bugs", id)
}

func TestEveryKnownIssueHasARecordAndAnExpectedFailure(t *testing.T) {
	isMarked := collectExpectedFailures(t)
	for _, lastCell := range listMatches(t, `(?m)^\| .* \| (.*) \|$`, readManualPage(t, "known-issues.md")) {
		if lastCell == "IDs" {
			continue
		}
		for id := range strings.SplitSeq(lastCell, ", ") {
			require.Regexp(t, `^[KN]\d+$`, id)
			assertBugHasRecord(t, id)
			assert.True(t, isMarked[id], "no test passes %s to knownbug.ExpectFailure", id)
		}
	}
}

func TestEveryExpectedFailureHasARecordAndIsInTheManual(t *testing.T) {
	manual := readManualPage(t, "known-issues.md") + readManualPage(t, "safety.md") + readManualPage(t, "reference/limits.md")
	for id := range collectExpectedFailures(t) {
		assertBugHasRecord(t, id)
		assert.True(t, regexp.MustCompile(`\b`+id+`\b`).MatchString(manual), "neither known-issues.md, safety.md nor limits.md names %s", id)
	}
}

func TestREADMEListsExactlyTheBugsWithAnExpectedFailure(t *testing.T) {
	listed := listMatches(t, `\b([KN]\d+)\b`, readFile(t, getSourcePath(t, "README.md")))
	require.ElementsMatch(t, slices.Collect(maps.Keys(collectExpectedFailures(t))), listed)
}
