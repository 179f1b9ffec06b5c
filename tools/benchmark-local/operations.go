package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// newCommandOperation times a client command, whose output must contain expected.
func (f *fixture) newCommandOperation(host *ringletHost, expected string, arguments ...string) operation {
	return timeCall(func() error {
		output, err := host.RunCommand(f.ctx, arguments...)
		if err == nil && !strings.Contains(output, expected) {
			err = fmt.Errorf("the output of %q lacks %q: %.500s", arguments, expected, output)
		}
		return err
	})
}

// newGCOperation times a collection of leakedCount allocations, which it first makes.
func (f *fixture) newGCOperation(host *ringletHost, leakedCount int) (operation, error) {
	listPath := filepath.Join(host.RuntimeDirectory, "live.txt")
	collectGarbage := f.newCommandOperation(host, "Released", "gc", "--list", listPath, "--min-age", "0")
	// gc keeps the allocations that are newer than the list.
	listTime := time.Now().Add(time.Hour)
	return func() (time.Duration, error) {
		leaking := host.service
		leaking.ledger = newLedger()
		if err := leaking.holdAddresses(leakedCount); err != nil {
			return 0, err
		}
		return collectGarbage()
	}, errors.Join(os.WriteFile(listPath, []byte(strings.Join(host.ledger.listIDs(), "\n")+"\n"), 0o600), os.Chtimes(listPath, listTime, listTime))
}

// runOperationsSuite times the operator's commands on a cluster of three hosts.
func runOperationsSuite(f *fixture) error {
	rows := []*row{newRow("empty", newExecutionFloor())}
	for _, heldCount := range []int{5, usualHeldCount, 10 * usualHeldCount} {
		for _, directory := range f.buildDirectories {
			host, err := f.startCluster(directory, 3, heldCount)
			if err != nil {
				return err
			}
			allocations, err := host.ListAllocations()
			if err != nil {
				return err
			}
			collectGarbage, err := f.newGCOperation(host, heldCount)
			if err != nil {
				return err
			}
			last, prefix := allocations[len(allocations)-1], fmt.Sprint(host.label, " ", heldCount, " ")
			rows = append(rows,
				newRow(prefix+"lookup", f.newCommandOperation(host, last.ID, "lookup", last.Address.String())),
				newRow(prefix+"list", f.newCommandOperation(host, last.ID, "allocations")),
				newRow(prefix+"status", f.newCommandOperation(host, "serving", "status")),
				newRow(prefix+"check", f.newCommandOperation(host, "3 hosts", "check")),
				newRow(prefix+"gc", collectGarbage))
		}
	}
	return f.measureRows(rows...)
}
