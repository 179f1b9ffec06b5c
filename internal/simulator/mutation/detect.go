package mutation

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

var (
	safetyViolation = regexp.MustCompile(`(uniqueness|durability|agreement|causality) violation, seed \d+`)
	anyViolation    = regexp.MustCompile(`\w+ violation, seed \d+`)
)

// Detection holds the first violation that each method found, or "".
type Detection struct{ Scripted, Random string }

// IsDetected reports whether either method found a violation.
func (d Detection) IsDetected() bool { return d != Detection{} }

// Detect builds the mutant, and runs the scripted scenarios and up to
// scheduleCount random schedules on it.
func (m Mutation) Detect(ctx context.Context, moduleDirectory string, scheduleCount int) (detection Detection, err error) {
	directory, err := os.MkdirTemp("", "ringlet-mutation-")
	if err != nil {
		return detection, err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := m.writeOverlay(moduleDirectory, directory)
	if err != nil {
		return detection, err
	}
	scenarios, simulate := filepath.Join(directory, "scenario.test"), filepath.Join(directory, "simulate")
	for _, arguments := range [][]string{
		{"test", "-c", "-vet=off", "-overlay", overlayPath, "-o", scenarios, "./internal/simulator/scenario"},
		{"build", "-overlay", overlayPath, "-o", simulate, "./tools/simulate"},
	} {
		build := exec.CommandContext(ctx, "go", arguments...)
		build.Dir = moduleDirectory
		if output, err := build.CombinedOutput(); err != nil {
			return detection, fmt.Errorf("mutation %s does not compile: %w\n%s", m.Name, err, output)
		}
	}
	if detection.Scripted, err = m.findViolation(ctx, scenarios, "-test.v", "-test.short", "-test.parallel=1"); err != nil {
		return detection, err
	}
	count := strconv.Itoa(scheduleCount)
	detection.Random, err = m.findViolation(ctx, simulate, "campaign", "--count", count, "--max-failures", count)
	return detection, err
}

// findViolation runs a program until it prints a violation that counts for m. A
// script's own assertions do not count: they may fail without any harm done.
func (m Mutation) findViolation(ctx context.Context, program string, arguments ...string) (string, error) {
	pattern := safetyViolation
	if m.AffectsLiveness {
		pattern = anyViolation
	}
	command := exec.CommandContext(ctx, program, arguments...)
	output, err := command.StdoutPipe()
	if err != nil {
		return "", err
	}
	if err := command.Start(); err != nil {
		return "", err
	}
	defer func() {
		// The output is the result, so the exit status is irrelevant.
		_ = command.Process.Kill()
		_ = command.Wait()
	}()
	var testName string
	lines := bufio.NewScanner(output)
	for lines.Scan() {
		if fields := strings.Fields(lines.Text()); len(fields) == 3 && fields[0] == "===" {
			testName = strings.Split(fields[2], "/")[0] + ": "
		}
		if violation := pattern.FindString(lines.Text()); violation != "" {
			return testName + violation, nil
		}
	}
	return "", lines.Err()
}
