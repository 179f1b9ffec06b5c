// Package recorder writes the history of a test whose clients are real runtimes, and has the testbed's checker judge it.
package recorder

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/checker"
	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

const (
	agreementTimeout = 30 * time.Second
	pollInterval     = 50 * time.Millisecond
)

// Host is a daemon that serves when the history begins.
type Host struct {
	Name, Site string
	Client     localapi.Client
}

// Recorder writes one history.
type Recorder struct {
	t      *testing.T
	path   string
	origin time.Time
	writer *history.Writer
	hosts  []Host
}

// New begins the history of hosts, whose first block is cidr.
func New(t *testing.T, cidr string, hosts []Host) *Recorder {
	r := &Recorder{t: t, path: filepath.Join(t.TempDir(), "history.jsonl"), origin: time.Now(), hosts: hosts}
	var err error
	r.writer, err = history.Create(r.path)
	require.NoError(t, err)
	run := history.Run{Trace: trace.Header{CIDR: netip.MustParsePrefix(cidr)}, MachineCount: 1, Origin: r.origin}
	for _, founder := range hosts {
		run.Trace.Hosts = append(run.Trace.Hosts, trace.Host{Name: founder.Name, Site: founder.Site})
	}
	r.RecordAction(history.Begin, "", func(record *history.Record) { record.Run = &run })
	for _, founder := range hosts {
		r.RecordStatus(history.Serving, founder)
	}
	return r
}

// BeginAction returns a record that starts now, and the function that ends and writes it.
func (r *Recorder) BeginAction(op trace.Op, hostName string) (record *history.Record, end func()) {
	record = &history.Record{Op: op, Host: hostName, At: r.getTime(), Detail: &history.Detail{}}
	return record, func() {
		record.SetTimes(record.At, r.getTime())
		r.writer.Append(*record)
	}
}

// RecordAction times action, which fills in its record.
func (r *Recorder) RecordAction(op trace.Op, hostName string, action func(*history.Record)) history.Record {
	record, end := r.BeginAction(op, hostName)
	action(record)
	end()
	return *record
}

func (r *Recorder) getTime() history.Microseconds {
	return history.ToMicroseconds(time.Since(r.origin))
}

// RecordStatus records the status of local.
func (r *Recorder) RecordStatus(op trace.Op, local Host) localapi.Status {
	return r.RecordAction(op, local.Name, func(record *history.Record) {
		var err error
		record.Status, err = local.Client.GetStatus()
		require.NoError(r.t, err)
	}).Status
}

// WaitForAgreement waits until all hosts have the same ring.
func (r *Recorder) WaitForAgreement() {
	for deadline := time.Now().Add(agreementTimeout); ; time.Sleep(pollInterval) {
		digests := map[string]bool{}
		for _, local := range r.hosts {
			digests[r.RecordStatus(history.Digest, local).RingDigest] = true
		}
		if len(digests) == 1 {
			return
		}
		require.True(r.t, time.Now().Before(deadline), "the hosts have %d rings after %v", len(digests), agreementTimeout)
	}
}

// RequireCleanHistory ends the history, and fails the test if the checker finds a violation.
func (r *Recorder) RequireCleanHistory() {
	r.RecordAction(history.Settle, "", func(*history.Record) {})
	r.WaitForAgreement()
	for _, local := range r.hosts {
		var err error
		r.RecordAction(history.Listing, local.Name, func(record *history.Record) {
			record.Allocations, err = local.Client.ListAllocations()
			require.NoError(r.t, err)
		})
		r.RecordAction(history.Ring, local.Name, func(record *history.Record) {
			record.Ranges, err = local.Client.GetRing()
			require.NoError(r.t, err)
			record.RingHash = fmt.Sprint(record.Ranges)
		})
	}
	r.RecordAction(history.End, "", func(*history.Record) {})
	require.NoError(r.t, r.writer.Close())
	report, err := checker.CheckFiles([]string{r.path}, checker.Options{AllowsSlowRefusals: true})
	require.NoError(r.t, err)
	for _, verdict := range report.Verdicts {
		r.t.Logf("%s: %s: %s", verdict.Name, verdict.Result, verdict.Summary)
		require.NotEqual(r.t, checker.Fail, verdict.Result, "%+v", verdict)
	}
}
