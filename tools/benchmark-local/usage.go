package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// usage holds cumulative counters of one process and one disk.
type usage struct {
	cpuTime     time.Duration
	switchCount int64
	// writeCount counts the write and flush requests of all processes.
	writeCount int64
}

// readUsage returns the zero value if processID is 0.
func readUsage(processID int, directory string) (total usage, err error) {
	if processID == 0 {
		return total, nil
	}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", processID)) // The pattern is valid.
	for _, path := range paths {
		fields, err := readIntegers(path, 3)
		if err != nil {
			return total, err
		}
		total.cpuTime += time.Duration(fields[0])
		total.switchCount += fields[2]
	}
	var status unix.Stat_t
	// A filesystem without a block device has major number 0.
	if err := unix.Stat(directory, &status); err != nil || unix.Major(status.Dev) == 0 {
		return total, err
	}
	fields, err := readIntegers(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(status.Dev), unix.Minor(status.Dev)), 5)
	total.writeCount = fields[4]
	return total, err
}

// readPeakMemory returns the largest resident size that a process has had.
func readPeakMemory(processID int) (int64, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	var kibibytes int64
	if _, field, _ := strings.Cut(string(text), "VmHWM:"); err == nil {
		_, err = fmt.Sscan(field, &kibibytes)
	}
	return kibibytes << 10, err
}

// runIdleSuite reports the CPU time and memory of one of three hosts without requests.
func runIdleSuite(f *fixture) error {
	for _, directory := range f.buildDirectories {
		host, err := f.startCluster(directory, 3, usualHeldCount)
		if err != nil {
			return err
		}
		time.Sleep(settleTime)
		idleTime := 10 * f.duration
		before, beforeErr := readUsage(host.processID, f.diskRoot)
		time.Sleep(idleTime)
		after, afterErr := readUsage(host.processID, f.diskRoot)
		fmt.Printf("%s: %.3f%% of a core, %.0f switches/s\n", host.label,
			100*(after.cpuTime-before.cpuTime).Seconds()/idleTime.Seconds(), float64(after.switchCount-before.switchCount)/idleTime.Seconds())
		if err := errors.Join(beforeErr, afterErr, printState("idle", host)); err != nil {
			return err
		}
	}
	return nil
}

func readIntegers(path string, count int) ([]int64, error) {
	values, targets := make([]int64, count), make([]any, count)
	for index := range values {
		targets[index] = &values[index]
	}
	text, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscan(string(text), targets...)
	}
	return values, err
}

func (u *usage) addInterval(before, after usage) {
	u.cpuTime += after.cpuTime - before.cpuTime
	u.switchCount += after.switchCount - before.switchCount
	u.writeCount += after.writeCount - before.writeCount
}

func (u *usage) formatMean(count int) string {
	return fmt.Sprintf("cpu=%d switches=%.1f writes=%.2f", u.cpuTime.Microseconds()/int64(count),
		float64(u.switchCount)/float64(count), float64(u.writeCount)/float64(count))
}
