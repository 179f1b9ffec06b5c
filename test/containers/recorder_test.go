package containers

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

// recorder writes the history of a test for the testbed's checker.
type recorder struct {
	t      *testing.T
	path   string
	origin time.Time
	writer *history.Writer
	hosts  []*routedHost
}

func newRecorder(t *testing.T, cidr string, hosts []*routedHost) *recorder {
	r := &recorder{t: t, path: filepath.Join(t.TempDir(), "history.jsonl"), origin: time.Now(), hosts: hosts}
	var err error
	r.writer, err = history.Create(r.path)
	require.NoError(t, err)
	run := history.Run{Trace: trace.Header{CIDR: netip.MustParsePrefix(cidr)}, MachineCount: 1, Origin: r.origin}
	for _, founder := range hosts {
		run.Trace.Hosts = append(run.Trace.Hosts, trace.Host{Name: founder.address, Site: founder.site})
	}
	r.recordAction(history.Begin, "", func(record *history.Record) { record.Run = &run })
	for _, founder := range hosts {
		r.recordStatus(history.Serving, founder)
	}
	return r
}

// recordAction times action, which fills in its record. A host's name is its address.
func (r *recorder) recordAction(op trace.Op, hostName string, action func(*history.Record)) history.Record {
	record := history.Record{Op: op, Host: hostName, At: history.ToMicroseconds(time.Since(r.origin)), Detail: &history.Detail{}}
	action(&record)
	record.SetTimes(record.At, history.ToMicroseconds(time.Since(r.origin)))
	r.writer.Append(record)
	return record
}

func (h *host) newClient() localapi.Client {
	return localapi.Client{SocketPath: filepath.Join(h.runtimeDirectory, "ringlet.sock")}
}

func (r *recorder) recordStatus(op trace.Op, local *routedHost) localapi.Status {
	return r.recordAction(op, local.address, func(record *history.Record) {
		var err error
		record.Status, err = local.newClient().GetStatus()
		require.NoError(r.t, err)
	}).Status
}

func (r *recorder) runRinglet(local *routedHost, arguments ...string) {
	r.recordAction(trace.Command, local.address, func(record *history.Record) {
		record.Arguments = arguments
		local.runRinglet(arguments...)
	})
}

func (r *recorder) allocateAddress(local *routedHost, id string) localapi.Reply {
	return r.recordAction(trace.Allocate, local.address, func(record *history.Record) {
		record.Container, record.Reply = id, local.newClient().Allocate(id)
	}).Reply
}

func (r *recorder) releaseAddress(local *routedHost, id string) {
	r.recordAction(trace.Release, local.address, func(record *history.Record) {
		record.Container, record.Reply = id, local.newClient().Release(id)
	})
}

func (r *recorder) waitForAgreement() {
	waitUntil(r.t, "the hosts have one ring", func() bool {
		digests := map[string]bool{}
		for _, local := range r.hosts {
			digests[r.recordStatus(history.Digest, local).RingDigest] = true
		}
		return len(digests) == 1
	})
}

// requireCleanHistory ends the history and checks it.
func (r *recorder) requireCleanHistory() {
	r.recordAction(history.Settle, "", func(*history.Record) {})
	r.waitForAgreement()
	for _, local := range r.hosts {
		var err error
		r.recordAction(history.Listing, local.address, func(record *history.Record) {
			record.Allocations, err = local.newClient().ListAllocations()
			require.NoError(r.t, err)
		})
		r.recordAction(history.Ring, local.address, func(record *history.Record) {
			record.Ranges, err = local.newClient().GetRing()
			require.NoError(r.t, err)
			record.RingHash = fmt.Sprint(record.Ranges)
		})
	}
	r.recordAction(history.End, "", func(*history.Record) {})
	require.NoError(r.t, r.writer.Close())
	report, err := checker.CheckFiles([]string{r.path}, checker.Options{AllowsSlowRefusals: true})
	require.NoError(r.t, err)
	for _, verdict := range report.Verdicts {
		require.NotEqual(r.t, checker.Fail, verdict.Result, "%+v", verdict)
	}
}
