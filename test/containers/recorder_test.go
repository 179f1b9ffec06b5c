package containers

import (
	"path/filepath"
	"testing"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	testrecorder "ringlet/internal/testing/testbed/recorder"
	"ringlet/internal/testing/testbed/trace"
)

// recorder writes the history of a test for the testbed's checker. A host's name is its address.
type recorder struct {
	*testrecorder.Recorder
	t *testing.T
}

func newRecorder(t *testing.T, cidr string, hosts []*routedHost) *recorder {
	var founders []testrecorder.Host
	for _, founder := range hosts {
		founders = append(founders, founder.describeHost())
	}
	return &recorder{testrecorder.New(t, cidr, founders), t}
}

func (h *routedHost) describeHost() testrecorder.Host {
	return testrecorder.Host{Name: h.address, Site: h.site, Client: h.newClient()}
}

func (h *host) newClient() localapi.Client {
	return localapi.Client{SocketPath: filepath.Join(h.runtimeDirectory, "ringlet.sock")}
}

func (r *recorder) runRinglet(local *routedHost, arguments ...string) {
	r.RecordAction(trace.Command, local.address, func(record *history.Record) {
		record.Arguments = arguments
		local.runRinglet(arguments...)
	})
}

func (r *recorder) allocateAddress(local *routedHost, id string) localapi.Reply {
	return r.RecordAction(trace.Allocate, local.address, func(record *history.Record) {
		record.Container, record.Reply = id, local.newClient().Allocate(id)
	}).Reply
}

func (r *recorder) releaseAddress(local *routedHost, id string) {
	r.RecordAction(trace.Release, local.address, func(record *history.Record) {
		record.Container, record.Reply = id, local.newClient().Release(id)
	})
}
