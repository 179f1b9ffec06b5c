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

// Options are the parameters of Detect.
type Options struct {
	ModuleDirectory string
	// ScheduleCount limits the random schedules.
	ScheduleCount int
	// ComparesMethods runs the random schedules even if a scenario has found a violation.
	ComparesMethods bool
}

// Detect builds the mutant, and runs the scripted scenarios and then random schedules on it.
func (m Mutation) Detect(ctx context.Context, options Options) (detection Detection, err error) {
	directory, err := os.MkdirTemp("", "ringlet-mutation-")
	if err != nil {
		return detection, err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := m.writeOverlay(options.ModuleDirectory, directory)
	if err != nil {
		return detection, err
	}
	if m.Test != (Test{}) {
		detection.Scripted, err = m.Test.findFailure(ctx, options.ModuleDirectory, overlayPath)
		return detection, err
	}
	buildAndRun := func(buildCommand []string, packagePath string, arguments ...string) (string, error) {
		program := filepath.Join(directory, filepath.Base(packagePath))
		build := exec.CommandContext(ctx, "go", append(buildCommand, "-ldflags=-s -w", "-overlay", overlayPath, "-o", program, packagePath)...)
		build.Dir = options.ModuleDirectory
		if output, err := build.CombinedOutput(); err != nil {
			return "", fmt.Errorf("mutation %s does not compile: %w\n%s", m.Name, err, output)
		}
		return m.findViolation(ctx, program, arguments...)
	}
	// Most scenarios detect their mutation with any seed, so all run with their first seed before any runs with another.
	for _, skippedSeeds := range []string{"#0[1-9]", "#00"} {
		detection.Scripted, err = buildAndRun([]string{"test", "-c", "-vet=off"}, "./internal/testing/simulator/scenario",
			"-test.v", "-test.short", "-test.parallel=1", "-test.skip=/"+skippedSeeds+"|//"+skippedSeeds)
		if err != nil || detection.IsDetected() {
			break
		}
	}
	if err != nil || (detection.IsDetected() && !options.ComparesMethods) {
		return detection, err
	}
	count := strconv.Itoa(options.ScheduleCount)
	detection.Random, err = buildAndRun([]string{"build"}, "./tools/simulate", "campaign", "--count", count, "--max-failures", count)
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
	// A simulation allocates much and retains little.
	command.Env = append(command.Environ(), "GOGC=400")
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
			testName = strings.Split(fields[2], "/#")[0] + ": "
		}
		if violation := pattern.FindString(lines.Text()); violation != "" {
			return testName + violation, nil
		}
	}
	return "", lines.Err()
}
