package mutation

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
)

var failedTest = regexp.MustCompile(`--- FAIL: (\S+)`)

// Test names the tests that must fail on a mutant, for a rule that the simulator does not run.
type Test struct {
	// Package is a directory relative to the module's root, such as "internal/daemon".
	Package string
	// Pattern is the argument of `go test -run`.
	Pattern string
}

// removeTestedRule returns a mutation that the named tests must detect. They must
// run the mutated code in their own process, or in programs that they build with
// the go command, which inherits the overlay.
func removeTestedRule(name string, test Test, edits ...Edit) Mutation {
	return Mutation{Name: name, Test: test, Edits: edits}
}

// findFailure returns the name of the first test that fails with the overlay at
// overlayPath, or "". A compile error, a crash or an empty selection is an error.
func (t Test) findFailure(ctx context.Context, moduleDirectory, overlayPath string) (string, error) {
	command := exec.CommandContext(ctx, "go", "test", "-count=1", "-vet=off", "-failfast", "-timeout=5m", "-run", t.Pattern, "./"+t.Package)
	command.Dir = moduleDirectory
	command.Env = append(command.Environ(), "GOFLAGS=-overlay="+overlayPath)
	output, err := command.CombinedOutput()
	if match := failedTest.FindSubmatch(output); match != nil {
		return string(match[1]), nil
	}
	if err != nil {
		return "", fmt.Errorf("go test -run %q ./%s: %w\n%s", t.Pattern, t.Package, err, output)
	}
	if strings.Contains(string(output), "no tests to run") {
		return "", fmt.Errorf("no test of %s matches %q", t.Package, t.Pattern)
	}
	return "", nil
}

// ListControls returns mutations without edits that run the same checks as
// selected. None of them may be detected.
func ListControls(selected []Mutation) (controls []Mutation) {
	indexes := make(map[string]int)
	for _, mutation := range selected {
		if index, found := indexes[mutation.Test.Package]; !found {
			indexes[mutation.Test.Package] = len(controls)
			controls = append(controls, Mutation{Name: "none", AffectsLiveness: true, Test: mutation.Test})
		} else if mutation.Test.Package != "" {
			controls[index].Test.Pattern += "|" + mutation.Test.Pattern
		}
	}
	return controls
}
