// Package mutation shows that the tests can detect the absence of each safety
// rule. It removes one rule at a time from the shipped source, through the Go
// tool's -overlay flag, and demands that a simulation reports a violation, or that
// the tests that the mutation names fail.
package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Mutation removes one rule.
type Mutation struct {
	Name string
	// AffectsLiveness means that the rule protects liveness. For any other rule,
	// only the violation of a safety property counts as detection.
	AffectsLiveness bool
	// Test, if not zero, must detect the mutation instead of a simulation.
	Test  Test
	Edits []Edit
}

// Edit replaces the only occurrence of Old in File, a path below internal/.
type Edit struct{ File, Old, New string }

// ApplyEdits returns the patched contents by absolute path. It fails if an edit
// no longer matches exactly once, so that a refactoring cannot disable it silently.
func (m Mutation) ApplyEdits(moduleDirectory string) (map[string]string, error) {
	contents := make(map[string]string)
	for _, edit := range m.Edits {
		path := filepath.Join(moduleDirectory, "internal", edit.File)
		if contents[path] == "" {
			original, err := os.ReadFile(path)
			if err != nil {
				return nil, fmt.Errorf("mutation %s: %w", m.Name, err)
			}
			contents[path] = string(original)
		}
		if matchCount := strings.Count(contents[path], edit.Old); matchCount != 1 {
			return nil, fmt.Errorf("mutation %s: %q occurs %d times in %s, expected once; update internal/testing/simulator/mutation/rules.go",
				m.Name, edit.Old, matchCount, edit.File)
		}
		contents[path] = strings.Replace(contents[path], edit.Old, edit.New, 1)
	}
	return contents, nil
}

// writeOverlay returns the path of the argument for -overlay.
func (m Mutation) writeOverlay(moduleDirectory, outputDirectory string) (string, error) {
	contents, err := m.ApplyEdits(moduleDirectory)
	if err != nil {
		return "", err
	}
	replacements := make(map[string]string)
	for path, content := range contents {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprintf("%d.go", len(replacements)))
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}
